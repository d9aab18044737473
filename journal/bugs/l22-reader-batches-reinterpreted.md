# L22: a batch of another schema was reinterpreted

Found by an independent test by a model.

**Symptom.** `add` of a `RecordBatchReader` stored the float 7.0 as 4619567317775286272, and exchanged two
columns, if a batch differed from the reader's schema.

**Cause.** The client passed every input through the C stream interface, which exports a batch's buffers
without its types.

**Fix.** A pyarrow reader is iterated directly, and a batch with other names or types is refused. It is not
cast, because a cast may round. An object that wraps such a reader behind `__arrow_c_stream__` cannot be
checked.

**Test.** `test_batch_that_differs_from_its_reader_is_refused`.

**Cost.** One comparison of schemas for each batch; not measured.

**Regressions.** A further independent test by a model found that the reader's metadata, such as an omission
marker, was lost if its batches lacked it, and that batches which differed only in nested nullability were
refused. Each batch now gets the reader's schema, and the comparison ignores nullability in structs and lists.
Tests: `test_omission_marker_of_a_reader_applies_to_its_batches`, `test_schema_metadata_of_a_reader_is_sent`,
`test_batch_may_differ_from_its_reader_in_nested_nullability`.
