# H14, H26: small appends filled the file store beyond recovery

Found by an independent test by a model.

**Symptom.** After small appends had taken the last bytes or inodes, the cluster lost its leader, and a drop got 503.

**Cause.** Every object of up to 256 KiB could use the whole reserve, which counted only bytes. A swap of a head or of the lease needs a new file too.

**Fix.** The small files of transactions may use only half of the reserve, so that a delete still works on a full disk. Neither they nor large objects may use the last 4,096 inodes, or the last quarter if that is less.

**Tests.** `test_drop_frees_a_disk_that_small_appends_filled`, `test_drop_frees_a_disk_whose_inodes_small_appends_exhausted`.

**Cost.** One `fstatvfs` for each small file.
