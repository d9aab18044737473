# L62: a level of objects overwrites the next level of a pandas index

Found by an independent test by a model.

**How it showed.** With unnamed levels of a range, dates and integers, the third was stored as the dates. 0.3.0 stored the right values.

**Cause.** `_convert_pandas` replaces columns by position and counted every level, but pyarrow omits a range.

**Fix.** `_list_sent_levels` omits ranges too.

**Test.** `test_object_level_after_a_range_level_keeps_the_next_level`.

**Cost.** None.
