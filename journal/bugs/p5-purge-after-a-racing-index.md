# P5 (K18): a purge failed after a racing build added an index

Found by an independent test by a model.

**Symptom.** The purge was accepted, waited, and ended in `failed`, which schedulers do not retry.

**Cause.** It resolves its indexes at submission, and must replace all that exist when it starts.

**Fix.** It ends in `conflict`, and its retry resolves the indexes again. It cannot adopt the new index, because no build may replace one that was committed after its base version.

**Test.** `test_purge_after_an_earlier_build_of_a_new_index_is_a_conflict_that_a_retry_resolves`.

**Cost.** The client still has to retry, so `test_purge_commits_after_an_earlier_build_of_a_new_index` is an expected failure.
