# P110: A timestamp in a column of nulls fails its staged text index

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** The column became a timestamp, and the build failed. Under a committed index it stays text.

**Cause.** A writer fixes the type of a text column only for committed indexes.

**Test.** `test_staged_text_index_keeps_a_column_of_nulls_text`, which is expected to fail.
