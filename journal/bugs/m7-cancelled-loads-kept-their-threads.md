# M7: cancelled loads kept their threads

Found by an independent test by a model.

**Symptom.** A node without the store reached 1,400 threads and twice its `--memory-limit`, while another node took 20 appends a second.

**Cause.** Each commit withdraws loads, which frees their slots at once. Their threads stayed in a read of the store that ignored the cancellation for 30 s or more.

**Fix.** The read of a load ends within 100 ms of its cancellation. That of a query still continues, so that on a slow store a query that timed out fills the cache for its repeat.

**Test.** `test_node_without_the_store_stays_within_its_limit_under_appends`.

**Cost.** None.
