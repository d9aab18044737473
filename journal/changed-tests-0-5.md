# Review of the tests that 0.5.0 changed

A model that wrote none of the changes compared each Rust and Python test function, helper function and constant with that of 0.4.0, by name, because most files moved. The Python harness was compared by its constants only. Where a limit or an input had changed without a stated reason, the original was run again.

No change hides a lost row or a wrong answer. Two accept a cost of the new vector index that the changelog does not state: more bytes in a cold query, and a larger minimum scan.

## The vector index

| Test | Change | Verdict |
| --- | --- | --- |
| `cold_query_reads_ranges_once_and_gives_the_warm_answer` | The limit rose from a third of the index to half, and the hybrid query got a `candidate_count` of 10 | **Loosened twice.** The original hybrid query reads 11.2 of 19.7 MB, or 57%. The vector query reads 31%, and meets the original limit. The cause is [records in table order](vector-format-3.md). |
| `queries_of_a_wide_cluster_do_not_scan_all_wide_clusters` | The limit rose from 2,000 rows to 17,000 | **Loosened** from 3 of the 50 wide clusters to 25. It now also has 850,000 rows, with a limit of 4 clusters. `l2` scans 1.4 of them, `cosine` 1.9 and `dot` 3.2, so `dot` misses the original ratio. |
| `more_undecided_rows_than_a_search_holds_are_all_ranked` | Recall 1.0 in 3 queries became 0.95 in 10 | **Loosened.** The original finds 29 of 30. In 50 queries recall is 0.982, and 0.984 with all partitions, which is the intended loss of the lower bounds. It now requires 0.97 in 50. |
| The two tests of cached row positions (H70) | One test of read bytes, with `id = 0` for `id = 7` | Stricter, but `id = 7` read 6.9 MB against its limit of 2 MB. That is no fault: the unindexed filter reads 866 kB of keys in each of 8 fragments. It now has both, with 1 MB for each such fragment. |
| `two_billion_rows_need_no_merge_round_and_no_task_reads_all_reports` | A task could read any number of shuffle reports | Loosened needlessly. It now allows 1,024, all of the task's shard. |
| `files_with_too_many_sections_for_an_index_keep_every_row` | It counted record files too | It counts only partition files again. |
| `decaying_spectrum_takes_under_170_resident_bytes_a_row` | 170 bytes instead of 150 | On purpose, in the changelog. |
| `plan_of_an_earlier_release_is_refused` | It was decoded | On purpose, in the changelog. |
| `rows_appended_to_a_released_segment_get_their_own_model` | They reused the released model | On purpose. It still checks the rows and the recall. |
| `leaves.rs`, `route.rs`, two tests of the scanned fraction | 2 to 7 times the rows | The assertions are unchanged. They no longer cover small tables, because of the minimum scan. |
| `copies_of_one_vector_are_compared_once` | Under 22,000 rows in all partitions, for under 2,000 at the defaults | As strict about copies: 20,000 rows are distinct. |
| `catch_up_of_short_lists_is_not_calibrated_and_uses_the_whole_fleet` | No held-out rows, also under `dot` | On purpose: the bounds are not calibrated. |
| `appended_families_measure_their_tail_error_and_inherit_the_calibration` | Deleted | The statistic is gone. Its assertion that an inherited calibration reports no recall is now in `calibration.rs`. |
| `heavy_partition_is_spread_over_its_share_of_buckets` | Deleted | **Lost needlessly,** and restored. `BucketMap` only moved to `buckets.rs`. |
| Nine other unit tests of kernels, codes, block packing, record reads and routes | Deleted | They tested format 2. Three new tests cover the new kernels, and [three more](#a-second-review) the old ones. |
| H46 for an earlier release; the last part of `dot_finds_small_topics_outside_the_subspace_of_the_clusters` | Deleted | They imitated an old segment by clearing statistics, which a new one lacks. That case of H46 is open, and has no test. |
| Truncated files, K23, M10, A43, the expected failures of the recall gate | More files, or no expected failure | Stricter. |
| `count_gate/limits.txt` | Generated again | No recall limit fell. At 768 dimensions, a plain query of a fresh table may scan 2.8 times the rows and read 1.5 times the bytes. A write with vectors has one more read and write of the store. Rare filters and cold vector queries have lower limits. Four limits of cold text queries rose by about 2.4 reads, for no known reason. |

### The search of earlier formats

Tests cannot write format 2 any more, so only small stored fixtures reach the 5,900 lines of `legacy`. In a single check, 0.4.0 built nine indexes: each metric at 120,000 x 64, 60,000 x 384 and 40,000 x 768. Both releases answered 1,800 queries of them, with limits of 10 and 100 and filters of 0.1% to 30%. All hits and their order were equal.

### New checks

- `error_bounds.rs` probes all partitions for neighbors that share only values outside the principal axes with the query. It allows a loss of 2%. The worst of its nine cases loses 3 of 551.
- The fuzz target and the mutation test assert that they have segments of format 3, one with a projection. They now search under a rare filter too, which finds records by address.

### The memory of 256 shards

`test_vector_index_of_256_shards_stays_within_the_limit` failed, and is unchanged. The first guess was a missing term in the estimate of the last tasks. But each shard surveys its own 16 nearest rows of 256 queries, and each last task put all of that million copies in a hash map, to look up only the neighbors in the whole table. It now merges the neighbors first, and drops the other copies as it reads them. The worker's peak fell from 260 to 88 MiB, with the same estimate.

## Faults and damage

| Test | Change | Verdict |
| --- | --- | --- |
| `random_faults` | Up to 5 rounds of faults, until each kind of write has committed | As strict about safety: the first round has the same seed, and the checker reads all rounds. Writes have five times as long to make progress. |
| `build_status_is_a_retryable_error_while_the_store_is_unresponsive` | It runs alone | Its assertions are unchanged. Its load is lower, which avoids the [429 after an outage](ci-time.md#what-failed-under-load) on a node without spare CPU. |
| `append_command_imports_a_prefix_without_its_hidden_objects` and three like it | `_temporary` is no longer the skipped directory | On purpose, in the changelog. Other tests assert its refusal. |
| P50 | It pauses the second read of an absent head | Stricter: it must now fail in every run. |
| `damaged_record_of_a_dead_query_node_stops_no_other_node` | The record must remain | On purpose (A60), in the changelog. A simulation checks its deletion, between 685 and 700 s. |
| `node_starts_beside_a_record_that_has_only_an_address` | It waits 125 s for the deletion | The same change. The limit of the start is unchanged. |
| `damaged_metadata.rs` | Copies of stored bytes; a hash of 0.4.0 | As strict or stricter. One expected failure became a test of all seeds. |
| The model's `check_expiry` | Retention counts from the commit | Stricter (K20). |
| Three expected failures of H12 and H59 | Replaced by tests that repair first | On purpose, in the changelog. |
| K6, the loss of a build's last log record | The build must commit, not fail | The expectation changed, not the product. The loss equals a crash before the write, as `docs/operations.md` says, and the test checks the row count and `verify`. |
| Known issues | A failed set-up fails instead of skipping; more are strict | Stricter. |
| The timeout of a hung Python test | 1,200 s instead of 420 | No asserted time changed. |

## The query tier, input and ranking

| Test | Change | Verdict |
| --- | --- | --- |
| `append_waits_in_proportion_to_the_unmerged_segments_only_while_an_owner_is_busy` | Replaces the wait for a running merge | On purpose, in the changelog. Each wait is still bounded to within 1 s, except the last, which ends with the merge. |
| Readiness, and counts of query nodes | `Health` for two flags; nodes that are down are skipped | On purpose, in the changelog. |
| Routed and unrouted results | Compared without their profiles | As strict about hits. |
| BM25 oracles | Only rows with a token count | On purpose, in the changelog. No tolerance changed. |
| Partitions; 14 tests of the pandas index | Typed values; tests of the `index` argument | On purpose, in the changelog. |

## A second review

Another model that wrote none of these changes compared them with `f681eeb`, line by line.

| Test | Change | Verdict |
| --- | --- | --- |
| `limit_depends_on_route_and_body_size` (`feab545c`) | It finishes each admitted upload, which would otherwise lose its permit after a second | As strict. That commit changed no count. |
| `known_issues/harness.py` | Split into the modules of `harness` | As strict. Every limit, default and the watchdog are equal, and a pause now waits until the process has stopped. Its later option of a session for each process weakened the tests that used it, and [is removed](thread-priority.md). |
| `test_pandas_index.py` | A frame's unnamed index now needs the argument `index` | Stricter: L41 is no longer an expected failure, and each case runs for three operations. **Lost needlessly** were row numbers as `float32`, as categories of floats and as categories of nulls. They are restored. |
| `differential/texts.py` | The oracle follows tokenizer version 4 | As strict: no tolerance is in this file, and it has six more special words. Two words that started with `a` were replaced, because no word may start with a unit. So the oracle does not cover quantities. |
| The kernel tests of format 2 | Deleted with their encoders | **Looser.** The scan, the extension and the sub-centroids still search old indexes, and the stored fixtures run only on the CPU's best instruction set. `legacy/kernels/tests.rs` now checks all three on each set, against their documented layouts. |
| `build/tests.rs` | Deleted | Its two tests compared the errors of format 2's encoder with their predictions, and that encoder is gone. **Format 3 has no such test** on a built segment; `error_bounds.rs` checks only the recall that results. |
| `tests/build.rs` of the vector index | It truncates every file, and requires both a search and a listing to fail | Stricter. |
| `target_recall_sets_the_recall_and_the_work` | 80,000 rows instead of 30,000 | **Loosened needlessly:** the original passes. It now has both sizes. |
| `stagedex-search/tests/limits.rs` | A slack of 3 MiB instead of 1, and no bound on a request's memory | **Loosened needlessly.** The largest excess is 0.56 MiB, so the slack is 1 MiB again. The estimates that bounded each request are gone, so each has a fixed limit: its measured peak, plus at least a quarter. |
| `two_billion_rows_need_no_merge_round_and_no_task_reads_all_reports` | A range of 1,024 inputs of the task's own shard, instead of 64 | **Looser,** by design: a shard's last tasks read its reports, at most 863. The limit of 1,024 now applies to the sum of a task's ranges, which had none. |

## A third review

A third model that wrote none of these changes compared every test, harness and checker that lost a line from `feab545c` to `51c788de`. No seed changed, and no limit or timeout rose. One change lowered the load on a fault test, and is reverted.

| Test | Change | Verdict |
| --- | --- | --- |
| `random_faults` | Each test took two slots of nextest, after a failure of `verify` | **Its load was lower.** The fault is fixed, and the test has one slot again. |
| The lanes of `.ci/run` | Each suite has its own cores, and the Python tests have more processes for each core | Every suite still runs, and no test is skipped for its number of cores. One suite no longer loads another, which no test had relied on. |
| `isolate_scheduling`, in `test_memory.py` and `test_table_isolation.py` | Removed | Stricter: their processes compete with those of the other tests. |
| `TcpConnection.is_from_process` | It asks the kernel for one socket | As strict. If it matched nothing, a test would block nothing, so it was run: it matches the connected process, and not another. |
| L87's expected failure | Replaced by two tests | As strict: the original also passes unchanged. Both new tests fail on `feab545c`, except for the case of a damaged head, which only `delayed_heads.rs` guards. |
| `repair_faults.rs`; the model's `observe_head` | They skip a placeholder | As strict: both assert that it replaced no head. The first keeps its 100 seeds. |
| `test_compaction_revives_no_row_of_a_repeated_key`; A61's expected failure | The import must commit, where it could be a conflict; moved unchanged | Stricter. The second fails on `feab545c`. |
| A4's expected failure of a copy in another shard | Moved, and then given other vectors, `l2` and one partition | Stricter: it now checks the order too. The original passed 6 of 6 runs on `feab545c`, and so guarded nothing. The new one fails there in every run. |
| `rescore_bands_multiply_as_their_levels_do` | Replaced, with its kernel | As strict: exact equality, at the same dimensions and on each instruction set. |
| The two tests of a verification without workers | Each also runs with 700 data files | Stricter. A small table no longer waits for the workers, so only the new case reaches the fallback. |
| The expected failures of H9 and P50 | Moved unchanged | As strict. The creation of P50 now loses its race before it claims its key, so only the unit tests of `creation_keys.rs` release a claim. |
| `key_is_bound_until_it_expires` | It claims the key for real transactions | Stricter: the key must also stay bound after a drop. |
| `oversized_request_head_is_refused` | Four more sizes, and the coordinator | Stricter, and it keeps the original case. |
| The recall gate | The results of several custom filters form one mean | No existing case has several, and no limit changed. |
| `limits.rs`, `graph_tests.rs`, `calibration.rs` | The corrections of the second review | Stricter. |
| `vector_recall.rs`; the simulated store, network and backend; `scheduler.rs`; the unit tests of `hedge.rs` and `query_limit.rs` | Moved helpers, new arguments, and options that are off by default | As strict. |
