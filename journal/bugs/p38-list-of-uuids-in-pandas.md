# P38: `to_pandas` fails for a list of UUIDs

Found by a model, which wrote back results of each type while it fixed P33 to P36.

**How it showed.** It raised `ArrowNotImplementedError`.

**Cause.** pyarrow converts no list of `FixedSizeBinary` to pandas.

**Fix.** `_has_items_unknown_to_numpy` makes such a column Python lists.

**Test.** `test_result_is_written_back_unchanged`.

**Cost.** None.
