# A4: Near-duplicates had the distance 0, and were ranked by key

Found by an independent test by a model.

**Symptom.** In groups of 20 rows that differ by 1e-4, the row that equals the query was omitted in 48 of 200 queries.

**Cause.** An estimate near 0 got the deviation 0. Rows with equal codes were taken for copies, of which only the first keys were read. Each shard also judged only its own rows, so a group that was spread over shards was crowded in none.

**Fix.** A deviation is at least the code's squared error. The original vectors decide if a row with the query's code has a neighbor, or if too many rows are expected on the wrong side of the cut-off. The merge applies the same test to the estimates of all shards, and repeats the search if it fails. The first rows of a list of equal codes are read, and all of them if those differ.

Reading every row with the query's code was rejected, because each query for a stored row would need the store. A plain limit of 0.7 misranked rows read it for 0.2% of the questions on WordNet; with a test of the density it is none of 5,000.

**Left.** Up to five rows with equal codes at the cut-off of a distant query still tie. So does a list of over 4,096 whose first keys are exact copies. Such rows differ by less than the error that every estimate has, so their distances are right within 1%, and five of them misrank 1.25 rows on average. Exact copies, the usual case, are then in the right order. Telling the two apart would read the original vectors whenever any hit has a copy, or need [a hash of each vector](../vector-copies.md#not-done-near-duplicates).

**Test.** `duplicated_appends_keep_recall`, `row_that_equals_the_query_precedes_its_near_duplicates_in_other_shards`, `only_row_far_from_the_model_has_its_distance`. `test_rows_with_equal_codes_are_ordered_by_distance` is expected to fail.

**Cost.** A query reads the store if it equals two or more rows, or has many copies among its hits. [Such a query can fail during a store outage](h31-exact-ranking-in-an-outage.md). Shards return up to two estimates a hit, which changes the messages between nodes. See [the costs of ordinary queries](a2-dense-and-drifted-rows.md#cost).

## A fix that was undone

Commits 80b107cb and 0915b98d ranked all hits by the original vectors if two had equal codes, or if one was within its error of a scanned row. For H31 and H46, nodes loaded every indexed vector column that fitted, after its commit. The expected failures of all three bugs passed. An independent test by a model then found:

| Regression | Cause |
| --- | --- |
| On two busy nodes, a rebuild never committed, in 4 of 4 runs. With a smaller cache it took 3 s. | Every vector query marks the column as read, and a rebuild spares read columns. |
| 40 queries of a staged build made 2,600 store reads instead of 1. So did those of the previous version. | The vectors took the free cache. job-768's node went from 14 to 26 GiB. |
| On a node without room, 0.5% exact copies failed 8 of 200 queries in an outage, and 78 at limit 100, instead of none. With 0.1%, a query of limit 1,000 read 81 MB. | One tied pair ranks all hits. |
| A node stayed unready through an outage. | Readiness waited for the vectors. |

The first is easy to fix. The third is not, and it applies to any table whose vectors exceed the caches, where exact copies are far more common than near-duplicates. So both changes were undone. A further attempt should store [a hash of each vector](../vector-copies.md#not-done-near-duplicates), so that exact copies need no read. It must also treat hybrid queries like vector queries: exempting them failed the comparisons with brute force.

## Copies in several shards

Found by the same test. With three shards and one-hot rows, 5 of 150 queries returned a hit without its exact copy with a smaller key; with one shard, none did.

**Cause.** One shard ranked a row by its original vector and another its copy by the code, and the merge did not notice:

- The first hits of a repeated shard stayed in the ranking, but left the estimates that the merge tests.
- A shard that gave up its search and scanned all rows counted as unindexed, so the test skipped it. Its hits also had no code by which to look up a missed copy.
- The test compared only adjacent rows, and skipped a pair of one shard.
- It required the two values to be within four deviations. The rounding errors of a one-hot row are not independent, so they can be farther apart.

**Fix.** A repeated shard's first results are dropped. A shard returns the estimates that it replaced with exact values, and the merge compares every estimate of the other shards with those, and with all exact values. Copies have equal estimates, whatever their error. A scanned shard's hits are [encoded](../vector-copies.md#scanned-rows).

A generator of one-hot and sparse tables, with 1 to 8 shards and 150 queries each, had wrong queries in 3 of 60 tables before. With only the first three causes fixed, 6 of 240 had some, and with all of them none.

**Test.** `copies_of_one_hot_rows_tie_in_all_shards`, `exact_value_overlaps_the_estimate_of_another_shard_behind_one_of_its_own`.

**Cost.** Eight bytes in a shard's response for each exactly ranked row, up to twice the limit. A query that one shard ranked exactly is more often repeated in all. Other queries are unchanged.

**The cost of tying unindexed rows.** An independent test by a model left 20,000 of 60,000 rows of 1,536 dimensions unindexed. A `cosine` query took 38 ms of CPU instead of 30 at a limit of 100, 164 instead of 69 at 1,000, and 1,009 instead of 241 at 10,000. Under `dot` the last was 1,830 instead of 215. Peak memory was equal, and no query timed out.
