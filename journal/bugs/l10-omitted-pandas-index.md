# L10: An update erased the stored pandas index

Found by an independent test by a model.

**Symptom.** An update or upsert without `__index_level_0__` set its stored value to null.

**Cause.** `find_omissions` skipped that column, so its null counted as sent.

**Fix.** It is omitted like any column. Only an append may still leave it null.

**Test.** `stored_pandas_index_is_omitted_like_any_column`, `test_stored_pandas_index_is_never_erased`.

**Cost.** An upsert of a frame with a `RangeIndex` is now refused where the stored index is not null.
