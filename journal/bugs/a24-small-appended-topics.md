# A24: Recall was 0.58 to 0.90 near a few rows unlike all others

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** Under `l2`, for queries near 30 isotropic topics of 10 rows that were appended to 20,000 low-rank rows. A rebuild did not help.

**Cause.** The missed rows were ordinary ones at the edges of many clusters, in partitions of rank 20 to 60. Probing goes on to 8 times the mean rank of its hits, which finds those. But the unlike rows filled the hits from the first partitions, so it stopped there. Without them, the same kind of query had 0.996.

**Fix.** A query whose nearest centroid or last hit is beyond the range of the held-out rows probes at least 128 partitions and 512 sublists, unless their margins are decisive. It acts at search time, so it repairs existing indexes of format 2.

**What failed.** The first guess was that the unlike rows themselves were scattered. Scanning every list with a large radius gave only 0.95 to 0.97, for three times the rows of the fix. Judging the last hit only by the usual distance from a centroid made a third of the ordinary queries of an index with 7-row partitions remote. So a build now also stores the usual distance of the last hit; an older index has only the first test.

| Data | Recall@10 before, after | Rows scanned before, after |
| --- | --- | --- |
| The topics, 384 dimensions, 3 seeds | 0.79 to 0.83, 0.98 to 0.99 | 3,300, 11,200 |
| 100 topics of 3 rows, 768 dimensions | 0.579, 0.995 | 1,091, 10,723 |
| WordNet, MiniLM, questions | 0.9638, 0.9640 | 26,115, 26,143 |
| The same, 8 shards | 0.9817, 0.9817 | 62,067, 62,089 |
| 1M x 64, a mixture | 0.9698, 0.9698 | 62,150, 62,150 |
| 60k x 768, a mixture | 0.971, 0.972 | 10,446, 10,502 |
| The same with tight clusters | 0.987, 0.990 | 3,670, 5,181 |
| 60k x 384, means of rows of two clusters | 0.971, 0.976 | 2,303, 16,598 |

In the first version of the fix, six other geometries of 32 to 384 dimensions and up to 2M rows had 0.97 or more before and after, and twice the minimum gained at most 0.015.

**Tests.** `queries_near_small_remote_topics_keep_recall`, `test_small_appended_topics_reach_the_target_recall`.

**Cost.** In the table, from `measure_index`. With filters of 0.1 to 50%, the questions and the 1M mixture scanned the same rows as before. The segment's metadata and a build's plan have new optional fields.
