# L3: A drop reached another cluster

Found by an independent test by a model.

**Symptom.** A query node sent a drop to another cluster's coordinator, which had the former leader's address.

**Cause.** The node trusted the URL in the lease, and a URL outlives its process.

**Fix.** That of [L2](l2-address-is-not-a-cluster.md): each request names the process that it is for, and any other answers 421 without acting.

**Test.** `drop_does_not_reach_another_cluster_at_the_former_leader_address`.

**Cost.** That of L2.
