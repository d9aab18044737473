# K23: a review of the tests that the fixes changed

A model that wrote none of the changes compared every test of e47680c with fe7befd. "Fails before" means that the review ran the new form on the build without the fixes. It ran nothing on the fixed build. Tests that only lost their marker are not listed.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_text_queries_read_only_ranges_of_an_uncached_index_of_format_1` (H17) | Replaced by `search_of_an_unloaded_part_reads_only_its_ranges` | **Looser.** The old test still fails, with 626,068 bytes by its author's count, against 494,996 before the fix. The new one counts requested bytes, and its limit is 20 times the part's real content. |
| `test_full_tier_has_loaded_a_rebuild_of_the_same_shard_count_at_its_commit` (H3) | Refused reads instead of 900 ms; `min_version` | **Looser.** `min_version` skips the interval after the commit in which queries still read the store. Fails before. |
| `test_burst_of_deletes_drains_while_further_deletes_arrive` (H8) | 300 in 30 s became 15 in each 20 s; 429 is repeated | **Looser**, after a failure with the fix. Fails before. |
| `test_node_with_many_tables_answers_while_the_store_stalls` (H5) | Counts descriptors; no limit of 2 s | **Looser.** A cached query may now wait 30 s. Fails before. |
| `test_leader_that_only_one_worker_reaches_resigns` (H10), `test_standby_replaces_a_leader_that_lost_one_store_endpoint` (H21) | 25 s became 45 s | **Looser.** Both fail before. |
| `test_node_becomes_ready_although_one_object_is_unreadable` (H6) | 45 s became 90 s; a second case | **Looser** in time; 30 s is documented. Both cases fail before. |
| `test_new_coordinator_finds_a_node_that_a_partitioned_one_cannot_reach` (H11) | 3 s became 30 s | **Looser**, after a failure with the fix. Fails before. |
| The two tests of concurrent deletes (M9) | 45 s became 180 s | **Looser** in time, after a failure with the fix; the same memory limit. The one with long filters fails before. |
| `assert_job_ends_within_memory_limit` (M11) | Requires a commit or a named refusal; 45 s became 1,200 s | Stricter in the outcome, **looser** in time. |
| Harness | 120 s for a start, 420 s for a test; a start ends at an exit | Longer, but no assertion depends on either. |
| `test_query_with_min_version_ends_at_its_timeout` (H19) | All times scaled by 3.3 | As strict: still 1.5 times the timeout. Fails before. |
| Two other tests of H5 | Wait for the share to load | As strict. Both fail before. |
| `test_queries_of_many_small_data_files_stay_within_the_limit` (M7) | Two cores | As strict. Fails before in 2 runs of 3. |
| `test_loaded_and_cold_nodes_return_the_same_hits` (A8) | Shared helper, one more column | As strict. Fails before. |
| The expected failures of H3 and H4 | Blocked loads; slower merges and more appends | As strict. |
| `test_dropped_table_is_not_served_by_a_node_that_the_creator_never_knew` (A10) | Requires the creation and a 503 | Rightly replaced: its set-up waited for the bug. Fails before. |
| `nodes_that_stop_or_die_leave_the_list` | Its transport reports vacant addresses | Rightly replaced: deletion after silence was A10. The tier's simulation covers silent nodes. |
| `sweep_keeps_the_files_of_versions_that_follow_an_older_copy_of_the_head` | Requires a refusal | Rightly replaced: it asserted L37. |
| `test_purge_after_an_earlier_build_of_a_new_index_is_a_conflict_that_a_retry_resolves` | Requires a commit; a conflict only with named indexes | Rightly replaced: it asserted P5. |
| `root_of_the_input_supplies_the_partitions_at_its_end`, `test_partitions_are_below_the_source`, `test_first_append_of_a_partition_creates_its_column` | An outer partition is stored | Rightly replaced: they asserted L39. |
| `test_int96_nanoseconds_are_kept_and_never_wrap` | An import's error has no value | Rightly replaced: it asserted M2. |
| `test_later_part_of_a_first_add_keeps_its_doubles` (L18) | Requires a refusal, and exact values with a declared type | As strict about rounding. It now expects another remedy. |
| Sparse JSON, string views, the huge page, the 512 MiB limit, the long text row, the purge of large rows, typed nulls, nested filters, the TLS origin, the infinite date, the invalid query, the list of tables | Exact results or more cases | Stricter. |
| `test_versions_expire_after_the_last_worker_leaves_during_a_merge`, `auto_index_merges_within_each_shard`, `key_lookups`, `freshness`, `inference`, the two tests of vector recall, Lao phrases, the checker's `verify` in `random_faults` | Limits restored, or cases added | Stricter. |
| System simulation | 128 seeds once; two marks in 64 runs with a further fault; idle time instead of age | Stricter. |
| `test_damaged_table_can_be_dropped`, the refine file's test, the model check, `publish_change`, unit tests with new fields, arguments or checksums | Refactored | As strict. |
| `tests/guards` | None | Every patch still applies. |

The six strict markers (A13, A31, H12, K20, L19, P8) are on bugs that show at any load.

## What became of the looser ones

| Bug | Change |
| --- | --- |
| H5, H6, H8, H10, H11, H21 | The earlier limit is restored, and passes. |
| H3, H17 | The earlier test is back beside the new one, and is expected to fail. Both bugs count as partly fixed. |
| M9 | 105 s: the earlier 45 s, plus the 60 s for which the fix queues a delete. |
| M11 | A job fails after 75 s without a new attempt: the earlier 45 s, plus the three lease timeouts for which it waits for a larger worker. |

## A second review, of fe7befd to 65ac582

Another model that wrote none of the changes accepted the limits of H5, H6, H8, H10, H11, H21 and M9, and the changes of `builds/damage.rs`, `bucket.rs`, `graph_tests.rs` and `requests.rs`. It found these tests looser than they once were; the first three changed before fe7befd.

| Test | Finding | Outcome |
| --- | --- | --- |
| `key_lookups` | Read-backs are outside the limit of 20 reads | It also limits the total, to 21. The excess over 20 is a cost of [L8](l8-unchecked-write-objects.md). |
| The system simulation's builders | Any error of a build's status passes after the table's name is reused | The error must be `NotFound`. |
| `test_input_types.py` | `EMBEDDINGS` became exact in float32 | Kept, as [L18](l18-doubles-rounded-by-inference.md) intends: the old values asserted rounding. Such doubles are now the case `residuals`, which must keep every digit. |
| `test_worker_that_may_not_write_exits` | Its 10 s began at the first log line | They begin at the start of the process again. |
| `assert_job_ends_within_memory_limit` (M11) | Its overall limit of 1,200 s is gone | The harness fails each of these tests after 420 s, so that limit could not be reached. |
| `copies_of_one_vector_are_compared_once` | 9 of 10 hits instead of 10 | **Still looser**, for [the same reason](k23-loosened-tests.md). |
| The timeout of `verify` on many machines | 30 s instead of 7 | **Still looser.** That check has not run again. |

## A third review, of fe7befd to 9ff0834

A third model that wrote none of the changes read the changed and removed test lines of that range, also commit by commit, and the removals since 1f884f6 in the files of the first seven rows. It did not run the tests without their fixes. It found nothing to restore.

| Test | Change | Verdict |
| --- | --- | --- |
| `writer/requests.rs` | An invalid part no longer ends its append | Rightly replaced: it asserted [P4](p4-live-append-was-aborted.md). The abort's case is unchanged. |
| `test_input_types.py` | `""` beside a first timestamp is refused; exact embeddings; no value in an import's error | Rightly replaced: it asserted L18 and M2. |
| `inference.rs` | Four cases | Rightly replaced. Each old input is still asserted, as a list or a refusal. |
| `system/builders.rs` | A build's status may be `NotFound` | Only after its table's name is reused; otherwise as strict. |
| `builds/damage.rs` | A third case | Stricter. |
| `common/bucket.rs` | A shared helper | As strict. |
| `graph_tests.rs` | An uncalibrated catch-up has a `sample` stage | As strict: it requires exactly 48 held-out rows, which are too few for a calibration. |
| `ordering.rs`, `providers.rs`, `races.rs`, `recall.rs`, `lost_records.rs`, `test_name_reuse.py`, paths with `v3` | Shared helpers, imports and further cases | As strict. |
| `slow_store.rs`, `test_recovery.py` | Expected failures must pass; a restore must succeed | Stricter. |
| `differential/queries.py`, `brute_force.rs`, the checker's BM25 model, `test_index_restore_counts_each_row_once` | Exact scores also after deletes | Stricter. |
| `test_nanosecond_time_is_never_truncated_silently` | The refusal moved to a column of microseconds | Rightly replaced: it asserted P29. |
| `test_throttled_keep_alive_counts_after_a_leader_change` | Its 13 s include the restart | As strict: the commit is still 26 s into a timeout of 20 s. |
| `test_near_duplicates_are_found_during_a_store_outage` | Waits for the assignment before the restart | The same assertions. The case that it now avoids is [H56](h56-ready-under-an-outdated-assignment.md), which has its own test. |

K23 stays partly fixed, for two tests:

- `copies_of_one_vector_are_compared_once` still found 9 of 10. It was [restored later](k23-loosened-tests.md#loosened-by-050).
- `stagedex-check` still gives `verify` 30 s instead of 7. The check on many machines has not run again.

## Tests seen to fail without their fix

One build reverted all four fixes.

| Test | Reverted | Failure |
| --- | --- | --- |
| `purge_adopts_the_index_of_an_earlier_build_across_a_leader_change` | The adoption in `list_specs` | The purge conflicts, as it lacks an index |
| `adopted_index_replaces_only_an_existing_one_of_the_same_definition` | The commit's `is_adopted` | The same definition conflicts |
| `a_part_may_have_a_column_that_was_added_after_an_earlier_part` | The added columns in `upload_part_rows` | The column does not exist |
| `keys_beyond_the_pool_wait_for_those_of_other_requests` | The pool in `charge_keys` | The third request does not wait |

## Reviews of 24fbec46 to a71bd3aa

Three models that wrote none of the changes read the changed tests.

| Test | Finding | Outcome |
| --- | --- | --- |
| `test_hung_endpoint_does_not_make_the_tables_of_another_stale` | **Looser:** 300 s of staleness instead of 2 | A simulation allows 1 s, and fails if a poll waits for all endpoints. |
| `test_missing_index_file_of_an_idle_table_ejects_no_node` | **Looser:** one node's log instead of three nodes' readiness | `unreadable_index_file_of_an_idle_table_ejects_no_node` checks that readiness. |
| `test_rebuild_on_a_full_tier_waits_for_fewer_queries_and_says_why` | **Looser:** it repeats builds until one waits | Unchanged |
| The expected failures of H108 and H122 | Replaced by tests of the file store, which drop no table | Unchanged. H108's scripts, which do, pass. |
| `test_rebuild_calibrates_for_queries_unlike_the_rows` | It requires a recall of 0.97 and a wider search, but no longer a rise | Unchanged: the recall is 0.983 before the rebuild. |
| The simulation in which a purge ended a staged build | Rightly replaced: it asserted P109. | |

## Reviews of 1b8c4f26 to d179f098

Two models that wrote none of the changes read the changed tests. Those not listed are stricter, as strict or rightly replaced.

| Test | Finding | Outcome |
| --- | --- | --- |
| `test_lone_delete_whose_filter_exceeds_the_memory_gets_413` | **Looser:** it repeated a 429 | Restored, and the delete waits for fragmentation again. The test does not always fail without that. |
| `test_task_whose_workers_are_killed_without_a_report_fails_its_build` | **Looser:** 128 kills instead of 12, and at most 12 in the build's error | Unchanged. A slow start of a worker raises the total, so only the simulation limits that to 12. |
| `sweep_of_a_random_history_is_exact` | **Looser:** it exempts the files that a repair holds | Unchanged: [the old oracle was wrong](h116-new-leader-reads-every-version.md). |
| `test_near_limits.py` | **Looser** since 8b65a1f2: up to 20 MiB more for the Chinese dictionary | Unchanged. It is no longer an expected failure. |
| H121's start; the poll of the query history | **Looser** in time: 60 s instead of 15, and 30 s instead of 12 | Unchanged |
| `test_orphan_is_aborted_in_time_after_a_clock_step_and_a_leader_change` | Stricter about the timer, but it requests the successor's pass | Unchanged |

No other model has reviewed [the change](h131-verify-starts-over.md) to `outputs_of_workers_outlast_their_loss`.
