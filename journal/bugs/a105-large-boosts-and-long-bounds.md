# A105: Large boosts dropped the best matches, and a facet's bound was rounded

Found by an independent test by a model.

**Symptom.** With weights that sum to a million or more, a text query lost the rows with the most words. The bound
`1000.000000000000000000001` of a decimal column counted as 1000.

**Causes.** A window's sums are bytes, whose unit grows with the greatest boost. Their conversion back to bounds could exceed
2^31, which the next kernel reads as negative. A bound was parsed as `f64` before its column was known.

**Fix.** The conversion saturates at the 16 bits that every bound has. A bound keeps its text if an `f64` has other digits, and a
numeric column accepts a string.

**Tests.** `test_large_boost_that_every_row_passes_changes_no_hit`, `test_facet_bound_keeps_all_digits`. The differential test also
draws the weight 1,000,000.
