# H31: Exact ranking made a loaded node fail queries during a store outage

Found by a further independent test by a model, as a regression of [the fix for near-duplicates](a4-near-duplicates.md). Partly fixed.

**Symptom.** With the store paused, 83 of 100 `bounded` queries of a table with duplicates timed out. Release 0.3.0 answered all. Both releases failed nearly all queries of an index whose calibration ranks every hit exactly, such as one of 0/1 vectors.

**Cause.** The ranking reads the original vectors of rows that the codes do not order, and no node loaded those.

**Fix.** A build applies the ranking's tests to its held-out rows, and marks its segments if over 1% of those need the original vectors. For a marked segment, one that always ranks exactly, and an index too small to measure, a node loads the vector column only with room, after what searches need and [after the other columns](h45-vectors-displace-a-column.md). No answer changes.

**Tried and undone.** The node ranked by the codes once a read of one byte took over 1 s (8abf013). That [gave wrong answers](a25-fallback-on-a-slow-store.md). No fallback can be right: a copy and a near-duplicate have the same code, and different distances.

**Second fix.** Each query decides whether it needs original vectors, so a build's prediction missed rare and appended copies, and chance ties. A node now loads every indexed vector column. The mark only decides whether a commit waits. An unmarked column is a *deferred* resource:

- Only the latest version demands it, so it loads after the commit, behind all other loads.
- A shard's deferred resources are placed last, and only if all of them fit. A part would complete few queries, and take the room in which other reads are cached.
- They never count as `missing`. Otherwise the alert would always fire for a large table, and a rebuild would hold back its commit.
- A shard that a node takes over is served without them. A starting node is ready only with them, so that a rolling restart keeps them loaded.

**Left.** A node without room has no right answer without the store. Neither has one that is still loading after a commit.

**Tests.** `loaded_node_ranks_duplicates_without_the_store`, `node_defers_the_vectors_that_the_codes_usually_rank`, `deferred_resources_are_placed_after_their_commit_and_only_all_together`, and those of `test_vector_outage.py` for near-duplicates, for appended and for rare copies, and for independent vectors. `test_indexed_copies_are_found_during_a_store_outage` is expected to fail for a small cache.

**Cost.** Where they fit, the vectors take 4 bytes a dimension and row of spare cache. A restart then reads about 3.5 times as much at 64 dimensions, and 4.3 times at 768, by the sizes in the manual; it was not timed.
