# P108: The drop of a later index ends a staged rebuild

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** The rebuild ended in `conflict` for an index that it never named.

**Cause.** An adopted index that no longer exists counts as the build's own.

**Test.** `test_staged_rebuild_survives_the_drop_of_a_later_index`, which is expected to fail.
