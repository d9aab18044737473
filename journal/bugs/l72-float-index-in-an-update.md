# L72: an update stores row numbers of float32 or of a category

Found by an independent test by a model.

**How it showed.** An unnamed index of float32, or a categorical one of floats or nulls, overwrote `__index_level_0__`.

**Cause.** `list_ignored_levels` knew only `Float64` and `Null`, and not inside a dictionary.

**Fix.** It tests a dictionary's value type, and floats of any width.

**Test.** `test_update_ignores_the_row_numbers_of_an_outer_join`.

**Cost.** None.
