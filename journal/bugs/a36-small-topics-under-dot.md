# A36: Under `dot`, recall was 0.56 to 0.85 near small topics

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** A fresh index has 20,000 low-rank rows, and 1,500 shorter rows in 300 topics. Queries near the topics had a recall@10 of about 0.8, or 0.56 if those rows were shorter still. Probing all partitions gave 0.98 or more, and so did `cosine` and `l2`.

**Cause.** Probing stops at the cosine with the query that the residuals of ordinary neighbors reach, about 0.3. A row of the query's topic has no centroid of its own, and a cosine of about 0.9. The fix of [A24](a24-small-appended-topics.md) had no test for a remote query under `dot`.

**Fix.** A query is remote if its product with the best centroid or with its last hit is under half of the held-out rows' median. It then also scans up to 128 partitions' worth of the lists whose radius reaches a multiple of the query that would be a hit, and all sublists of the probed lists. This acts at search time, so it applies to existing indexes of format 2; those of earlier releases have only the first test. Format 1 has neither median, which a later independent test found (recall 0.15 to 0.89), so each of its queries counts as remote. Ordinary queries of the test then scan 4 to 10% more rows, and compare the centroids twice. Doing so only for queries far from a centroid gave 0.42 to 0.91.

**What failed.** The minimum ranks of A24 and all sublists, without those lists, left the first case at 0.744. Treating queries under two thirds of the median as remote cost ordinary ones up to twice the rows.

| Data, under `dot` | Recall@10 before, after | Rows scanned before, after |
| --- | --- | --- |
| The topics, 384 dimensions | 0.741, 0.989 | 15,222, 22,839 |
| Shorter topics | 0.564, 0.988 | 12,522, 22,742 |
| Unit vectors | 0.918, 0.989 | 2,850, 12,509 |
| 30 topics of 10 rows | 0.325, 1.000 | 10,307, 12,819 |
| 100 topics of 3 rows, 768 dimensions | 0.700, 0.983 | 5,666, 17,369 |
| 200k x 128, 1,000 topics | 0.588, 0.992 | 58,147, 151,682 |
| 2M x 128, 3,000 topics | 0.814, 0.989 | 795,661, 985,517 |
| Ordinary queries of the first table | 0.997, 0.997 | 313, 313 |
| Ordinary queries of the 2M table | 0.992, 0.992 | 12,725, 12,725 |
| 300k x 64, a mixture | 0.978, 0.978 | 8,310, 8,452 |
| The same with a filter of 1% | 0.996, 0.996 | 520, 585 |
| 60k x 128, varied norms | 0.976, 0.976 | 847, 916 |
| 100k x 384, no clusters | 0.979, 0.979 | 2,645, 3,506 |

**Tests.** `dot_finds_small_topics_outside_the_subspace_of_the_clusters`, `test_small_topics_reach_the_target_recall_under_dot`.

**Cost.** In the table, from `measure_index`; the rows of 384 dimensions or more include [the fix of A35](a35-small-dense-families.md). A remote query compares all centroids again. The bytes a row do not change.
