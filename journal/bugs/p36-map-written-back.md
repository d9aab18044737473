# P36: a result with a map cannot be written back

Found by an independent test by a model.

**How it showed.** An upsert refused the rows of `to_list` and `to_pandas`.

**Cause.** Pairs become a list of lists, and a dict a struct. Neither converts to a map.

**Fix.** None was tried, for lack of time. The write is refused, and changes no value.

**Test.** `test_result_with_a_map_can_be_upserted` is expected to fail.
