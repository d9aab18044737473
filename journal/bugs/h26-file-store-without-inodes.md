# H26: a file store without free inodes never recovers

Found by an independent test by a model. It is open.

**Symptom.** The cluster lost its leader, and a drop got 503.

**Cause,** from the code. The store's reserve counts only bytes, and a renewal of the lease needs a new file.

**Test,** expected to fail. `test_drop_frees_a_disk_whose_inodes_small_appends_exhausted`.
