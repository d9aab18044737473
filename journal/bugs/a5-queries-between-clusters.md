# A5: Recall was 0.87 for the mean of two rows

Found by an independent test by a model.

**Symptom.** In a projected index of 1,000 clusters, whatever the number of probed partitions.

**Cause.** What the projection drops of a query and of a row of its cluster is aligned, so the row's estimate is several deviations too far. All neighbors of a held-out row share that bias, so calibration chose 1.3 deviations. A query between two clusters loses the cluster with the larger bias.

**Fix.** A projected search uses at least 2.3 deviations for the scan and 3.5 for the extensions, and a shard adds as much to its own. The allowance for long tails stays as calibrated.

**What failed.** Widening by the query's distance from its centroid missed `l2` and `dot`. Repeating a search whose refine codes contradict an extension by three deviations affected a third or more of ordinary queries.

**Test.** `queries_between_clusters_keep_recall`.

**Cost.** [10 to 70% more refine codes](a2-dense-and-drifted-rows.md#cost) for ordinary queries.
