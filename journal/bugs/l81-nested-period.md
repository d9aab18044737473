# L81: a nested pandas `Period` is stored as its ordinal

Found by an independent test by a model.

**How it showed.** The month 2024-01 in an Arrow struct was stored as 648.

**Cause.** Only the column's own extension type was checked.

**Fix.** `has_pandas_period` also checks structs, lists and maps.

**Test.** `test_nested_period_is_refused`.

**Cost.** None.
