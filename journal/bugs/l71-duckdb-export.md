# L71: a DuckDB relation changes values of four types

Found by an independent test by a model.

**How it showed.** `UHUGEINT` 2^128 - 1 was stored as -1, `TIMETZ` lost its offset, and `BIT` and `BIGNUM` became DuckDB's internal bytes.

**Cause.** DuckDB's Arrow export changes them.

**Fix.** The client refuses a relation with those types at any depth, and DuckDB's opaque Arrow types. In a table that the caller has already exported, it can recognize only the latter.

**Test.** `test_duckdb_type_that_its_export_changes_is_refused`.

**Cost.** Small `UHUGEINT` values need a cast too.

**Found later.** The check skipped DuckDB 2's unnamed structs, whose type is `tuple`. It and its test now cover them.
