# P27: a whole restore commits a vector index with a damaged refine file

Found by an independent test by a model.

**How it showed.** After the drop of a vector index and damage to its refine file, a restore of the earlier version gets 200. Vector queries that worked by a scan then get `damaged_file`.

**Cause.** Only a restore of indexes [verifies those files](p23-index-restore-of-damaged-refine-file.md).

**Fix.** A whole restore verifies them too, for each column that regains a vector index.

**A relative.** A restore past a damaged latest manifest is not announced, so no query node checked its index files. The writer now reads those that the latest version lacks, or all if it cannot load that version. If the leader cannot load it either, nothing is checked, on purpose: the table then accepts no rebuild, and a refusal would leave it unreadable if every retained version had the damaged file.

**A second relative,** also found by an independent test by a model. With no query node loaded, a restore committed an earlier version's damaged index, refine or deletion file in place of an intact one. So did a restore of indexes, and nothing read all of a data file. The writer now reads every file that the restored version has and the latest lacks, and its error names the remedy. Files that both have are not read, so a restore still repairs a damaged table. The latest version here is that at the restore's start.

**Tests.** Each failed without its fix: `test_restore_without_a_query_node_refuses_a_damaged_file`, `test_restore_does_not_undo_the_repair_of_a_refine_file`, `test_whole_restore_refuses_a_damaged_refine_file`, `test_restore_past_a_damaged_manifest_refuses_a_damaged_index_file`.

**Cost.** A restore reads the files that it brings back once: all old indexes after a rebuild, and the old data files after a purge. A version with such a file damaged can be queried, but not restored until the file is replaced. Also, every whole restore reads the latest manifest from the store. Not measured.
