# A26: Under `dot`, a small product had a wrong distance or a wrong order

Two leads of independent tests by a model, confirmed by a model.

**Symptom.** A row with the distance 1 was returned with -3e11 among hits of 5e13. With vectors of 1e-28, in seed 23 of the differential test, five rows with the product 0 and the distance 1 were not in key order.

**Cause.** An estimate counted as precise if its error was under 1% of the other hits' distances, or of `1 - dot`. For tiny vectors that is always 1, so the estimates' noise ordered rows that the response shows as ties.

**Fix.** Larger hits excuse a deviation of at most 3% of a row's own distance. The original vectors also rank each hit whose deviation is under 1e-12.

**Left.** The 3% are a standard deviation. With 64 Gaussian dimensions and a filter whose 100 rows are all returned, 171 of 50,000 distances were off by over 5%, and the worst by 9%, of the larger of the distance and the product. A lower `MAX_MAGNITUDE_RATIO` was not tried: more queries would read the original vectors, and so fail during a store outage.

**Tests.** `small_inner_product_has_its_distance_beside_large_ones`, `tiny_inner_products_that_tie_are_in_key_order`. Seed 23 passes. `test_small_product_beside_larger_ones_is_within_five_percent` is expected to fail.

**Cost.** A query of long vectors reads the original ones if a hit is nearly orthogonal to it, as when a filter leaves only a few rows. WordNet's questions under `dot` still read none. Not timed. That read caused [H46](h46-small-products-in-an-outage.md).
