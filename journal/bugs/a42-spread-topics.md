# A42: Recall is 0.70 to 0.86 near small topics that are spread over clusters

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** A fresh index has 50,000 clustered rows of 128 dimensions, and 300 more that add one of 30 topic offsets. Queries near the topics have a recall@10 of 0.70 under `dot`, 0.75 under `l2` and 0.82 to 0.86 under `cosine`. Probing all partitions gives 0.99.

**Cause.** The rows of a topic are stored under the centroids of their ordinary clusters, and probing stops before those.

**Fix.** None yet.

**Tests.** `test_topics_spread_over_clusters_reach_the_target_recall`.
