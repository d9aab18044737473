# L69: strings are shifted with pyarrow before 21

Found by an independent test by a model.

**How it showed.** With pyarrow 18.1 or 20.0, `add` of a DataFusion result with `OFFSET 1` stored other text in 1,354 of 1,999 rows.

**Cause.** Those IPC writers trim the data of a slice whose first value offset is above 0, but do not rebase its offsets. The client slices a batch of over 4 MiB.

**Fix.** The client requires pyarrow 21, and checks that on import, because pip allows a later downgrade.

**Test.** `test_pyarrow_that_shifts_such_strings_is_refused`. `test_split_batch_keeps_strings_whose_first_offset_is_not_zero` checks the installed pyarrow.

**Cost.** pyarrow 18 to 20 are no longer supported.
