# P110: A timestamp in a column of nulls fails its staged text index

Found by an independent test by a model. It is open.

**Symptom.** The column became a timestamp, and the build failed. Under a committed index it stays text.

**Cause.** A writer fixes the type of a text column only for committed indexes.

**Design, not completed.** The head's `staging` lists the build's text columns, the leader returns them when a write opens, and `adapt_schema` ends their widening. The column would stay text after an abort, and imports would need the list too.

**Test.** `test_staged_text_index_keeps_a_column_of_nulls_text`, which is expected to fail.
