# H69: A shutdown on a slow store left the node's record

Found by an independent test by a model. It was a regression of the fix of [A56](a56-delayed-deletion-of-a-node-record.md).

**Symptom.** With a store latency of 2.1 s, a dropped name could be reused only after 302 s instead of 1.3 s.

**Cause.** The listing before the deletion used up the 2 s that a leaving node has for it.

**Fix.** The node deletes its current record first.

**Test.** `test_node_deletes_its_record_at_shutdown_although_listings_are_slow`.

**Cost.** None.
