# L41: an update with a sorted result was refused

Found by an independent test by a model.

**Symptom.** A table had the column `__index_level_0__`. An update with its sorted `to_pandas()` result got 400 for `__index_level_1__`.

**Cause.** pyarrow gives a frame's unnamed index the next free name, and an update ignored only the first.

**Fix.** An update of such a table ignores a frame's only index level under any of those names. An append or upsert still refuses it, because it [may hold ids](l19-unnamed-index-of-ids.md).

**Test.** `test_update_takes_a_sorted_result_with_the_stored_pandas_index`.

**Cost.** None.
