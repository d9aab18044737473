# A24: Recall is 0.61 to 0.88 near a few rows outside the model's subspace (open)

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** Under `l2`, for queries near 30 isotropic topics of 10 rows that were appended to 20,000 low-rank rows. A rebuild does not help.

**Cause.** Probing all partitions gives 0.99. Such rows are about equally far from many centroids, so the rows of one topic scatter over partitions that the probing rule does not reach. Its only correction is `SCORE_PER_DRIFT` times the logarithm of the drift, and calibration is a mean in which these rows hardly count.

**Design, not tried.** Put the rows that are much farther from their centroid than is typical into a list that every drifted query scans. For existing indexes, a drifted query could scan the lists whose radius is far above the typical one. Both need a measurement on real questions, which drift too.

**Test.** `test_small_appended_topics_reach_the_target_recall`, expected to fail.
