# K23: tests were loosened after a failure

Found by reviews of the history and of this release's changes, by models. A model that wrote none of those changes restored each earlier assertion and ran it. No verdict changed the product.

## Loosened before 0.3.0

| Test | Change | Verdict |
| --- | --- | --- |
| `lost_peers_fail_no_query` | 5a84777 counts hedges as well as failovers | Replaced. A hedge may rightly answer first. `paused_peers_cause_a_failover` pauses all owners of a shard, so none can, and counts failovers alone. It passed 40 of 40 runs, eight at once. |
| `promises_hold_under_random_faults` | 827ef1a runs up to 1,024 seeds until every mark is reached | Restored: 128 seeds, once. They seldom reach the two marks of a round after a seal (6 and 19 times in 640 seeds), so `promises_hold_if_leaders_also_fail_at_a_seal` requires those of 64 further runs with that fault (47 and 41 times). |
| The checker's timeout of `verify` | 156a92f raised it to 30 s | Restored in `random_faults`, to its 12 s. No request to a healthy node took over 2.5 s there, on an overloaded machine. The check on many machines keeps 30 s instead of 7: it could not run again, and no document bounds `verify`. |
| `filters_that_are_far_from_the_query_keep_recall` | b776f65 used 128 queries after 28 gave 0.946 | Restored. It asserts 0.95 for the first 28 queries and for all 128. |
| `copies_of_one_vector_are_compared_once` | 747f202 checks 4 hits of 10 at the defaults | [Restored later](#loosened-by-050). Until 0.6.0 the query missed its tenth neighbor; [one attempt](../vector-probing.md#filtered-queries-near-copies-of-one-vector) did not change that. The promise is a mean of 0.95, which `filtered_queries_near_copies_of_one_vector_keep_recall` checks on 60 such tables. |

## Loosened by the fixes of 0.4.0

| Test | Change | Verdict |
| --- | --- | --- |
| `auto_index_merges_within_each_shard` | Four segments instead of three | Restored, with fragments of 1 MB. For rows of any size, three segments require rewriting a large one for a few rows, which is [P2](p2-auto-index-rewrites-large-files.md). The fragments of 100 MiB have their own test, with exact counts. |
| The writer's `key_lookups` | Read-backs were subtracted from both limits | The limit of 2 MB covers all reads again. That of 20 requests covers those that it always did: with the 2 to 5 read-backs of [L8](l8-unchecked-write-objects.md), a write takes up to 21. Read-backs are bounded by the uploads. |
| The table's `freshness` | A node without pushes may wait | Replaced. The old test forbade waits, and accepted the staleness of [A11](a11-staleness-beyond-its-limit.md). The new one asserts the staleness limit, and now also that no read waits while the last result is within it. The remaining waits are an expected failure, `test_node_without_pushes_does_not_wait_for_a_slow_store`. |
| The input's `inference` | Four cases were removed or changed | As strict. Each asserted a change of data of L18, and each input is now asserted to stay a list or to be refused. That a `""` of an earlier append becomes null on widening is [unchanged from 0.3.0](l18-empty-string-inferred-as-null.md). |
| The system simulation's model | It accepted the abort of any merge of the orphan timeout's age | Replaced. To forbid every abort asserted [P1](p1-auto-index-without-workers.md). The model now requires that much time since the log's last record but one, as the last may be unacknowledged. None of 768 seeds reached such an abort, so `merge_that_finishes_tasks_outlasts_the_orphan_timeout` checks a slow merge directly; it fails if the leader measures the age. |
| `test_versions_expire_after_the_last_worker_leaves_during_a_merge` | 90 s instead of 20 | Restored. The expiry takes 7.5 s. |
| `test_purge_commits_after_an_earlier_build_of_a_new_index` | It expected a conflict and a retry | Restored. [The purge](p5-purge-after-a-racing-index.md) now commits, and the test also checks the indexes and the erasure. |
| The table's model check | Two drops share a key | Not loosened: 0.3.0 had no model of two drops. `drops_without_a_key_are_safe` adds that one. |

## Loosened by 0.5.0

Each original of [that release's review](../changed-tests-0-5.md) ran again on the search of 0.6.0.

| Test | Original limit | Result | Now |
| --- | --- | --- | --- |
| `copies_of_one_vector_are_compared_once` | All 10 hits at the defaults | Passes since the fix of [A100](a100-vector-recall.md) | Restored, which made its expected failure redundant |
| `cold_query_reads_ranges_once_and_gives_the_warm_answer` | A third of the index | 30% for a vector query, 32% for a hybrid one of 10 candidates, and 52% for the original one of 100 | A third is restored. The original hybrid query is an expected failure. |
| `queries_of_a_wide_cluster_do_not_scan_all_wide_clusters` | 2,000 rows | 10,118 under `l2` | The original is an expected failure beside it. A smaller minimum scan would cost recall. |
| `more_undecided_rows_than_a_search_holds_are_all_ranked` | 30 of 30 hits | 29 | **Still looser:** 0.97 in 50 queries |
| The differential test's mean recall | 0.85, always below the promise | 0.95 passes in 120 scenarios | 0.95 |

**Left.** The limits of task inputs and of the count gate are those of 0.5.0. Stemming, `chinese`, quantities and exact fusion have examples in the tests, but no oracle in the differential test. The simulated spike to "150%" is [at about 100%](../replica-choice.md).
