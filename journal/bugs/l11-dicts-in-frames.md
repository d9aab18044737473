# L11: Dicts inside pandas objects lost their omissions

Found by an independent test by a model.

**Symptom.** `update` with dict cells, or with a `Series` of dicts, set the omitted fields and columns to
null.

**Cause.** Only a plain iterable of dicts got omission markers. A `Series` has `__arrow_c_stream__`, so
pyarrow converted it.

**Fix.** A series of objects is read as dicts, and the object columns of pandas and polars get the markers of
their struct fields. A frame that was built from dicts with different top-level keys has already turned them
into nulls, which no client can tell.

**Test.** `test_dicts_in_a_frame_or_a_series_keep_their_omissions`,
`test_series_of_dicts_keeps_the_columns_that_each_omits`.

**Cost.** One more pass over dict cells; not measured.
