# P44: a nested view type fails with pyarrow 21

Found by an independent test by a model.

**How it showed.** `add` raised `ArrowTypeError` for a list of `string_view`.

**Cause.** That release has no `nbytes` for view types.

**Fix.** `_measure_batch` then takes the size of the buffers.

**Test.** `test_batch_without_nbytes_is_measured_by_its_buffers`, with a stub, because CI has a later pyarrow.

**Cost.** None.
