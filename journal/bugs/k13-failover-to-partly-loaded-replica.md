# K13: a short stall sent tasks to a partly loaded replica

Found by the occasional failure of `node_without_its_files_leaves_them_to_other_nodes` under load (K22).

**Cause.** A node without room for a shard still owns one, as a partly loaded replica that reads the store. Routing ranked health before that state, and the failover counted such a replica as warm. So 30 ms without an answer from the only whole replica moved the running task, and all new ones, to the store.

**Fix.** A whole replica ranks first until it is down. A task leaves it for a partly loaded one only then, after an error other than a refusal for overload, or after a quarter of the query's time.

**Test.** `only_a_long_stall_moves_tasks_to_a_partly_loaded_replica` in the tier's simulation. Without the fix, a pause of 200 ms caused 11 reads of the store. The flaky test itself did not fail in over 500 runs before the fix, so that this was its cause is inferred from its setup, which is the same.

**Cost.** If the only whole replica is lost without a closed connection, queries wait about 0.5 s instead of 30 ms. If it is overloaded, they get 429 instead of reading the store.

**Left.** Nothing moves a shard off a node that is slow but answers.

**Tried and failed.** Further owners for the shards of a node that loads under 256 kB/s for a lease timeout. It was rejected in review and not measured: only the assignment's writer knew which owners were substitutes, so its successor would balance them as ordinary owners, and no simulation covered the movement of shards.
