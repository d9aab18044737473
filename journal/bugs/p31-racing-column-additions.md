# P31: concurrent additions of columns exceed the limits

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** Eight concurrent `POST /columns` took a table from 1,023 columns to 1,031. Appends and queries still worked.

**Cause.** Only the writer checked the limits, against the schema at the start of its transaction.

**Fix.** The commit checks the number of columns too.

**Open.** The same race can exceed the limit of 16,384 with nested fields. The table protocol holds a type as text, and has no Arrow parser to count its fields.

**Test.** `racing_column_additions_keep_the_column_limit`; `test_racing_column_additions_keep_the_limit_of_nested_fields` is expected to fail.

**Cost.** None.
