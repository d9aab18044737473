# P109: A purge ends a staged build of another index

Found by an independent test by a model.

**Symptom.** The purge committed at once, and the staged build ended in `conflict`.

**Cause.** A purge neither waited for a staged build, nor did that build index the compacted fragments again.

**Fix.** The build [indexes them again](../erasure.md#a-staged-build-of-another-index), and its queries wait for that. If it is published while the purge still runs, the later commit of the two still ends in `conflict`.

**Tests.** `test_staged_build_survives_a_purge_of_another_index`, and `purge_does_not_wait_for_a_staged_build_which_indexes_the_moved_rows`, which replaces a simulation that expected the conflict.

**Left, from an independent test by a model.** Of 96 publications during a purge, 16 ended the purge in `conflict`, and 2 the build. A staged build that survives a purge also retains the purged rows until it ends. And a whole restore across two `replace`s starts a compaction that is not due; its rows are right.
