# H3: a rebuild without room was committed although no owner had loaded it

Found by an independent test by a model.

**How it showed.** On nodes that one shard filled to 63%, without `--cache-dir`, 40 of 100 queries after a rebuild's commit read the store, and missed their short timeout.

**Cause.** The served version always came first in a node's memory. What had no room did not count as loading, so every owner reported that it was ready, and all of them began to load at the commit.

**Fix.** Once a rebuild of the same shard count is complete, the second half of a shard's live owners give it the room of the served version, if it fits only so and the first half serves the shard. They decline tasks that would read the store. An owner that the commit leaves partly loaded no longer counts as a ready replica, so the commit waits for those that switch. The choice holds through catch-up rounds, and ends with the announcement or with the other owners.

**Tests.** `rebuild_without_room_is_loaded_by_one_owner_at_a_time` and `owner_loads_the_served_version_again_after_a_withdrawn_rebuild` in the tier's simulation. `test_full_tier_has_loaded_a_rebuild_of_the_same_shard_count_at_its_commit` runs real nodes. The finder's script went from 40 failed queries of 100 to 1.

**Cost.** Half of the owners carry a shard's queries while the others switch. `Progress` has a new field. A tier with room is not affected.

**Left.** For one read of the head after the commit, queries still use the old version, which no owner holds any more, so they read the store. Keeping it until that read was tried. It removed the last failure of the script, but in 3 runs of 5 the owners that had switched lost a file of the rebuild at the commit. The cause was not found, and the change was undone. `test_full_tier_needs_no_store_at_the_commit_of_a_rebuild_of_the_same_shard_count` is expected to fail.

## What no fix can give

Two loaded owners before and after an atomic commit need room for four replicas. A tier whose two replicas fill over half of its memory and `--cache-dir` has no such room, so a shard has one loaded owner at some time, whatever the order. The loss of that node then sends the shard's queries to the store. The only alternative is never to commit. `test_full_tier_survives_the_loss_of_a_node_after_a_rebuild` shows it.

[A later change](../shard-count.md) moved that time before the commit, and found the cause of the lost file.
