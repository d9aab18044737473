# H46: Filtered `dot` queries of long vectors failed during a store outage

Found by an independent test by a model, as a regression of [the fix of A26](a26-small-inner-products.md). Partly fixed.

**Symptom.** With vectors of norm 20, a filter that leaves 20 rows and the store paused, 20 of 40 `bounded` queries failed. Release 0.3.0 answered all.

**Cause.** The ranking reads the original vector of a hit that is nearly orthogonal to the query, because the code's error is large beside that product. A build never tested the precision under `dot`, so no node loaded the vectors.

**Fix.** A build marks a `dot` index if the errors of its held-out rows' products would be too large for a product near zero, or small enough to tie. Nodes then load the vectors, as in [H31](h31-exact-ranking-in-an-outage.md). No answer changes.

**Second fix.** That missed queries [several times as long](a26-small-inner-products.md) as the rows, and indexes of earlier releases. Nodes now load the vectors of [every index](h31-exact-ranking-in-an-outage.md).

**Left.** A node without room still needs the store. Undoing the read would bring back the wrong distances of A26.

**Tests.** `commit_waits_for_the_vectors_of_a_dot_index_only_if_they_are_long`, `test_filtered_dot_query_is_answered_during_a_store_outage`. `test_filtered_dot_query_is_answered_from_a_small_cache_during_a_store_outage` is expected to fail for long rows.

**Cost.** For a marked table, 4 bytes a dimension and row of spare cache, which a restart and a commit also wait for. Under `dot`, each shard's last task reads the held-out rows. Not timed.
