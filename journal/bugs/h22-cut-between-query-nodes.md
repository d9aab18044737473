# H22: a cut between two query nodes delayed every write by 30 s

Found by an independent test by a model.

**Symptom.** Every write through one of the two nodes took 30 s, for as long as the cut lasted.

**Cause.** The node that writes the assignment gives all shards to itself and keeps its lease. The other sees no live owner, and waited for an assignment that never came.

**Fix.** A commit ignores the owners that have not answered its process for a lease timeout.

**Test.** `test_append_waits_at_most_a_lease_timeout_while_two_query_nodes_are_partitioned`.

**Cost.** Writes in the first lease timeout of the cut wait for its end. Later ones through that node commit before the other has loaded them.
