# L41: an upsert stores the row numbers of a grouped result

Found by an independent test by a model.

**How it showed.** After `groupby().apply()` or `set_index(append=True)` on a frame of `to_pandas`, an upsert replaced `__index_level_0__` with row numbers.

**Cause.** `check_result_index` examined the type of the whole index, which is `object` if it has several levels.

**Fix.** It examines each level that is sent.

**Test.** `test_upsert_refuses_row_numbers_in_a_level_of_a_result`.

**Cost.** Such an upsert is refused.
