# A2: A build assigned the rows of a tight cluster to distant centroids

Found by a model, with the property test in `vector_recall.rs`.

**Symptom.** With half of the rows a thousandth as long as the others, recall near those was 0.4 to 0.6 after a rebuild.

**Cause.** Training and assignment rounded the distances to the groups relative to different origins. The whole sample of the cluster went to one group, and its rows to others, which had no centroid near it.

**Fix.** Both use the model's center.

**Test.** `tight_cluster_is_assigned_to_its_own_centroids`.

**Cost.** Such an index needs a rebuild.
