# L2: a node used another cluster's node

Found by independent tests by a model.

**How it showed.** A cluster on a copy of a running cluster's prefix sent its writes to the original's leader, which committed paths that existed only in the copy (L2). A query node sent a drop to another cluster's coordinator at the former leader's address (L3). After a copy the two query tiers merged, and a coordinator forwarded queries to whichever node had a dead node's address (A1).

**Cause.** Nodes trusted every URL in their store. A copy holds the original's URLs, and a URL outlives its process.

**Fix.** `transport/identity.rs`, below all requests between nodes: workers, writers, standbys, peers and forwarded queries. Before its first request to a process, a node writes an object with a random name, and the process must read it from its own store. Each request then names that process's instance id. Any other process answers 421 without acting, and the sender verifies the newcomer.

Rejected on paper:

- A stored cluster id is copied with the prefix. The store's URL differs between the nodes of one cluster, and can be equal for two clusters.
- Waiting for a renewal of the lease delays every start by a quarter of the lease timeout, and does nothing for query nodes. A copy that is still running also looks like a renewal.
- A challenge that the recipient writes and the sender reads would pass on a store that is continuously replicated from the original's.

The tier's records moved to `query-tier/v3/`. Nodes of two protocols cannot reach each other, so in one directory they would delete each other's records and compete for the assignment.

**Tests.** In `tests/integration/api/other_clusters.rs`: `copy_of_a_running_cluster_is_independent_of_it`, `backup_is_restored_beside_the_running_original`, `drop_does_not_reach_another_cluster_at_the_former_leader_address`, `query_is_not_forwarded_to_another_cluster_at_the_address_of_a_dead_node`. All failed without the fix.

The documented upgrade was run from the 0.3.0 binary, with two query nodes, under queries and appends. None of 864 `strong` queries failed or missed a row, and one append failed while the coordinator was replaced.

**Cost.** The protocol is now `v3`, so 0.3.0 and 0.4.0 cannot be mixed in a rolling restart. The first request from one process to another takes two more round trips, a PUT and a GET, and a DELETE follows. A change of leader costs that for every worker; it was not measured on a fleet. A node that cannot reach the store cannot start to use a process that is new to it. Later requests carry one more header. A cluster on a copy of a held lease waits one lease timeout for its first leader.
