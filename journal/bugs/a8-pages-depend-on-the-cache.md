# A8: Vector pages repeated and skipped rows once a version left the cache

Found by an independent test by a model.

**Symptom.** 11 of 400 paged queries, on one node, across two rebuilds.

**Cause.** The batches of a search, its prefilter, its row positions and the estimate of its filter all depended on what was loaded, and they decide which rows pass a bound.

**Fix.** A query with `candidate_count` always uses the batches of a cold node and no prefilter, counts its filter's live matches exactly, and creates missing row positions.

**Left.** Queries without it keep the faster schedule, so loaded and cold nodes may still differ in them.

**Test.** `result_with_candidate_count_does_not_depend_on_the_cache`.

**Cost.** Only for queries with `candidate_count`: a filter on an unindexed column scans it, and a cold node with a rare filter reads all addresses of the shard. Not timed.
