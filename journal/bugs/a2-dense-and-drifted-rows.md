# A2: Recall was 0.08 to 0.86 near rows that the model does not describe

Found by an independent test by a model. The property test in `vector_recall.rs` found the other causes; 158 of its cases failed before the fixes.

**Symptom.** After an append of a dense cluster, or of rows from another subspace or of another norm.

| Cause | Fix |
| --- | --- |
| The pool kept 1,020 rows by estimates that were mostly error. | It keeps all that may be hits. Beyond 262,144, the search is exact. |
| The tenth lowest of many estimates is too low a bound, neighbors share the errors of their scan codes, and sub-centroids do not resolve them. | If the hits are dense, the search runs again with wide bounds, and probes sublists while their rows pass the scan. |
| All segments had the first one's limit for crowding, and a calibration is only a mean. | Each row has its segment's limit, and each query estimates how many rows its codes misrank. |
| Probing assumed a query like the held-out rows. | Its thresholds rise with the logarithm of how much the query's distances differ from theirs. |
| Below 16 dimensions the rotation repeats values, so errors were up to 2.8 times their deviation. | The deviation counts only the independent values. |

All of these act at search time, on the evidence of one query, so they repair existing indexes and cover appends too small to calibrate.

**What failed.** Starting the second search at the refined bound lowered recall, because the probing rule is calibrated for the looser one. Calling a projected search dense by its share of candidates tripled the refine codes of real questions.

**Left.** The calibrated probing reaches its target as a mean over the table. Of 504 tables with new seeds, one had 0.92 near a tight cluster of half of its rows, in 2 dimensions and after a rebuild, and 1.0 elsewhere. About 3% of those rows were not assigned to their nearest centroid.

**Test.** `drifted_appends_keep_recall`, `dense_appends_keep_recall`, `scaled_appends_keep_recall`, `more_undecided_rows_than_a_search_holds_are_all_ranked`.

## Cost

All fixes of A2 to A5 together, from `measure_index`: before and after, as means of five builds (`--parallelism` 1 to 16) with 1,000 queries each. Time was not measured.

| Data | Recall@10 | Rows scanned | kB read | 8-bit codes read | Queries that read original vectors |
| --- | --- | --- | --- | --- | --- |
| WordNet, MiniLM, questions | 0.9644, 0.9647 | 27,454, 27,203 | 1,848, 1,846 | 32, 49 | 0, 0 |
| The same under `dot` | 0.9670, 0.9688 | 26,417, 26,525 | 1,891, 1,908 | 18, 27 | 0, 0 |
| Held-out rows | 0.9696, 0.9719 | 8,488, 8,614 | 744, 755 | 14, 17 | 0, 0 |
| 1M x 64, a mixture | 0.9691, 0.9691 | 57,765, 58,071 | 1,467, 1,476 | 138, 134 | 0, 0.02% |
| 150k x 768, a mixture | 0.9739, 0.9749 | 3,484, 3,582 | 458, 465 | 26, 29 | 0, 0 |
| 60k x 384, 1,000 isotropic clusters | 0.9858, 0.9879 | 1,084, 1,062 | 279, 282 | 46, 55 | 0, 0.2% |
| The same, means of two rows | 0.9193, 0.9727 | 2,084, 2,212 | 334, 356 | 49, 82 | 0, 0.2% |

With 8 shards (one build each), the questions read 406 refine codes instead of 244, and 2% more bytes; 1M x 64 is unchanged. With filters, the questions read 35 to 70% more refine codes.

Indexes that 0.3.0 built, with dense or near-duplicate appends at 64 and 384 dimensions, went from as low as 0.16 to 1.0 without a rebuild.

Single builds differ by up to 0.005 in either direction, because [the training sample is grouped differently](a2-sample-grouped-unlike-rows.md). A query near a dense append may read all of its original vectors.
