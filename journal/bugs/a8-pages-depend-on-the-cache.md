# A8: Vector pages repeated and skipped rows once a version left the cache

Found by an independent test by a model.

**Symptom.** 11 of 400 paged queries, on one node, across two rebuilds.

**Cause.** The batches of a search, its prefilter, its row positions and the estimate of its filter all depended on what was loaded, and they decide which rows pass a bound.

**Fix.** A query with `candidate_count` always uses the batches of a cold node and no prefilter, estimates its filter without the cache, and creates missing row positions.

**Queries without it.** Those without a filter now use the same batches too.

**With a filter,** so do those of shards of up to 8 million rows. The first attempt counted the filter's matches before each search, as queries with `candidate_count` then did. On 4 million rows, an indexed filter that keeps half took 56 ms instead of 0.55. The estimate now uses only scalar indexes and the fragments' key ranges. If those leave most rows undecided, the matches are counted once the search has tested a number of rows that follows from the version and the filter.

**Left.** With a filter and no `candidate_count`, loaded and cold nodes may still differ for a larger shard. Both reach the target recall, and the API promises equal pages only with `candidate_count`. A loaded node scores the rows of a rare filter by their codes, because it holds no original vectors and must answer during an outage. No stored file maps a row to its code, so a cold node matches that only by reading all addresses of the shard, one file after another. For 40 of 4 million rows that took 177 ms of CPU instead of 9. Extrapolated to a shard of 16 GiB, it takes at least 256 reads in sequence, and 4 bytes a row outside the query's budget, so queries that work today could time out. A fix needs that map in the stored index.

**Tests.** `result_with_candidate_count_does_not_depend_on_the_cache`, `test_loaded_and_cold_nodes_return_the_same_hits`. With a filter, each failed without the fix: `test_loaded_and_cold_nodes_return_the_same_filtered_hits`, `result_without_candidate_count_does_not_depend_on_the_cache`, `estimate_of_a_filter_does_not_depend_on_the_cache`. `filtered_result_of_a_large_shard_does_not_depend_on_the_cache` is expected to fail.

**Cost.** With a rare filter, a node without the row positions reads all addresses of the shard, for each query if its cache has no room for them. The filter codes of a small shard's vector index are still loaded, but not used. Without a filter, from `measure_index` on a loaded machine, where a second run gave ratios of 1.8 to 2.5:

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
