# A8: Vector pages repeated and skipped rows once a version left the cache

Found by an independent test by a model.

**Symptom.** 11 of 400 paged queries, on one node, across two rebuilds.

**Cause.** The batches of a search, its prefilter, its row positions and the estimate of its filter all depended on what was loaded, and they decide which rows pass a bound.

**Fix.** A query with `candidate_count` always uses the batches of a cold node and no prefilter, estimates its filter without the cache, and scores listed rows by their codes even without row positions.

**Queries without it.** Those without a filter now use the same batches too.

**With a filter,** they do too. The first attempt counted the filter's matches before each search, as queries with `candidate_count` then did. On 4 million rows, an indexed filter that keeps half took 56 ms instead of 0.55. The estimate now uses only scalar indexes and the fragments' key ranges. If those leave most rows undecided, the matches are counted once the search has tested a number of rows that follows from the version and the filter.

**Large shards.** At first, shards of over 8 million rows kept the earlier plan. A loaded node scores the rows of a rare filter by their codes, and no stored file maps a row to its code. A cold node built that map from two passes over the files, one file after another, in 4 bytes a row outside the query's budget. `scan_for_rows` now makes one pass, reads 12 MiB of many files at once, keeps only the listed rows, and stops once it has all. So there is no bound. Each scattered code also holds a block of 64 KiB, so a read of index ranges is split into round trips of 24 MiB of blocks, which changes no result.

**Regression.** An independent test by a model found that the scan had also replaced the cached positions of smaller shards. Warm queries of an earlier version of 3 million rows took 41 ms instead of 2.4. A search of up to 8 million rows creates and caches them again, with the same results, and those queries take 4.0 ms in a debug build. The test is `cold_node_caches_the_row_positions_for_a_rare_filter`.

In a larger shard, concurrent queries still share no scan. With 9 million rows, a cache of 32 MiB and a store latency of 50 ms, 32 to 42 of 96 concurrent queries for one key timed out at 30 s; 0.3.0 answered all within 9 s. The positions would not fit that cache. This cost was kept, because the earlier plan gave different hits on different nodes. Sharing a scan was not tried.

**Tests.** `result_with_candidate_count_does_not_depend_on_the_cache`, `test_loaded_and_cold_nodes_return_the_same_hits`. With a filter, each failed without the fix: `test_loaded_and_cold_nodes_return_the_same_filtered_hits`, `result_without_candidate_count_does_not_depend_on_the_cache`, `estimate_of_a_filter_does_not_depend_on_the_cache`. `filtered_result_of_a_large_shard_does_not_depend_on_the_cache` failed with the bound. `scattered_ranges_take_more_round_trips_than_adjacent_ones` tests the split.

**Cost.** With a rare filter, a node without the row positions reads all addresses of a shard of over 8 million rows, for each pass of each query, from its cache or the store. Extrapolated to a cold shard of 16 GiB, that is about 40 round trips at 768 dimensions and 115 at 64, even for a filter of one row. The filter codes of a vector index are still loaded, but not used. Without a filter, from `measure_index` on a loaded machine, where a second run gave ratios of 1.8 to 2.5:

| Data | Recall@10 before, after | kB read | 8-bit codes read | CPU µs |
| --- | --- | --- | --- | --- |
| WordNet, MiniLM, questions | 0.9640, 0.9653 | 1,790, 1,847 | 51, 52 | 226, 283 |
| Held-out rows | 0.9711, 0.9717 | 739, 779 | 17, 18 | 85, 120 |
| 1M x 64, a mixture | 0.9698, 0.9716 | 1,580, 1,619 | 132, 711 | 159, 212 |

With a filter, the cost is that of the lost prefilter. These are means of 60 queries on a loaded node with one shard, each run with both plans alternately, on the table of `benches/filters.rs`. It was one run of a development build on a busy machine.

| Filter, and the rows that it keeps | 4M x 64: CPU µs before, after | Recall@10 | 500,000 x 384, `manifold`: CPU µs | Recall@10 |
| --- | --- | --- | --- | --- |
| Indexed, 50% | 725, 863 | 0.977, 0.977 | 1,238, 1,465 | 0.982, 0.982 |
| Indexed, 1% | 1,208, 2,625 | 0.987, 0.987 | 1,757, 5,131 | 0.990, 0.993 |
| Indexed, 0.001% | 100, 99 | 0.995, 0.995 | 136, 132 | 1.000, 1.000 |
| Indexed, one region of 3% | 2,121, 5,697 | 0.997, 0.997 | 2,331, 5,681 | 0.990, 0.992 |
| One category, and a key range of 20% | 1,389, 9,035 | 0.988, 0.988 | 938, 1,952 | 0.997, 0.997 |
| Unindexed, 50% | 1,122, 1,551 | 0.973, 0.973 | 1,742, 2,152 | 0.972, 0.975 |
| Unindexed, 1% | 2,432, 7,275 | 0.992, 0.992 | 2,716, 9,279 | 0.992, 0.990 |
| Unindexed, 0.01% | 4,498, 38,652 | 0.998, 0.998 | 2,068, 3,351 | 0.998, 0.997 |

These are of separate processes, one shard of 12 million rows of 8 dimensions, and one run on a busy machine, before reads were split into round trips. The loaded node's times are medians of 20 searches with each plan, and it answered all with the store paused. The cold node had a cache of 32 MiB and a store latency of 100 ms. Its response differed from the loaded node's for 3 of the 8 filters before, and for none after.

| Filter, and the rows that it keeps | Loaded, ms before, after | Cold, s | Cold, MiB read |
| --- | --- | --- | --- |
| Indexed, 10% | 0.52, 0.65 | 3.0, 3.0 | 23, 23 |
| Indexed, 1% | 1.1, 2.0 | 6.6, 6.7 | 297, 297 |
| Indexed, 0.03% | 5.4, 3.4 | 17.2, 4.6 | 2,446, 716 |
| Indexed, 0.001% | 0.29, 0.36 | 6.1, 3.8 | 153, 146 |
| One key | 0.16, 0.16 | 1.2, 1.9 | 3, 82 |
| Indexed, 1%, and a key range of 20% | 2.7, 9.6 | 8.0, 7.7 | 531, 531 |
| Unindexed, 1% | 1.6, 4.9 | 5.1, 5.5 | 331, 395 |
| Unindexed, 0.001% | 43, 72 | 3.0, 6.8 | 107, 333 |

With the split, the indexed 1% took 4.9 s on the cold node, the 0.03% 5.5 s, one key 2.1 s, and the unindexed 0.001% 8.3 s. The node's peak memory fell from 566 MiB, or 504 with the earlier plan, to 236.
