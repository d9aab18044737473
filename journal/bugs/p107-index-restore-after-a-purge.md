# P107: A restore of indexes keeps a purged value in the bucket

Found by an independent test by a model.

**Symptom.** After a purge and `restore --indexes-only`, the latest scalar file had the erased value.

**Cause.** The restore omitted only the text segments of compacted fragments.

**Fix.** A restore across a purge omits each segment of an absent fragment, and builds it again. See [erasure](../erasure.md#a-restore-of-indexes).

**Tests.** `test_restore_of_indexes_after_a_purge_omits_the_erased_value`. `test_restore_of_indexes_after_an_ordinary_compaction_keeps_their_files` shows that other restores stay quick.
