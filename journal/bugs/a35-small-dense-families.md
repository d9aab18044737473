# A35: Recall was 0.89 for dense rows in many small families

Found by an independent test by a model. The build before [the fix for sparse vectors](a23-sparse-vectors.md) has it too.

**Symptom.** 100,000 rows of 384 dimensions each have 128 decaying features, and the dense offset of one of 10,000 families. Recall@10 was 0.89 at a `target_recall` of 0.95, and 0.94 at 0.99. Probing all partitions gave only 0.94 to 0.96.

**Cause.** The tails of a query and a row of its family are aligned, so the row's projected estimate is many deviations too far. `train_projection` measures that loss among about 8,192 sampled rows, where a query has under one row of its family instead of ten. Calibration finds its reference neighbors with the same estimates.

**Fix.** The refine codes show the error for those rows of a family that do pass. A row counts if its estimate is over 5 deviations too far, and that error is more than the estimate's lead over the bound, which excludes near-duplicates.

- If over 2% of the held-out rows have such a neighbor among all rows, the build stores the median error. A search adds 0.6 of it to the bounds of probing, scanning and rescoring.
- A search that finds a far larger error than the stored one runs a second pass with that.
- The addition is at most a quarter of the bound.

The second pass alone repairs an existing index if most queries find a row of their family. Other indexes need a rebuild.

| Data | Recall@10 before, second pass alone, both | Rows scanned before, after | Refine codes before, after |
| --- | --- | --- | --- |
| The families, `l2` | 0.897, 0.976, 0.977 | 57,775, 67,897 | 336, 2,401 |
| `cosine` | 0.900, 0.963, 0.971 | 50,028, 61,175 | 293, 2,067 |
| `dot` | 0.909, 0.962, 0.974 | 24,043, 35,599 | 71, 554 |
| 600k rows, `l2` | 0.878, 0.953, 0.965 | 199,335, 266,395 | 278, 3,837 |
| Families of 4, a longer offset, `l2` | 0.938, 0.974, 0.979 | 80,085, 89,124 | 613, 9,126 |
| 60k x 768, families of 6, `l2` | 0.874, 0.889, 0.951 | 13,731, 21,371 | 108, 2,072 |
| 60k x 1,536, families of 4, `cosine` | 0.945, 0.947, 0.977 | 9,061, 13,027 | 34, 448 |
| WordNet, MiniLM, questions, `cosine` | 0.967, not measured, 0.967 | 28,421, 28,421 | 49, 49 |
| The same under `dot` | 0.969, not measured, 0.978 | 26,579, 33,993 | 27, 58 |
| 60k x 768, a mixture, `l2` | 0.990, 0.990, 0.991 | 366, 443 | 24, 48 |
| The same under `dot` | 0.980, 0.986, 0.988 | 913, 1,299 | 19, 32 |
| 100k x 384, no clusters, `l2` | 0.978, 0.978, 0.978 | 20,001, 20,001 | 60, 60 |

**What failed.** A second pass that does not also widen probing gave only 0.93 to 0.94 in the first three cases. The second pass alone was measured with the whole error. In a later run, 0.6 of it, with slightly wider probing, had the same recall for under half the refine codes.

Without the limit of a quarter, a query among 20,000 short rows beside the families read 20,093 refine codes instead of 31. With it, that query reads 614, and recall among the families is the same (0.973 under `l2`, 0.981 under `dot`). The table was measured without the limit.

**Tests.** `tail_error_of_long_rows_does_not_make_a_query_refine_all_short_rows`, `small_families_with_a_dense_offset_keep_recall`, `test_small_dense_families_reach_the_target_recall`.

**Cost.** In the table, from `measure_index`; the rows under `dot` include [the fix of A36](a36-small-topics-under-dot.md). The bytes a row do not change. The segment's metadata and a build's plan have a new optional field.
