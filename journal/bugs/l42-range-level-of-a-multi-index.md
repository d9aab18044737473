# L42: a named range in a `MultiIndex` was dropped

Found by an independent test by a model.

**Symptom.** A Parquet file whose index had the levels `year`, a range, and `city` was stored without `year`.

**Cause.** pandas writes only the bounds of a range. The check for that parsed only metadata with a single level.

**Fix.** Every level is checked.

**Test.** `test_named_range_level_of_a_multi_index_is_refused`.

**Cost.** Such a file is refused, like one with only that level.
