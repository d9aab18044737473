# A26: Under `dot`, a small product had a wrong distance or a wrong order

Two leads of independent tests by a model, confirmed by a model.

**Symptom.** A row with the distance 1 was returned with -3e11 among hits of 5e13. With vectors of 1e-28, in seed 23 of the differential test, five rows with the product 0 and the distance 1 were not in key order.

**Cause.** An estimate counted as precise if its error was under 1% of the other hits' distances, or of `1 - dot`. For tiny vectors that is always 1, so the estimates' noise ordered rows that the response shows as ties.

**Fix.** A deviation may be 1% of the larger of the row's own distance and product, as it may be 1% of the distance under the other metrics. Larger hits excuse nothing. The original vectors also rank each hit whose deviation is under 1e-12.

**First attempt.** Larger hits excused up to 3%. With 64 Gaussian dimensions and a filter whose 100 rows are all returned, 171 of 50,000 distances were still off by over 5%.

**Tests.** `small_inner_product_has_its_distance_beside_large_ones`, `tiny_inner_products_that_tie_are_in_key_order`. Seed 23 passes. `test_small_product_beside_larger_ones_is_within_five_percent` failed with the first attempt.

**Cost.** A query of long vectors reads the original ones if a hit is nearly orthogonal to it, as when a filter leaves only a few rows. WordNet's questions under `dot` still read none. Not timed. That read caused [H46](h46-small-products-in-an-outage.md).

These compare the first attempt with the fix, on 15,000 random rows of 64 dimensions. The error is the largest of 20,000 hits of a filter that keeps 100 rows. The 1% are a standard deviation, so it is about three times that. The failures are of 40 queries with the store paused, and a filter that keeps 20 rows.

| Norm of rows, of queries | Largest error before, after | Failures before, after |
| --- | --- | --- |
| 1, 1 | 0.4%, 0.4% | 0, 0 |
| 3, 3 | 4.7%, 3.2% | 0, 0 |
| 8, 8 | 9.1%, 3.2% | 0, 0 |
| 1, 4 | 1.8%, 1.8% | 0, 0 |
| 1, 8 | 3.8%, 3.2% | 0, 26 |
| 1, 16 | 6.5%, 3.2% | 0, 40 |

Each index was built by the code under test; [an earlier one](h46-small-products-in-an-outage.md) also fails at norms of 3. So H46 now starts at a third of the product of the norms, and nodes load the vectors of shorter rows. No more queries without a filter failed, and the outage tests of H31 and H46 have the same results.
