# A25: A slow store made vector queries return wrong rows

Found by a further independent test by a model. No release has it.

**Symptom.** Near 6,000 appended rows far from the indexed ones, recall fell from 1.00 to 0.35 with 1.5 s of store latency or one pause of 2 s, also for `strong` queries.

**Cause.** The attempted fix of [H31](h31-exact-ranking-in-an-outage.md) took 1 s without an answer for an outage, and then ranked by the codes, whatever their error.

**Fix.** The fallback is removed.

**Test.** `test_slow_store_does_not_lower_the_recall_near_distant_rows`.

**Cost.** H31 is open.
