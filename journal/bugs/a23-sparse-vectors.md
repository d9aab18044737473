# A23: Recall is 0.87 for TF-IDF vectors (open)

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** A fresh index of 20,000 sparse vectors of 768 dimensions, under each metric and at any `target_recall`. At 256 dimensions, which get no projection, recall@10 is 0.98.

**Cause.** From the code and from experiments with query options: probing all partitions gives 0.87 and `candidate_count` 100 gives 0.98, so the projected estimates reject hits. Rows that share a rare word have aligned tails, which the variance in `scanner/rescore.rs` takes for independent noise. Calibration cannot see the loss, because `Surveyor` finds its reference neighbors with the same estimates.

**Design, not tried.** Find the reference neighbors of the calibration queries by an exact search of the original vectors, and let the deviations rise up to the product of the tails' norms, which always holds. Build without a projection if the target needs that bound. Existing indexes would need a rebuild.

**Test.** `test_tfidf_vectors_reach_the_target_recall`, expected to fail.
