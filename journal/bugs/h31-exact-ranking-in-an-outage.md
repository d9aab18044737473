# H31: Exact ranking made a loaded node fail queries during a store outage

Found by a further independent test by a model, as a regression of [the fix for near-duplicates](a4-near-duplicates.md). Partly fixed.

**Symptom.** With the store paused, 83 of 100 `bounded` queries of a table with duplicates timed out. Release 0.3.0 answered all. Both releases failed nearly all queries of an index whose calibration ranks every hit exactly, such as one of 0/1 vectors.

**Cause.** The ranking reads the original vectors of rows that the codes do not order, and no node loaded those.

**Fix.** A build applies the ranking's tests to its held-out rows, and marks its segments if over 1% of those need the original vectors. For a marked segment, one that always ranks exactly, and an index too small to measure, a node loads the vector column only with room, after what searches need and [after the other columns](h45-vectors-displace-a-column.md). No answer changes.

**Tried and undone.** The node ranked by the codes once a read of one byte took over 1 s (8abf013). That [gave wrong answers](a25-fallback-on-a-slow-store.md). No fallback can be right: a copy and a near-duplicate have the same code, and different distances.

**Left.** The store is still needed for duplicates that are rare, or were appended since the last build, or are in an index of an earlier release, and on a node without room. An independent test by a model also saw 3 of 1,500 queries fail on 40,000 independent vectors of 512 dimensions, probably for chance near-ties. Loading every vector column would take four times the room of the codes on all tables.

**Tests.** `loaded_node_ranks_duplicates_without_the_store`, `node_loads_no_vectors_that_the_codes_rank`, `test_near_duplicates_are_found_during_a_store_outage`. `test_appended_copies_are_found_during_a_store_outage` is expected to fail, and so is `test_indexed_copies_are_found_during_a_store_outage` for rare copies and for a small cache. So is `test_independent_vectors_are_searched_during_a_store_outage`: the same 2 of its 2,000 queries fail in each run, and each has four rows within 0.2% of one another at its tenth hit.

**Cost.** For a marked table, 4 bytes a dimension and row of spare cache, which a restart and a commit also wait for. WordNet and eight mixtures had at most 2 such rows of 512, and are not marked. The segment's metadata has a new optional field.

**With the vector index of format 3,** all four cases still fail, the last for 1 of 2,000 queries.
