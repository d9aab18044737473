# H22: a cut between two query nodes delays every write by 30 s

Found by an independent test by a model. It is open.

**Symptom.** Every write through one of the two nodes took 30 s, for as long as the cut lasted.

**Cause,** from the code. The node that writes the assignment gives all shards to itself and keeps its lease. The other sees no live owner, and its publisher waits for an assignment that never comes (`readiness.rs`, `publisher.rs`).

**Test,** expected to fail. `test_append_waits_at_most_a_lease_timeout_while_two_query_nodes_are_partitioned`.
