# L50: a polars column as a `?` value lost its nanoseconds

Found by an independent test by a model.

**How it showed.** `delete("time NOT IN ?", frame["time"])` deleted the rows that the column named.

**Cause.** Iterating over a polars column yields Python times, which have only microseconds.

**Fix.** polars formats a column of `Datetime` or `Time` that has nanoseconds. Other columns give the same text as before, so a repeat with an idempotency key still matches.

**Test.** `test_polars_column_binds_its_nanoseconds`.

**Cost.** None.
