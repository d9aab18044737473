# A3: A row with a huge element had the distance 0, or was omitted

Found by an independent test by a model.

**Symptom.** Twenty rows with an element of 1e23 took the recall of ordinary queries to 0.29. Under `dot`, a row of 3e38 was omitted although it was the best hit.

**Cause.** Infinity minus infinity is NaN, and `max(0.0)` made it 0. The rotation of a row near the largest float32 also gave NaN, which was stored as the code of the centroid.

**Fix.** The model's space shortens a vector to a norm of 2^56, so nothing overflows. A Euclidean hit or query that far out is ranked by the original vectors. Under `dot` a shortened row bounds nothing, so its list is always ranked by them. An estimate that is not finite never becomes a small one. Deviations include the rounding of float32. Calibration skips queries that are out of range.

**Test.** `extreme_appends_keep_recall`, `scaled_appends_keep_recall`.

**Cost.** Under `dot`, every query reads the rows beyond about 1e16. An index that stored a NaN needs a rebuild. No format change.
