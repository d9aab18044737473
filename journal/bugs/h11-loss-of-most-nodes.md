# H11: no shard moved for 17 s after the loss of most nodes

Found by an independent test by a model.

**Symptom.** After two of three nodes were stopped or killed, shards had no owner and writes waited for 17 s.

**Cause.** A node that reaches under half of the others takes itself for the one that is cut off, and does not write the assignment for two lease timeouts.

**Fix.** Nodes that are leaving do not count. Nor, for one lease timeout, do those whose address refuses connections; after that, a majority behind a firewall gets the lease as before. Machines that vanish silently look exactly like a partition, so their shards still move after two lease timeouts, and queries read the store until then. Writes [wait one](h22-cut-between-query-nodes.md).

**Test.** `test_append_waits_at_most_a_lease_timeout_after_the_loss_of_most_nodes`.

**Cost.** A node behind a firewall that refuses connections can cause needless loading for a lease timeout.
