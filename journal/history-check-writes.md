# A history check of group commit, staged builds and replacements

A model that wrote none of this code checked these features against their documents, with its own clients and model. It found one loss of rows (L83) and one needless conflict (P53). Both are fixed. The machine was shared, and nothing was timed.

## Promises and checks

The checker replays the acknowledged writes in the order of `version` and `sequence`, and compares each response with the rows of the version that it names.

| Promise | Check |
| --- | --- |
| An acknowledged write is durable, and a refused one has no effect | Every returned value equals the replay, also after all processes are killed at once. Each version that wrote rows has a request. |
| A group is a serial order | `sequence` has no gap or repeat, and agrees with real time. `row_count` and `operation` equal the replay's, with and without `if_greater`. |
| An idempotency key takes effect once | Concurrent and late repeats return the first result. Another body gets 409. |
| `strong`, `min_version` and `staged_build` see acknowledged writes | The version is at least the last one acknowledged before the request. |
| A staged build is invisible until it is published | No other query names it. It commits only after `publish`, and an abort is final. |
| A replacement is whole, and undoes no write | Its version and its staged queries have exactly the source's rows. No rows changed after `since_version`. |
| Shared fragment lists, deltas and resharding change no answer | The same comparisons, on any node, while builds choose 1 to 5 shards. No key appears twice. |
| `count`, `facets`, `order_by`, `collapse` and `text_match` are exact | They equal the model, as do BM25 scores and exhaustive vector results. |
| Cleanup deletes nothing that is in use | No `damaged_file` or `internal` error, and `verify` is clean. |

Five errors planted in a clean history were each reported: a lost row, a wrong count, a stale read, an applied write that was refused, and a replacement over a write.

## Runs

Each had a file store, 3 coordinators, 3 query nodes and 2 workers, with a proxy on each link. 34 writers and 8 readers used two tables, beside rebuilds, purges, restores and imports. Retention was 2 s, `--pin-ttl` 10 s, `--lease-timeout` 2 s, and cleanup ran every second.

| Run | Commit | Seconds | Row writes | Answered queries | Faults |
| --- | --- | --: | --: | --: | --: |
| Only the final kill | `5408b324` | 30 | 2,500 | 2,139 | 1 |
| All faults | `5408b324` | 120 | 6,455 | 6,928 | 42 |
| More faults of the leader | `5408b324` | 150 | 9,716 | 10,101 | 48 |
| Up to 265 data files, without `auto_index` | `5408b324` | 150 | 4,027 | 7,076 | 47 |
| A store latency of 30 ms | `5408b324` | 120 | 1,464 | 7,467 | 41 |
| Imports that upsert | `72ec84ed` | 90 | 6,697 | 6,183 | 33 |
| Many files, such imports, and deletes by indexed columns | With the fix of L83 | 130 | 3,872 | 6,031 | 49 |
| Total | | 790 | 34,731 | 45,925 | 261 |

- **Writes.** 32,698 were in 4,924 groups, and 12,189 had `if_greater`. Another 1,816 got a 400. There were 7,039 repeats of keys, and 54 restores.
- **Builds.** 144 committed, 43 of them after staging. Of 159 replacements, 82 committed, 74 conflicted and 3 were aborted. 6,157 queries read a staged build or import.
- **Faults.** 58 kills, 25 terminations, 52 pauses, 96 cut, slow or unreliable links, and 30 periods of store errors after an applied request. 118 of them hit the leader.

No answer differed from the model. 1,341 queries got a 503 or no response; availability was not checked. One paused query node ended with SIGHUP, in the second in which the shell that had started the run exited.

Without faults, 24 scripted orders of a replacement or a staged build with another operation found P53. 765 queries of facets, ranges, order and collapse on nine column types, with NaN, negative zero and extreme integers, all equalled a model.

## L83: a repeated delete lost live rows

**The histories missed it.** Their deletes listed keys, or tested a column without an index. A second test sent irregular concurrent writes, and repeated them serially on another table. Its deletes had an indexed column, and their `row_count` differed.

A scalar index also lists deleted rows. Since `3a521a50`, the writer assumed that its matches were live. Past the 32 deletion files of a commit, it added them to a fragment's deleted count again, and dropped a fragment whose count reached its size. With 50 data files and the default settings, a second `delete n = 1` took a table from 251 rows to 161, and `verify` was clean. 0.4.0 is not affected.

`19c137ff` masks the matches, and checks them again before it counts them. After it, these were right:

- 345 overlapping deletes over 70 files, with restores, upserts and staged purges. The earlier program fails this at its first table.
- The serial comparison, for 1,813 writes.
- The last run above. Its workload gives 25 wrong counts in 15 s without the fix.

## P53: an upsert that skips all its rows refused a replacement

An upsert with `if_greater` that committed alone and returned a `row_count` of 0 still counted as a write of rows, so a replacement ended in `conflict`. Deletes and updates of no rows did not. No data was lost. `79bc44c0` has the fix and its test; this check was not repeated after it.

## Not checked

`if_greater` in an import, Delta and Iceberg sources, boosts and the other later query fields, the staleness of `bounded` queries, the removal of orphans, and large tables.

## Changed tests

These were compared by reading their changes.

| Test | Change | Verdict |
| --- | --- | --- |
| `results_do_not_accumulate_behind_queued_tasks` | The bound of 2 is now an equality for one slot, and two slots may have 4 | As strict. The old test had one slot too. |
| `target_recall_sets_the_recall_and_the_work` | 80,000 rows instead of 30,000, with the same assertions | **Looser.** It no longer requires a higher target to scan more of a small table. The minimum scan of 16,384 codes would explain that, but `17615c70` gives no reason. |
| `stagedex-search/tests/limits.rs` | The peak is compared with a pool that doubles until the query fits, instead of with an estimate. The slack is 3 MiB instead of 1. | **Mixed.** Stricter in that a refused run must stay within the pool, and the result must be whole. Looser in its slack, which is six times the first pool, and in that nothing bounds the memory that the nine requests need. The dense append has a fixed limit of 4 MiB. |
| `two_billion_rows_need_no_merge_round_and_no_task_reads_all_reports` | It adds 64 shards, and lets a calibration task read partition tasks too | **Slightly looser,** for a reason that the commit states. The limits of 1,024 inputs and of the task's own shard remain. |
