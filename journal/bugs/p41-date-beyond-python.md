# P41: a result with a date beyond the year 9999 cannot be converted

Found by an independent test by a model.

**How it showed.** `to_list` and `to_pandas` raised an error for DuckDB's `infinity`.

**Cause.** `datetime.date` holds only the years 1 to 9999.

**Fix.** Such a column goes through `_convert_scalar`, which returns those dates as `numpy.datetime64`.

**Test.** `test_date_beyond_the_years_of_python_is_returned`.

**Cost.** Each date of a result is compared with that range.
