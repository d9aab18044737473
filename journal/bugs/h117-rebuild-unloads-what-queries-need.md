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
