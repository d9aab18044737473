# P27: a whole restore commits a vector index with a damaged refine file

Found by an independent test by a model. It is open.

**How it shows.** After the drop of a vector index and damage to its refine file, a restore of the earlier version gets 200. Vector queries that worked by a scan then get `damaged_file`.

**Cause.** Only a restore of indexes [verifies those files](p23-index-restore-of-damaged-refine-file.md). No fix has been tried.

**Test,** expected to fail. `test_whole_restore_refuses_a_damaged_refine_file`.
