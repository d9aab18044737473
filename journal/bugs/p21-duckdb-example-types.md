# P21: the DuckDB example failed on `Float16` and `Decimal256` columns

Found by an independent test by a model.

**Cause.** DuckDB has neither type, and the example passed every column with its own.

**Fix.** The example passes them as `Float32` and as text, which both hold every value.

**Test.** `test_duckdb_reads_a_type_that_it_lacks`.

**Cost.** None.
