# H11: no failover from a node that the store denies

Found by an independent test by a model.

**Symptom.** With 403 from the store for one of three nodes, a third of the queries through a coordinator failed.

**Cause.** That is an `internal` error, and only retryable errors moved a request to another node.

**Fix.** `internal` errors move a query, or the task of a shard, too.

**Test.** `test_coordinator_fails_over_from_a_node_that_the_store_denies`.

**Cost.** A request that fails in this way on every node runs on each before it fails.
