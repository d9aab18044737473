# A4: A copy was returned without the equal row with a smaller key

Found by an independent test by a model.

**Symptom.** Under `dot` at a limit of 300, in 2% of the queries after an append of copies.

**Cause.** The appended segment was searched with thresholds of its own, and probed partitions that the first did not.

**Fix.** A shard finally scans, in each segment of the model, the lists that it skipped in the partitions of the hits.

**Left until 0.5.0.** The search was still approximate: it can miss a copy in another shard, in a skipped sublist, or by its scan code. That is an ordinary miss, within `target_recall`. In 300 queries of the expected-failure test's two shards, it missed 48 of 17,939 expected rows that have a copy (0.27%) and 158 of 54,178 that have none (0.29%); 10 of the 48 copies were returned. The rows that are returned are in key order, and only an exact result is promised to omit none. A shard cannot tell that another returned a copy of a row that it skipped, so ruling this out takes an exchange between the shards, which a search does not have.

**Test.** `copy_in_an_appended_segment_does_not_displace_its_original`.

**Cost.** Only for shards with several calibrations, or several segments under `dot`; not measured.

**Fixed** for the indexed rows of format 3 by [marks and a lookup round](../vector-copies.md). The tests are `test_copy_in_another_shard_does_not_displace_the_row_with_the_smaller_key`, and those of `vector_copies.rs`. With the index of format 3 the first passed without the fix, so it now uses `nprobes`.

**Unindexed copies** had an exact distance, and the indexed row an estimate, so either could come first. A shard now [encodes its near scanned rows](../vector-copies.md#scanned-rows), which has the cost. The tests are `test_scanned_copy_follows_the_indexed_row_with_the_smaller_key`, `scanned_copies_tie_with_indexed_rows_without_the_store` and `scanned_near_duplicates_keep_their_distances`.
