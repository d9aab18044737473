# H56: a restarted query node is ready before it has loaded a new table

Found by `test_filtered_dot_query_is_answered_during_a_store_outage`, which failed in 8 of 204 runs on overloaded cores. It is open.

**How it shows.** The node logged that it was ready about 15 ms after its restart, and still had bytes to load when the store was paused.

**Cause.** A node adopts the stored assignment of shards, which names its URL, before it has listed the tables. If that assignment lacks a table, the node has nothing to wait for. It lacks one that was first indexed while no node ran. An independent test by a model showed that it also lacks one whose first index is committed about 1 s after the node starts, as in the test: a ready node had loaded nothing 6 s later in 12 of 12 runs, and in none if the build came 5 s later. The leader, which lists the query nodes every 2 s, probably does not know the node yet.

No fix was built. The node could wait until a live node has written the assignment, but must still become ready if it cannot write.

**Test.** `test_restarted_node_is_not_ready_before_its_columns_have_loaded` is expected to fail for a table that the assignment lacks. The tests of store outages now wait, before the restart, until the stored assignment has their table. What they require after the restart is unchanged, but they now query the table first, so none restarts a node on a table that was never queried.
