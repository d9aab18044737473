# K22: A query did not cache a block that it shared with a load

Found by an independent test by a model.

**Symptom.** Under load, `returned_columns_belong_to_their_rows_and_warm_queries_read_nothing` failed in 13 of 716 runs. Its repeated query read a fragment from the store.

**Cause.** Concurrent reads of a block share one request, and only the thread that made the request decided whether the block stays cached. The creation of an object, such as the load of a fragment's footer, keeps no blocks. A query that shared such a block used it and lost it, so the next query read it again. Answers were right.

**Fix.** In the product: each read applies its own rule to the blocks that it shares, and charges the cache for those that it keeps. The engine's test is unchanged. With 16 copies at once on five cores, it failed in 21 of 900 runs without the fix, and in none of 900 with it at the same time, nor in 1,500 more.

**Test.** `read_keeps_the_blocks_that_it_shares_with_the_creation_of_an_object` in `stagedex-cache` forces the order, and failed without the fix.

**Cost.** A cache entry is 24 bytes larger, and a read tests the charge of each of its fetched extents.
