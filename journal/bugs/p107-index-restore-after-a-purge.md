# P107: A restore of indexes keeps a purged value in the bucket

Found by an independent test by a model.

**Symptom.** After a purge and `restore --indexes-only`, the latest scalar file had the erased value.

**Cause.** The restore omitted only the text segments of compacted fragments.

**Fix.** A restore across a purge omits each segment of an absent fragment, and builds it again. See [erasure](../erasure.md#a-restore-of-indexes).

**Tests.** `test_restore_of_indexes_after_a_purge_omits_the_erased_value`. `test_restore_of_indexes_after_an_ordinary_compaction_keeps_their_files` shows that other restores stay quick.

**Left.** An independent test by a model found that a restore across a purge by 0.5.0 still brings the value back, since that release marked no purge in its manifests or its head. Counting each of its versions as a purge was rejected: going back from any of its nightly rebuilds would then build whole indexes on one node. Only the purge's outcome has its request, and the node that plans a restore does not read outcomes. That was not tried. `test_restore_of_indexes_after_a_purge_by_release_0_5_omits_the_erased_value` is expected to fail, on a store that 0.5.0 wrote.
