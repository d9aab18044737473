# A1: Queries were answered from another cluster

Found by an independent test by a model.

**Symptom.** After a prefix was copied, the two clusters' query tiers merged. A coordinator also forwarded queries to whichever node had a dead node's address.

**Cause.** Nodes trusted every URL in the tier's records, which a copy holds too.

**Fix.** That of [L2](l2-address-is-not-a-cluster.md): a peer first shows that it reads the same store, and each request names the process that it is for.

**Tests.** `copy_of_a_running_cluster_is_independent_of_it`, `query_is_not_forwarded_to_another_cluster_at_the_address_of_a_dead_node`.

**Cost.** That of L2.
