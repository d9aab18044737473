# H111: key lookups were rewritten inside commits, searched for every key, or omitted

Found by an independent test by a model, after a run with 2.2 billion rows committed 1 to 7 upserts a second.

**Symptoms.**

1. In a table of 20 million ordered keys, an upsert of two rows moved 534 MB. At 66 million, it took a query node past its memory limit.
2. 20 keys read 4.7 MB with 2 lookups, and 44.8 MB with 20.
3. With 1 GiB a thread, a build of 130 million unordered keys wrote no lookup, and the next upsert moved 1,362 MB.

**Causes.**

1. One file with a wide key range, as every group of writes has, made each ordered file count as overlapping. The write then merged until no key scanned over 400 kB, which one ordinary file exceeds.
2. Each lookup that any key selected was searched for all keys, and the lookups one after another.
3. The build dropped the stage if a task exceeded half of a thread's memory.

**Fix.**

1. The costliest set of sources with disjoint ranges is never merged (`key_lookup_plan.rs`). A write merges at most 250,000 keys besides twice its own, and `auto_index` does larger merges. If such a merge fails, `auto_index` omits lookups for ten minutes, so that a damaged file does not stop its other work. [The design](../key-lookup.md#merges-at-2-billion-rows) has the options.
2. A lookup gets only the keys in its fragments' ranges, and up to 32 are read concurrently.
3. The stage always runs. A worker that cannot hold a task already divided it.

Ordered fragments then keep no lookup, so each key scans one. The leader hashed and sorted it for its cache of keys, which such a table exceeds; it now caches only the small fragments there. With 165 million rows, 64 clients and three shared cores of a busy machine, that raised one-row upserts from 132 to 162 a second to 178 to 410. A mix with upserts of 100 keys had 23 to 27 before, and 16, 44 and 50 after.

**Tests.** `table_that_exceeds_the_cache_gets_entries_only_for_small_fragments`, `upserts_of_distant_keys_rewrite_no_key_of_ordered_fragments`, `key_is_searched_only_in_the_lookups_whose_fragments_may_hold_it`, the model test `random_writes_find_exactly_the_rows_of_their_keys`, `merges_follow_the_writes_and_not_the_size_of_the_table` on the metadata of 2 billion rows, and `python/tests/writes/test_key_lookups.py`.

**Cost.** `auto_index` also writes lookups for unordered appends that no write searches, and its merges of segments wait for that task. Until it has covered a bulk load, every write by key scans the load's keys, where only the first did. A build fails with `too_large` if no worker can hold 8 bytes for each row of one data file.

## The remaining work of a write

The fleet's busy main thread did not reproduce: with 20,000 files, 12 shards, deletions in every file and four endpoints of 10 ms, the leader used a quarter of a core, all on its runtime's threads. That thread only accepts connections. The load script of that run also computed 110,000 vectors for each key, so it could not have sent much more than 10 mixed writes a second.

| Work | Change |
| --- | --- |
| A key of an ordered table read and scanned the key column of its file: 880 kB for 110,000 rows. | A search reads 1,024 rows around the key's interpolated offset. If they do not enclose it, it scans the rest. Dense keys could do without any read, but `has_sorted_keys` allows repeats. |
| A group planned over all files, and read up to 50 of them, for its merge. | A task does that beside the groups, and the next group uploads the result. A transaction of its own would be stale after every write. |
| Without `auto_index` or an index, a write merged any number of keys. | `auto_index` does it for every table, through an update of no index. A table that it would not otherwise change gets that version only after a write by key. |
| The leader planned large merges at every change of the head. | At most once a second. |
| Each test of a file's key range copied the keys. | It compares them in place. |
| `id = K AND updated_at <= 5` read the whole column or its index, and so committed alone and delayed the groups. | It reads the rows of its keys, together with those of its group. |

256 clients sent one-row upserts, a tenth of them to hot keys, and a sample of 2,000 keys was read back right in each run. The clients, the leader, a query node, a worker and four stores of 10 ms shared three cores of a busy machine. Runs alternated, and took 10 to 15 s.

| Table | Build | Writes a second | p99, s | The leader's CPU and reads for a write |
| --- | --- | --- | --- | --- |
| 1,200 files of 110,000 rows | Before | 372, 418, 369 | 1.1, 1.4, 1.5 | 3.0 to 3.6 ms; 334 to 381 kB |
| | After, development build | 693, 660, 661 | 0.8, 0.7, 0.7 | 0.7 ms; 70 kB |
| | After, release build, one run | 964 | 0.5 | 0.6 ms; 66 kB |
| | The same for 60 s, with a rebuild of 17 s | 670 | 0.9 | 0.8 ms; 53 kB |
| 20,000 files of 1,000 rows | Before | 305, 356, 361 | 1.1, 1.1, 1.0 | 0.7 to 0.9 ms; 43 kB |
| | After | 439, 481, 501 | 0.9, 0.7, 0.7 | 0.8 to 1.0 ms; 42 kB |

The first gain is in the search, which fell from 313 to 400 ms of a group to under 100. The second is not from these changes, but from the fix of H115 in the same build: the wait for the query node fell from about 300 to 170 ms, and is still a group's longest phase. The changes were not measured one by one. With 64 clients, of which one write in ten was such a delete, the slowest write beside a `replace` of 20 million rows took 2.5 s instead of 31.

**Tests.** `key_of_a_sorted_fragment_costs_few_blocks_of_its_key_column`, `deletes_find_exactly_the_rows_of_their_keys_in_sorted_fragments`, `group_commits_only_a_key_lookup_that_was_merged_before_it`, `test_write_does_no_large_merge_without_auto_index_or_an_index`, `filter_that_lists_keys_reads_only_their_rows`, `concurrent_filters_delete_only_the_matching_rows_of_their_own_keys`.

**Cost.** A key whose file has uneven gaps takes a second round of reads. Until a merge has been committed, a write scans the keys that it would have merged.

**Still open.** Unordered keys cost two reads for every 2^26 rows (`known_issue_unordered_key_has_few_lookups_at_any_size`), which at 2 billion rows is 2 MB a key by arithmetic. Lookups that are partitioned by hash would fix it, but a file of the manifest belongs to a fragment, and each fragment would have to list all 30. That needs a new format. A write that commits alone still merges up to 250,000 keys, and sorted text keys scan one file.

**On a fleet,** [2.2 billion rows with ordered keys](../fleet-400-workers.md#22-billion-short-rows) then took 661 upserts a second, with a p99 of 0.78 s. That was not repeated during a rebuild.
