# L64: NaN in `DataFrame.attrs` disables the checks of a pandas index

Found by an independent test by a model.

**How it showed.** An update changed the stored index from `[700, 300, 900]` to row numbers, and an append dropped a Parquet file's named `RangeIndex`.

**Cause.** pyarrow copies `attrs` into the `pandas` metadata with `NaN` or `Infinity`, which are not JSON. The service ignored metadata that it could not parse.

**Fix.** If parsing fails, those tokens become null outside strings, and the text is parsed again.

**Test.** `test_update_ignores_row_numbers_with_non_finite_attrs`.

**Cost.** None.
