# P51: Empty lists over a sliced array are refused

Found by an independent test by a model.

**Symptom.** A pyarrow table whose list values are an empty slice with a nonzero offset cannot be written. With an `idempotency_key`, the client raises `ArrowIndexError` since the fix of L82. Release 0.3.0 refuses those rows too.

**Cause.** The import through Arrow's C stream truncates the empty child's buffer, but keeps its offset.

**Fix.** The client reads a pyarrow table or batch directly, not through the C stream.

**Test.** `test_keyed_write_converts_empty_lists_of_a_sliced_array`.
