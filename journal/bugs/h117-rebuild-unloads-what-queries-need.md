# H117: a rebuild unloaded what queries needed

Found by an independent test by a model.

**Symptom.** With caches for one version, a rebuild with appends made the tier refuse 6 to 13% of the queries at half of its highest rate.

| Cause | Fix | Test (tier) |
| --- | --- | --- |
| A rebuild's files displaced the columns that queries return. | It takes only the room of unread columns. | `rebuild_displaces_only_a_column_that_no_query_reads` |
| The assignment counted an unfinished rebuild, and took shards from full nodes. | It ignores a rebuild of the same shard count. | `unfinished_rebuild_takes_no_shard_from_its_owners` |
| Owners unloaded their replicas at any load. | The build waits, and says why. | `rebuild_waits_until_the_load_can_spare_a_replica`, `change_of_the_shard_count_waits_until_the_load_can_spare_a_replica` |
| The owners with the higher keys unloaded, so one node lost both of its shards and another none. | The choice is balanced. | `nodes_with_two_shards_each_serve_one_during_a_rebuild` |
| An owner that declined two shards together was not asked again for the one that it had. | It is, before the store is read. | The same |

`test_rebuild_on_a_full_tier_waits_for_fewer_queries_and_says_why` runs real nodes. [The design entry](../rebuild-under-load.md) has the measurements, the costs and what remains.

## Nothing was compacted during the wait

Found by a further independent test by a model.

**Symptom.** With 20 appends a second, a table had 445 data files after 43 s of the wait, against 9 to 28 without the rebuild.

**Cause.** `auto_index` could not compact while any rebuild was open, since that may have indexed the sources. The wait has no limit.

**Fix.** A rebuild that waits for capacity starts no further round, and stores in the head the first fragment id that it has not read. `auto_index` may compact from there on. Before its next round, the rebuild removes the entry and waits until it sees that swap; so does a new leader. The head's list of compacted fragments omits these compactions, or it would grow for as long as the wait lasts.

A gate in the leader's memory would have saved the two swaps, but the commit could not have checked it.

**Test.** `auto_index_bounds_tiny_fragments_while_a_rebuild_waits_for_the_tier`, also with a change of the leader.

**Cost.** The rows that are appended during the wait are indexed after it, not during it. A staged build, or a second open rebuild, still stops compaction.
