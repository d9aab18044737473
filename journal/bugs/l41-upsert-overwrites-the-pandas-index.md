# L41: an upsert overwrites the stored pandas index with row numbers

Found by an independent test by a model. Partly fixed.

**Symptom.** The first append stored the index `[100, 50, 70]`. A query without that column, `sort_values` and `upsert` stored `[0, 1, 2]`.

**Cause.** An upsert replaces whole rows, and the frame's unnamed index is their `__index_level_0__`. Labels and row numbers are [the same input](l19-unnamed-index-of-ids.md): `test_ids_and_row_numbers_are_the_same_input`.

**Fix.** `to_pandas` marks its frame in `attrs`, which pandas passes on to sorted and filtered frames. `upsert` refuses a marked frame with an unnamed integer index if the table has that column, and names both remedies.

**What remains.** A frame without the mark, such as one from `to_arrow().to_pandas()` or from a merge with another frame, is stored as it was sent. It equals a frame whose labels were changed on purpose, so any rule treats both alike:

- Ignoring the index, as an update does, loses those labels.
- Refusing it fails `add(frame)` followed by `upsert(frame * 2)`, which 0.3.0 stores rightly.
- Refusing only an index that differs from the stored one fails the upserts to any table whose first frame was merely filtered.

**Tests.** `test_upsert_keeps_the_stored_pandas_index_or_is_refused`, whose case `other` is expected to fail, and `test_refused_upsert_of_a_result_names_remedies_that_work`.

**Cost.** That refusal, and one request for the schema in an upsert of a sorted or filtered result.
