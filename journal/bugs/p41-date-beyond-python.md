# P41: a result with a date beyond the year 9999 cannot be converted

Found by an independent test by a model.

**How it showed.** `to_list` and `to_pandas` raised an error for DuckDB's `infinity`.

**Cause.** `datetime.date` holds only the years 1 to 9999.

**Fix.** Such a column goes through `_convert_scalar`, which returns those dates as `numpy.datetime64`.

**Test.** `test_date_beyond_the_years_of_python_is_returned`.

**Cost.** Each date of a result is compared with that range.

**Regression.** pandas inferred timestamps for those dates, whose upsert widened their column. `to_pandas` now keeps them as objects: `test_distant_date_of_a_pandas_result_is_written_back_as_a_date`.

**Still open.** Beyond those years, a timestamp, or a `Date64` that is not at midnight, raises `OverflowError`. The client refuses a numpy date beside a `datetime.date`, or as a `?` value. No fix was tried. `test_distant_time_of_a_result_can_be_upserted` is expected to fail.
