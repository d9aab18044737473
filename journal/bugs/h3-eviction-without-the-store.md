# H3: a node without the store evicted the shard that it served

Found by an independent test by a model.

**Symptom.** Two owners that a shard filled to 70% lost the store, and a rebuild was announced. One unloaded the shard, and after the loss of the other all queries got 503.

**Cause.** The choice of the owners that make room for a rebuild ignored whether they can load it.

**Fix.** A node whose view of the head is over 3 s old starts no eviction. One that has begun continues, since the node could not load the old files again either.

**Test.** `owner_without_the_store_keeps_the_served_version_during_a_rebuild` in the tier's simulation.

**Cost.** On a store so slow that the view is always that old, a rebuild without room is loaded only after its commit.

**Left.** An outage that begins during the switch, or in the few seconds before it, still leaves the shard with half of its owners. That is the interval with one loaded owner in `h3-rebuild-without-room.md`.
