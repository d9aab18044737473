# A47: a `DATE` literal keeps its time of day

Found by an independent test by a model.

**How it showed.** `created < DATE '2024-01-02 12:00:00'` deleted a row of that morning. DuckDB truncates the literal to its date.

**Cause.** `DATE` and `TIMESTAMP` literals were parsed alike.

**Fix.** `check_date_literal` refuses a zone, and a time other than midnight.

**Test.** `test_date_literal_with_a_time_or_a_zone_is_refused`.

**Cost.** None.

**Found later.** The check skipped `DATE32` literals. It and its test now cover them.
