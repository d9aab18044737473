# H11: a partitioned coordinator unregistered healthy query nodes

Found by an independent test by a model.

**Symptom.** A coordinator that had just started answered "no query node is running" for up to 30 s.

**Cause.** Any process deleted the record of a node that had not answered it for a lease timeout.

**Fix and cost.** Only an expired record is deleted; see [A10](a10-dropped-table-served-after-reuse.md#nodes-that-the-creator-missed).

**Test.** `test_new_coordinator_finds_a_node_that_a_partitioned_one_cannot_reach`.
