# H108: on a nearly full file store, a table could be neither dropped nor cleaned up

Found by an independent test by a model.

**Symptom.** After 13,400 grouped upserts, every swap of the head failed with 52 MiB free, also after a change of leader.

**Cause.** The store's reserve admitted objects by size, up to 256 KiB. A full head spills to a chunk in every swap, and a chunk of outcomes can be larger. So can a head or a manifest.

**Fix.** The reserve admits a table's metadata, heads and checkpoints at any size. A smaller chunk was rejected: it would fix one of these, and tie the table's format to one store's limit.

**Test.** file store: `a_full_disk_refuses_large_objects_and_accepts_records`. It replaces an expected failure whose proxy imitated the old rule.

**Cost.** Commits that write no file can use up the reserve sooner.
