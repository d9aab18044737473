# A16: the DuckDB example read other values than queries

Found by an independent test by a model.

**Symptom.** It returned strings for a widened column and integers for durations and times in seconds, lacked
an added column, and failed on a column named `url` or on a table without rows.

**Cause.** It left the union of the files' types to DuckDB, which sees neither the table's schema nor Arrow's
types, and it joined on columns with fixed names.

**Fix.** The example reads each file with pyarrow, removes the deleted rows by position, and converts the rest
to the schema that a query returns. DuckDB gets an object that opens a new stream for each scan, because a
reader would be empty in the second.

**Test.** `python/tests/client/test_duckdb.py`.

**Cost.** DuckDB no longer skips the columns and pages that a query does not need; not measured.
