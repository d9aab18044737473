# A42: Recall was 0.70 to 0.86 near small topics that are spread over clusters

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** A fresh index has 50,000 clustered rows of 128 dimensions, and 300 more that add one of 30 topic offsets. Queries near the topics have a recall@10 of 0.70 under `dot`, 0.75 under `l2` and 0.82 to 0.86 under `cosine`. Probing all partitions gives 0.99.

**Cause.** The rows of a topic are stored under the centroids of their ordinary clusters, and probing stops before those.

**Fix.** Calibration says nothing about a query and a row that are both outliers, so only a list's radius may exclude such a row. A query is an outlier if its residual is over 1.6 times the median of its first ordinary list, and large for the whole table too. It then scans each list with an outlier's radius that can reach the bound. Under `dot`, the residual is from the centroid at the smallest angle. This acts at search time, so it repairs existing indexes.

| Data | Recall@10 before, after | Rows scanned before, after |
| --- | --- | --- |
| The topics, `dot` | 0.707, 0.996 | 794, 1,166 |
| `cosine` | 0.820, 0.978 | 1,942, 26,413 |
| Longer offsets, `l2` | 0.729, 0.997 | 12,686, 27,756 |
| The same, `cosine` | 0.434, 0.995 | 5,848, 26,261 |
| 400k rows, 200 topics, `dot` | 0.845, 0.999 | 7,073, 8,212 |
| The same, `cosine` | 0.490, 0.987 | 28,435, 269,950 |
| 384 dimensions, `cosine` | 0.580, 0.973 | 4,366, 25,380 |
| Short offsets, `l2` | 0.992, 0.994 | 506, 20,483 |
| Ordinary queries of the 400k table, `l2` | 0.990, 0.990 | 1,718, 1,718 |
| 40k of WordNet, MiniLM, questions, `l2` | 0.968, 0.968 | 12,738, 12,745 |
| 300k x 64, a mixture, `l2` | 0.973, 0.973 | 3,298, 3,298 |
| The same with widths from 0.4 to 1.6 | 0.981, 0.982 | 15,693, 19,157 |
| 60k x 128, log-normal norms, `l2` | 0.989, 0.989 | 1,192, 4,320 |
| The same, `dot` | 0.998, 0.998 | 553, 807 |

**What failed.** Subtracting the squared radius from the centroid's distance is no bound, and left `cosine` at 0.79. Without the median of a list, a mixture of two widths scanned 16 times the rows under `dot`. The very first list often consists of outliers, and its median left `cosine` at 0.89 to 0.96.

**Tests.** `test_topics_spread_over_clusters_reach_the_target_recall`, `queries_of_a_wide_cluster_do_not_scan_all_wide_clusters`.

**Cost.** In the table, from `measure_index`. Nothing stored changes.
