# A35: Recall is 0.89 for dense rows in many small families

Found by an independent test by a model. Open. The build before [the fix for sparse vectors](a23-sparse-vectors.md) has it too.

**Symptom.** 100,000 rows of 384 dimensions each have 128 decaying features, and the dense offset of one of 10,000 families. Recall@10 is 0.89 at a `target_recall` of 0.95, and 0.94 at 0.99. Probing all partitions gives only 0.94 to 0.96.

**Cause.** The projection drops most of the offset, and its estimates then reject rows of the query's family. `train_projection` measures that loss among about 8,192 sampled rows, where a query has under one row of its family instead of ten. This was read from the code; the sample's loss was not printed.

**Tried.** No fix was built. A lower `MAX_CLUSTER_LOSS` would not help larger tables, whose sample shows even less, and may take the projection from ordinary clustered data. A fix should measure the loss against all rows, and needs new measurements of recall and size.

**Test.** `test_small_dense_families_reach_the_target_recall` is expected to fail.
