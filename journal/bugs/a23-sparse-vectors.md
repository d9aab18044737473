# A23: Recall was 0.87 for TF-IDF vectors

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** A fresh index of 20,000 sparse vectors of 768 dimensions, under each metric and at any `target_recall`. Dense features with a one-hot category had 0.76.

**Cause.** A projected estimate takes the dropped parts of the query and the row, their tails, for independent noise. Rows that share a rare word have aligned tails. Calibration could not see the loss, because it finds its reference neighbors with the same estimates.

**Fix.** Training compares the estimates with an exact search of its sample, and uses no projection if they reject too many neighbors. Without one, the error comes from the model's random rotation, so its bound holds for any row. Clusters also lose up to 2% in the sample, which subtracting a centroid repairs. They are told apart by how often the tails of unrelated residuals are aligned beyond 4 deviations; that is 0.006% for independent ones.

| Data | Aligned pairs | Loss in the sample | Projected now | Recall@10 before, after |
| --- | --: | --: | --- | --- |
| WordNet, MiniLM | 0.01% | 0 | Yes | The same index |
| Six Gaussian mixtures | 0.02 to 0.06% | 0 to 0.02 | Yes | The same index |
| TF-IDF, 20k x 768 | 1.4% | 0.27 | No | 0.864, 0.991 |
| The same, randomly rotated | 1.4% | 0.27 | No | not measured, 0.991 |
| TF-IDF of source code, 1,024 | 0.9% | 0.16 | No | 0.925, 0.970 |
| 128 features and a one-hot value of 1.5 | 0.15% | 0.14 | No | 0.759, 0.978 |
| The same with a value of 1 | 0.56% | 0.02 | No | 0.916, 0.976 |

**What failed.** A bound that always holds, the product of the tails' norms, would repair existing indexes. In NumPy it passes 87% of the TF-IDF rows on to the refine codes, and one that loses 0.5% of the neighbors passes 46%.

**Tests.** `sparse_rows_keep_recall`, `test_tfidf_vectors_reach_the_target_recall`.

**Cost.** Such an index needs a rebuild, and then takes 948 bytes a row in memory instead of 205 at 20k x 768. Its queries read 7.7 MB instead of 3.5. Training multiplies 256 held-out rows and the axes with about 8,192 sampled rows; that was not timed.
