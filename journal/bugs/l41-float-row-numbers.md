# L41: an update stores row numbers that are floats

Found by an independent test by a model.

**How it showed.** After a right join with an unmatched key, an update changed the stored index from `[700, 300, 900]` to `[1, 0, null]`.

**Cause.** pandas makes row numbers floats if one is missing. An update ignored only levels of integers, and whole floats convert to integers.

**Fix.** An update also ignores a level of floats or of nulls if the table stores integers under its name.

**Test.** `test_update_ignores_the_row_numbers_of_an_outer_join`.

**Cost.** None.
