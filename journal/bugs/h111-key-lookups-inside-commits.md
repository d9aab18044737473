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

**Still open.** In a table without `auto_index` or without an index, a write does a large merge of unordered keys itself (`test_write_does_no_large_merge_without_auto_index_or_an_index`). Unordered keys cost two reads for every 2^26 rows. A key of an ordered table reads the key column of one data file, which was 0.3 MB in that run.
