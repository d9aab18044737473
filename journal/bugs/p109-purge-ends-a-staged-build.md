# P109: A purge ends a staged build of another index

Found by an independent test by a model.

**Symptom.** The purge committed at once, and the staged build ended in `conflict`.

**Cause.** A purge neither waited for a staged build, nor did that build index the compacted fragments again.

**Fix.** The build [indexes them again](../erasure.md#a-staged-build-of-another-index), and its queries wait for that. If it is published while the purge still runs, the later commit of the two still ends in `conflict`.

**Tests.** `test_staged_build_survives_a_purge_of_another_index`, and `purge_does_not_wait_for_a_staged_build_which_indexes_the_moved_rows`, which replaces a simulation that expected the conflict.
