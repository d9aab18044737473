# A4: Near-duplicates had the distance 0, and were ranked by key

Found by an independent test by a model.

**Symptom.** In groups of 20 rows that differ by 1e-4, the row that equals the query was omitted in 48 of 200 queries.

**Cause.** An estimate near 0 got the deviation 0. Rows with equal codes were taken for copies, of which only the first keys were read. Each shard also judged only its own rows, so a group that was spread over shards was crowded in none.

**Fix.** A deviation is at least the code's squared error. The original vectors decide if a row with the query's code has a neighbor, or if too many rows are expected on the wrong side of the cut-off. The merge applies the same test to the estimates of all shards, and repeats the search if it fails. The first rows of a list of equal codes are read, and all of them if those differ.

Reading every row with the query's code was rejected, because each query for a stored row would need the store. A plain limit of 0.7 misranked rows read it for 0.2% of the questions on WordNet; with a test of the density it is none of 5,000.

**Left.** Up to five rows with equal codes at the cut-off of a distant query still tie. So does a list of over 4,096 whose first keys are exact copies. Such rows differ by less than the error that every estimate has, so their distances are right within 1%, and five of them misrank 1.25 rows on average. Exact copies, the usual case, are then in the right order. Telling the two apart would read the original vectors whenever any hit has a copy, or need [a hash of each vector](../vector-copies.md#not-done-near-duplicates).

**Test.** `duplicated_appends_keep_recall`, `row_that_equals_the_query_precedes_its_near_duplicates_in_other_shards`, `only_row_far_from_the_model_has_its_distance`. `test_rows_with_equal_codes_are_ordered_by_distance` is expected to fail.

**Cost.** A query reads the store if it equals two or more rows, or has many copies among its hits. [Such a query can fail during a store outage](h31-exact-ranking-in-an-outage.md). Shards return up to two estimates a hit, which changes the messages between nodes. See [the costs of ordinary queries](a2-dense-and-drifted-rows.md#cost).
