# A4: Near-duplicates had the distance 0, and were ranked by key

Found by an independent test by a model.

**Symptom.** In groups of 20 rows that differ by 1e-4, the row that equals the query was omitted in 48 of 200 queries.

**Cause.** An estimate near 0 got the deviation 0. Rows with equal codes were taken for copies, of which only the first keys were read. Each shard also judged only its own rows, so a group that was spread over shards was crowded in none.

**Fix.** A deviation is at least the code's squared error. The original vectors decide if a row with the query's code has a neighbor, or if too many rows are expected on the wrong side of the cut-off. The merge applies the same test to the estimates of all shards, and repeats the search if it fails. The first rows of a list of equal codes are read, and all of them if those differ.

Reading every row with the query's code was rejected, because each query for a stored row would need the store. A plain limit of 0.7 misranked rows read it for 0.2% of the questions on WordNet; with a test of the density it is none of 5,000.

**Second fix.** Up to five rows with equal codes still tied if the query was far from them. The original vectors now rank all hits once a hit has the estimate of another row, in one shard or in the merge. [Nodes load those vectors](h31-exact-ranking-in-an-outage.md). The price is that a query with exact copies among its hits reads them too, and is repeated if the table has several shards.

**Left.** A search can miss the nearest row of a uniform list whose first keys are exact copies. A row that only the lookup of copies finds still ties with a hit of equal codes; the merge would need a further round for it.

**Test.** `duplicated_appends_keep_recall`, `row_that_equals_the_query_precedes_its_near_duplicates_in_other_shards`, `only_row_far_from_the_model_has_its_distance`. `test_rows_with_equal_codes_are_ordered_by_distance` for the second fix.

**Cost.** A query reads the store if it equals two or more rows, or has many copies among its hits. [Such a query can fail during a store outage](h31-exact-ranking-in-an-outage.md). Shards return up to two estimates a hit, which changes the messages between nodes. See [the costs of ordinary queries](a2-dense-and-drifted-rows.md#cost).
