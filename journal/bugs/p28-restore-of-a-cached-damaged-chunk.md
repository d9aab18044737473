# P28: a restore succeeds for a version with a damaged chunk

Found by an independent test by a model. It is open.

**How it shows.** A chunk of the manifest is damaged in the store. A restore through a coordinator that has it cached gets 200, but no query node can read the new version. A restore to a version before that chunk repairs the table.

**Cause.** The source version is loaded from caches, and the new manifest refers to the stored chunk. No fix has been tried.

**Test,** expected to fail. `test_restore_refuses_a_version_with_a_damaged_chunk`.
