# M16: long column names exhausted the leader's memory

Found by an independent test by a model.

**Symptom.** After 40 columns with names of 1 MB and 15 restores, a leader used over 640 MiB.

**Cause.** A name had no limit, and every manifest holds the schema.

**Fix.** The name of a key, a column or a nested field has at most 4,096 bytes, whether it is declared, inferred or added. The number of fields has [its own limit](m8-wide-structs.md).

**Test.** `test_column_and_field_names_are_limited_to_4096_bytes`.

**Cost.** An existing table with a longer name takes writes, but no further column.

A further independent test by a model showed that a column of nulls that widened to a struct skipped the check. `check_widened_schema` now applies it to the columns that a write changes, so that a table with an older long name can still widen others. The test is `test_field_names_of_a_widened_column_are_limited`.
