# H5: a node without the store unloaded the version that it served

Found by an independent test by a model.

**Symptom.** If a rebuild committed during its outage, all its `bounded` queries failed 20 s later.

**Cause.** The pushed manifest became the version that the node loads, but its queries stay on the last head that it has read.

**Fix.** While its view of the head is stale, a node holds that head's version, and loads the pushed one as it does an announced change. If the other nodes have dropped that version's shard count, it sends its tasks to any of them.

**Test.** `test_node_without_the_store_serves_its_version_during_a_rebuild` and `test_node_without_the_store_serves_its_version_after_a_change_of_the_shard_count`.

**Cost.** In the last case the other nodes read the old version from the store.
