# A4: Exact ranking made a loaded node fail queries during a store outage

Found by a further independent test by a model, as a regression of [the fix for near-duplicates](a4-near-duplicates.md).

**Symptom.** With the store paused, 83 of 100 `bounded` queries of a table with duplicates timed out. Release 0.3.0 answered all.

**Cause.** The ranking reads the original vectors of rows that the codes do not order. A node does not load those, and had no fallback.

**Fix.** Reads for rows that have an estimate are optional. If one takes over 250 ms, the node probes its file with a read of one byte. If that takes over 1 s, the table's optional reads fail at once until a background probe succeeds, and the estimates rank the rows. A plain timeout was rejected, because it would also end a large read of a working store. A query with `candidate_count` never falls back.

**Left.** Rows out of the range of the codes and an overflow of the pool still need the store; 0.3.0 answered those from its cache, but wrongly. The fallback runs in a job that may read the store, so it waits if other queries that need the store hold all such slots.

**Test.** `test_near_duplicates_are_ranked_by_their_codes_only_during_a_store_outage`.

**Cost.** The first such queries of an outage wait about 1.25 s, and near-duplicates may be misordered during it. No format or protocol change.
