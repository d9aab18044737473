# P41: a result with a date beyond the year 9999 cannot be converted

Found by an independent test by a model.

**How it showed.** `to_list` and `to_pandas` raised an error for DuckDB's `infinity`.

**Cause.** `datetime.date` holds only the years 1 to 9999.

**Fix.** Such a column goes through `_convert_scalar`, which returns those dates as `numpy.datetime64`.

**Test.** `test_date_beyond_the_years_of_python_is_returned`.

**Cost.** Each date of a result is compared with that range.

**Regression.** pandas inferred timestamps for those dates, whose upsert widened their column. `to_pandas` now keeps them as objects: `test_distant_date_of_a_pandas_result_is_written_back_as_a_date`.

**Second fix.** `to_list` also returns distant timestamps as `numpy.datetime64`, and a write joins them with ordinary times: `test_distant_time_of_a_result_can_be_upserted`.

**Third fix.** A `datetime64` has no zone, so a column of only such values was refused by a column with one, and it was no `?` value. The client now asks the schema whether the column has a zone, as it does for maps, so such a write shares P43. Filters take a year with a sign, which they shift by cycles of 400 years into the range of the parser. The new tests also showed that `to_pandas` raised an error for such a timestamp in a struct or a map. All are in `inputs/test_distant_times.py`.

An ordinary `datetime64` is still no `?` value: nothing tells whether it is in UTC or in the column's zone.
