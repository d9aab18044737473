# H107: one missing file of an idle table ejected its owners

Found by an independent test by a model.

**Symptom.** Each owner failed `/readyz` for up to 3 s in every 30 s.

**Cause.** A failed load kept the start time of its first attempt, so its retry 30 s later was at once a stalled load.

**Fix.** A failure that the store has answered clears that time.

**Tests.** `unreadable_index_file_of_an_idle_table_ejects_no_node` (tier) checks the readiness of three nodes under queries every 20 ms for 80 s, and fails without the fix. `test_missing_index_file_of_an_idle_table_ejects_no_node` checks only that a real node reports no stalled load, since a loaded machine can eject it for other causes.

## An oversized table kept a busy one from being loaded

Found by an independent test by a model.

**Symptom.** After one query of a table of 500 MiB on two nodes of 48 MiB, 100 queries of a table of 17 MiB read 2.6 to 4 GiB from the store, and all failed in an outage.

**Cause.** Both tables had owners; the first guess, the order of the assignment, was wrong. On each node, the files of the shards that it did not yet serve competed by their kind, and the earlier table took all of the memory. The assignment also took a second replica from a queried table to make room for a shard that no room would fit.

**Fix.** If a node's shards do not all fit, the served ones come first, and then the smallest tables that fit whole. The others get what is left. A shard that exceeds its node takes no replica from a queried table. The same 100 queries then read nothing, and none failed in the outage (one run).

**Tests.** `oversized_table_does_not_keep_a_later_one_from_being_loaded` and `oversized_table_takes_no_replica_from_a_queried_one` (tier).

**Left.** A table that is first queried after an oversized one gets one owner, not two. An oversized table keeps a shard that a node has loaded whole.

## An isolated node took the assignment

Found by an independent test by a model.

**Symptom.** After two starts of a node that reached only the store, the healthy nodes unloaded two of three queried tables for good.

**Cause.** Each process skips the wait for the lease once. The isolated writer saw no queries, and gave no owner to what it could not hold. The others adopted that.

**Fix.** A node does not adopt an assignment that omits it and whose writer it cannot reach. It takes the lease back if it reaches more nodes than that assignment lists, and continues from its own. The script then kept all three tables loaded (one run).

**Test.** `isolated_node_does_not_make_the_others_unload_a_queried_table` (tier). Its first version cut each new node off only after it had joined the full tier. No query failed there, but about 1,000 tasks of 6,760 queries read the store. That other case was not examined.

## An outage of one endpoint unloaded shards during a scale-out

Found by an independent test by a model.

**Symptom.** One of two endpoints was down while six nodes joined two. After about a minute, the old owners had unloaded shards that no other node had.

**Cause.** The store counted as healthy, since it served the assignment. So the new owners' loads ended as failed, and their status was the same as for a lack of room, for which an old owner must not wait.

**Fix.** The status also lists the shards of which a load with room has failed with a retryable error. An old owner keeps such a shard, as while it is loading. In the script, both old owners then held all four shards for its 130 s.

**Test.** `old_owners_keep_their_shards_while_the_loads_of_new_owners_fail` (tier), which also checks that they unload after the outage.

**Cost.** While one owner cannot reach a file, the old owners keep that shard's memory.
