# M16: long column names exhausted the leader's memory

Found by an independent test by a model.

**Symptom.** After 40 columns with names of 1 MB and 15 restores, a leader used over 640 MiB.

**Cause.** A name had no limit, and every manifest holds the schema.

**Fix.** The name of a key, a column or a nested field has at most 4,096 bytes, whether it is declared, inferred or added. A struct with very many fields is still unbounded (M8).

**Test.** `test_column_and_field_names_are_limited_to_4096_bytes`.

**Cost.** An existing table with a longer name takes writes, but no further column.

**Left.** A further independent test by a model showed that a column of nulls that widens to a struct skips the check. `test_field_names_of_a_widened_column_are_limited` is expected to fail.
