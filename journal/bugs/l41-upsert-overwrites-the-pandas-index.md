# L41: an upsert overwrites the stored pandas index with row numbers

Found by an independent test by a model. Open.

**Symptom.** The first append stored the index `[100, 50, 70]`. A query without that column, `sort_values` and `upsert` store `[0, 1, 2]`.

**Cause.** An upsert replaces whole rows, and the frame's unnamed index is their `__index_level_0__`. Labels and row numbers are [the same input](l19-unnamed-index-of-ids.md): `test_ids_and_row_numbers_are_the_same_input`.

**Rules that were rejected,** by reasoning; none was implemented:

- Ignoring the index, as an update does, loses the labels of new rows.
- Refusing every such upsert fails `add(frame)` followed by `upsert(frame * 2)`, which 0.3.0 stores rightly.
- Refusing only an index that differs from the stored one fails an upsert that changes labels on purpose, and the upserts to any table whose first frame was merely filtered.

**Test.** `test_upsert_keeps_the_stored_pandas_index_or_is_refused` is expected to fail.
