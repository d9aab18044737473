# H31: Exact ranking makes a loaded node fail queries during a store outage

Found by a further independent test by a model, as a regression of [the fix for near-duplicates](a4-near-duplicates.md). Open.

**Symptom.** With the store paused, 83 of 100 `bounded` queries of a table with duplicates timed out. Release 0.3.0 answered all.

**Cause.** The ranking reads the original vectors of rows that the codes do not order, and a node does not load those.

**Tried and undone.** The node ranked by the codes once a read of one byte took over 1 s (8abf013). That [gave wrong answers](a25-fallback-on-a-slow-store.md), which is worse than a timeout. A safe fallback must be limited to `bounded` queries whose estimates have a small error.

**Test.** `test_near_duplicates_are_found_during_a_store_outage`, expected to fail.
