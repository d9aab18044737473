# L41: an update overwrote the stored pandas index with row numbers

Found by an independent test by a model.

**Symptom.** A query's frame was filtered, changed and passed to `update`. Its row numbers replaced the stored `__index_level_0__`.

**Cause.** A filtered frame has an unnamed integer index, which pyarrow writes under that name.

**Fix.** An update ignores that column if pandas' metadata lists it as an index. As a column of the frame, or in JSON or dicts, it is still updated.

**Test.** `test_update_keeps_the_stored_pandas_index`.

**Cost.** One more read of the input's schema for a table with that column. An upsert replaces whole rows, so it still stores its frame's index, as an append does.
