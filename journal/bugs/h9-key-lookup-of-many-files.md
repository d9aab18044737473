# H9: an upsert after thousands of small appends took minutes

Found by an independent test by a model.

**Symptom.** After 6,000 appends of random keys, on a store with a latency of 20 ms, a one-row upsert outlasted the client's timeout.

**Cause.** The merge of the key lookup scanned one fragment at a time on each thread, and writes may have one thread.

**Fix.** A thread scans up to 100,000 rows of fragments together, whose reads then overlap.

**Test.** `test_upsert_after_many_small_appends_commits_on_a_slow_store`.

**Cost.** None known.
