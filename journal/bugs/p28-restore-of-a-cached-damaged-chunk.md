# P28: a restore succeeds for a version with a damaged chunk

Found by an independent test by a model.

**How it showed.** A chunk of the manifest is damaged in the store. A restore through a coordinator that has it cached gets 200, but no query node can read the new version. A restore to a version before that chunk repairs the table.

**Cause.** The source version is loaded from caches, and the new manifest refers to the stored chunk.

**Fix.** A whole restore writes all chunks of its version again, from the verified copy in the leader's memory, and a restore of indexes writes those that the latest version lacks. A check of the source would not have sufficed: the new version also shared equal chunks of the latest one.

**Tests.** Both failed without the fix: `test_restore_repairs_a_version_with_a_damaged_chunk`, and `restore_replaces_lost_chunks_and_the_sweep_keeps_their_files` in the table's simulation.

**Cost.** A whole restore writes one object for each segment and each chunk of fragments. Not measured.
