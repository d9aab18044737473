# P5 (K18): a purge failed after a racing build added an index

Found by an independent test by a model.

**Symptom.** The purge was accepted, waited, and ended in `failed`, which schedulers do not retry.

**Cause.** It resolves its indexes at submission, and must replace all that exist when it starts.

**Fix.** A first fix made it end in `conflict`, so the client still had to retry. A purge whose request names no index now also builds those that were added since its base version. The commit lets such an adopted index replace one of any age, but only one that exists and has the same definition, so it undoes neither a drop nor another build's options. A new leader finds the adopted indexes in the log.

A purge that names its indexes still ends in `conflict`, since it no longer names all of them. So does one whose `task_row_count` is too low for the further index.

**Tests.** `test_purge_commits_after_an_earlier_build_of_a_new_index`, `test_purge_of_named_indexes_after_an_earlier_build_of_a_new_index_is_a_conflict`; builds: `purge_adopts_the_index_of_an_earlier_build_across_a_leader_change`; table: `adopted_index_replaces_only_an_existing_one_of_the_same_definition`.

**Cost.** The new index is built twice. The commit message between nodes has one more field; no stored format changes.
