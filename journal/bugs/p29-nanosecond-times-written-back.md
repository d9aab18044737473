# P29: a result with nanosecond times could not be written back

Found by a model that read the client's code.

**How it showed.** An upsert of the rows of `to_list` or `to_pandas` was refused if one had a `NanosecondTime`.

**Cause.** pyarrow converts every `datetime.time` to microseconds, and the client refused that truncation.

**Fix.** Times among which is a `NanosecondTime` are sent as `Time64(ns)`. A column of a coarser unit still refuses the value.

**Test.** `test_result_with_nanosecond_times_is_written_back` failed without the fix.

**Cost.** One more pass over such a column. Not measured.
