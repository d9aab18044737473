# P109: A purge ends a staged build of another index

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** The purge committed at once, and the staged build ended in `conflict`.

**Cause.** A purge neither waits for a staged build, nor does that build index the compacted fragments again.

**Test.** `test_staged_build_survives_a_purge_of_another_index`, which is expected to fail.
