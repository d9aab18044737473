# H2: a rebuild lowered the shard count to the query nodes that were up

Found by an independent test by a model.

**Symptom.** With three of four nodes down for 15 s, a rebuild committed one shard, which fit no node. Each query then read the store.

**Cause.** `choose_shard_count` was limited by the number of live nodes, and assumed 16 large ones if there were none.

**Fix.** It stays at the table's current count unless the table's size asks for fewer. With no node up, it never falls.

**Test.** `absent_nodes_do_not_lower_the_shard_count_but_a_smaller_table_does` (tier).

**Cost.** A tier that has shrunk for good keeps its shards until a build names `shard_count`. A first build, or one that should raise the count, still sees only the nodes that are up; the next rebuild corrects that.
