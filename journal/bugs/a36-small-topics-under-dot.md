# A36: Under `dot`, recall is 0.56 to 0.85 near small topics

Found by an independent test by a model. Open. Release 0.3.0 has it too.

**Symptom.** A fresh index has 20,000 low-rank rows, and 1,500 shorter rows in 300 topics. Queries near the topics have a recall@10 of about 0.8, or 0.56 if those rows are shorter still. Probing all partitions gives 0.98 or more, and so do `cosine` and `l2`.

**Cause.** Probing stops too early, as in [A24](a24-small-appended-topics.md). That fix detects a remote query by the distance of its nearest centroid, which `Router::get_nearest_distance` does not have under `dot`. Calibration takes a mean, in which these rows hardly count.

**Tried.** No fix was built. It needs a test for remote queries under `dot`, and probably a wider `get_max_wide_margin` for those, which excludes clusters whatever the minimum rank is. Both change the cost of ordinary queries, and need new measurements.

**Test.** `test_small_topics_reach_the_target_recall_under_dot` is expected to fail.
