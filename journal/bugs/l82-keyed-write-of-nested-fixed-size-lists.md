# L82: a Python write with an idempotency key shifts nested fixed-size lists

Found by an independent test by a model. The fix of P3 caused it, so no release had it.

**How it showed.** In a batch of over 4 MiB, 948 of 3,000 rows got other rows' values in a fixed-size list of fixed-size lists.

**Cause.** `_clear_null_slots` copies a column with pyarrow's `take`, which misreads the offset of such a slice.

**Fix.** `concat_arrays` first copies the column to offset 0. With pyarrow 21 and 27, 2,000 random nested slices kept their values.

**Test.** `test_keyed_add_keeps_sliced_nested_fixed_size_lists`.

**Cost.** Such writes copy each column that is nested or has nulls once more.
