# H56: a restarted query node is ready before it has loaded a new table

Found by `test_filtered_dot_query_is_answered_during_a_store_outage`, which failed in 8 of 204 runs on overloaded cores.

**How it shows.** The node logged that it was ready about 15 ms after its restart, and still had bytes to load when the store was paused.

**Causes.**

1. A node adopted the stored assignment of shards, which names its URL, before it had listed the tables. If that assignment lacked a table, such as one that was first indexed while no node ran, the node had nothing to wait for.
2. A leader without query nodes lists them every 2 s, so it announced a first index to nobody if the node had just started. An independent test by a model found that such a node had loaded nothing 6 s later in 12 of 12 runs.

**Fix.**

1. A starting node lists the tables, and is not ready until the assignment has each one with an index. A ready peer with the same assignment ends this check, so rolling restarts are unchanged. So do a failed listing and a timeout of 25 s, for an unreadable table or an unwritable assignment.
2. Before it commits a build or a restore, a process that knows no available node lists the nodes again.

Waiting for a newly written assignment was rejected: a node that returns without most of its peers may not write for two lease timeouts.

**Tests.** `test_restarted_node_is_not_ready_before_its_columns_have_loaded`, and in the tier's simulation `first_index_is_loaded_by_a_node_that_has_just_started`, `restarted_nodes_are_ready_only_with_a_table_that_was_indexed_while_they_were_down` and `restarted_node_becomes_ready_although_it_cannot_write_the_assignment`. The tests of store outages no longer query the table or wait for the assignment before the restart. Without that wait, with 24 concurrent runs on 8 cores, the test that found the bug failed in 1, 1 and 9 of 204 runs before the fix, and in none of 612 after it.

**Regression.** The first fix made every starting node follow every table, as the assignment's writer already did. A table that takes over 1 s to resolve is then polled four times a second for a minute. An independent test by a model restarted 2 nodes with 1,000 empty tables and 500 ms of store latency. Now the check and the writer read each table once, 256 at a time, and follow only those that have an index, or whose read fails or exceeds 5 s. The test is `test_starting_node_polls_no_unindexed_table_on_a_slow_store`. One run each:

| Code | Time to readiness | Peak descriptors | `strong` queries after 55 s |
|---|---|---|---|
| Without the check | 6 s | 5,482 and 32 | 200 |
| First fix | 30 to 34 s | over 8,300 each | 503 |
| Now | 18 s | 573 and 308 | 200 |

**Cost.** A node that starts without a ready peer reads the head of every table twice and its manifest once before it is ready. A table whose reads keep failing delays such a node by up to 25 s, now also if it has no index. If the assignment lacks that table, a new writer of the assignment waits 30 s instead of 25 s. A build's commit without query nodes takes one more listing.

**Open.** The same test by a model found two faults with which the node is still ready without the new table:

- The timeout of 25 s also runs during a store outage. Counting only the time in which `is_store_healthy` holds was rejected: a failed write of the assignment resets it, so a node that cannot write it would never be ready.
- Status 403 or 500 for another table's head fails the whole listing, so the table loads only at its first query. Continuing the listing past such a head was not tried. `test_restarted_node_loads_a_new_index_although_another_head_is_denied` is expected to fail.
