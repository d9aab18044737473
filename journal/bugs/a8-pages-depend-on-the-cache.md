# A8: Vector pages repeated and skipped rows once a version left the cache

Found by an independent test by a model.

**Symptom.** 11 of 400 paged queries, on one node, across two rebuilds.

**Cause.** The batches of a search, its prefilter, its row positions and the estimate of its filter all depended on what was loaded, and they decide which rows pass a bound.

**Fix.** A query with `candidate_count` always uses the batches of a cold node and no prefilter, counts its filter's live matches exactly, and creates missing row positions.

**Queries without it.** Those without a filter now use the same batches too.

**Left.** With a filter and no `candidate_count`, loaded and cold nodes may still differ. Both reach the target recall, and the API promises equal pages only with `candidate_count`. Making that the default was measured: a search with an indexed filter took 1.1 to 3 times as long. It would also scan every unindexed column of a filter and all addresses of a cold shard, so queries that work today would time out.

**Tests.** `result_with_candidate_count_does_not_depend_on_the_cache`, `test_loaded_and_cold_nodes_return_the_same_hits`. `test_loaded_and_cold_nodes_return_the_same_filtered_hits` is expected to fail.

**Cost.** With `candidate_count`, a filter on an unindexed column scans it, and a cold node with a rare filter reads all addresses of the shard. Without a filter, from `measure_index` on a loaded machine, where a second run gave ratios of 1.8 to 2.5:

| Data | Recall@10 before, after | kB read | 8-bit codes read | CPU µs |
| --- | --- | --- | --- | --- |
| WordNet, MiniLM, questions | 0.9640, 0.9653 | 1,790, 1,847 | 51, 52 | 226, 283 |
| Held-out rows | 0.9711, 0.9717 | 739, 779 | 17, 18 | 85, 120 |
| 1M x 64, a mixture | 0.9698, 0.9716 | 1,580, 1,619 | 132, 711 | 159, 212 |
