# A15: `verify` passed although a damaged archive stopped every write

Found by an independent test by a model.

**Symptom.** One bit changed in a chunk of old outcomes. After the next change of leader, every write got 503, and `verify` said `ok`.

**Cause.** It read only the objects of one version. The archive belongs to the head.

**Fix.** It also reads each object of the archive, and reports a damaged one that the head still refers to afterwards. For the repair, see [H59](h59-damaged-archive-has-no-repair.md).

**Test.** `test_table_that_passes_verify_accepts_writes`.

**Cost.** One read for each 1,024 archived versions or outcomes.
