# P2: `auto_index` moved nearly all rows to one shard

Found by an independent test by a model.

**Symptom.** With a text index of one shard and a vector index of two, 30 small appends left shards of 160,150 and 150 rows.

**Cause.** A merge gave the text index a segment in shard 1. It then had as many shards as the other and was older, so it assigned all fragments. Only the writer guarded against that.

**Fix.** `auto_index` and imports fold new fragments into the shards that the index has (`fold_shards`).

**Test.** `test_small_appends_keep_the_shards_balanced`.

**Cost.** None.
