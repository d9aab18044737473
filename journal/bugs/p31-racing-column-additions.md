# P31: concurrent additions of columns exceed the limits

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** Eight concurrent `POST /columns` took a table from 1,023 columns to 1,031. Appends and queries still worked. Additions of struct columns exceeded the limit of 16,384 columns and nested fields in the same way, and so did appends that widen untyped columns to structs.

**Cause.** Only the writer checked the limits, against the schema at the start of its transaction.

**Fix.** The commit checks both limits too. The table protocol has no Arrow parser, so it counts the fields in the text of each type. A table that already exceeds the limit still takes every write that adds no field.

**Tests.** `racing_column_additions_keep_the_column_limit`, `test_racing_column_additions_keep_the_limit_of_nested_fields` and `test_racing_widenings_keep_the_limit_of_nested_fields`. `notation_has_the_leaf_count_of_its_type` compares the count with that of the Arrow type.

**Cost.** None.
