# P27: a whole restore commits a vector index with a damaged refine file

Found by an independent test by a model.

**How it showed.** After the drop of a vector index and damage to its refine file, a restore of the earlier version gets 200. Vector queries that worked by a scan then get `damaged_file`.

**Cause.** Only a restore of indexes [verifies those files](p23-index-restore-of-damaged-refine-file.md).

**Fix.** A whole restore verifies them too, for each column that regains a vector index.

**A relative.** A restore past a damaged latest manifest is not announced, so no query node checked its index files. The writer now reads those that the latest version lacks, or all if it cannot load that version. If the leader cannot load it either, nothing is checked, on purpose: the table then accepts no rebuild, and a refusal would leave it unreadable if every retained version had the damaged file.

**Tests.** Both failed without the fix: `test_whole_restore_refuses_a_damaged_refine_file`, `test_restore_past_a_damaged_manifest_refuses_a_damaged_index_file`.

**Cost.** Such restores read those files once, and every whole restore reads the latest manifest from the store. Not measured.
