# H46: Filtered `dot` queries of long vectors failed during a store outage

Found by an independent test by a model, as a regression of [the fix of A26](a26-small-inner-products.md). Partly fixed.

**Symptom.** With vectors of norm 20, a filter that leaves 20 rows and the store paused, 20 of 40 `bounded` queries failed. Release 0.3.0 answered all.

**Cause.** The ranking reads the original vector of a hit that is nearly orthogonal to the query, because the code's error is large beside that product. A build never tested the precision under `dot`, so no node loaded the vectors.

**Fix.** A build marks a `dot` index if the errors of its held-out rows' products would be too large for a product near zero, or small enough to tie. Nodes then load the vectors, as in [H31](h31-exact-ranking-in-an-outage.md). No answer changes.

**Left.** The store is still needed for queries [several times as long](a26-small-inner-products.md) as the rows, for an index that was built before this fix, and on a node without room. Undoing the read would bring back the wrong distances of A26. Loading the vectors of every `dot` index would also burden unit vectors, which do not need them.

The final fix of A26 widened this for existing indexes. In an independent test by a model, an index of 0.3.0 with rows and queries of norm 3 failed 13 of 20 queries with a filter of 19 rows; it failed none before. A rebuild repairs it. Deciding from the model, at load time, whether to load the vectors was not tried.

**Tests.** `node_loads_the_vectors_of_a_dot_index_only_if_they_are_long`, `test_filtered_dot_query_is_answered_during_a_store_outage`. The latter is expected to fail for short rows and long queries. So is `test_filtered_dot_query_is_answered_from_a_small_cache_during_a_store_outage` for long rows, and `dot_index_of_an_earlier_release_answers_filtered_queries_without_the_store`.

**Cost.** For a marked table, 4 bytes a dimension and row of spare cache, which a restart and a commit also wait for. Under `dot`, each shard's last task reads the held-out rows. Not timed.

**With the vector index of format 3,** the cases of long queries and of a small cache still fail.
