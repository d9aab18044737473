# P3: Python sent other bytes for the same rows

Found by an independent test by a model.

**Symptom.** A call that was repeated with the same rows and `idempotency_key` raised `ConflictError`: the first `add` of dicts, dicts after an `add_column`, a DuckDB relation with nulls, and a `delete` with a set.

**Cause.** A key is bound to the request's bytes. Dicts were converted with the table's current schema, DuckDB leaves arbitrary bytes in the slots of nulls, and the order of a set differs between processes.

**Fix.** With the caller's key, dicts are converted without the schema, and the service treats a column that they lack as omitted. Columns that may have nulls are copied, which clears those slots. The literals of a set are sorted.

**Tests.** `test_dicts_can_be_repeated_after_the_schema_has_changed`, `test_repeat_ignores_the_bytes_in_the_slots_of_nulls`, `test_repeated_delete_of_an_equal_set_returns_the_first_result`.

**Cost.** With the caller's key, vectors in dicts travel as float64, and nested or nullable columns are copied once. The time was not measured.

**Left.** A source must yield the same rows in the same order and batches.

**Sets in rows.** A further independent test by a model found the same conflict for a set as a list value. Its items are now sorted. Test: `test_set_is_converted_in_sorted_order`.
