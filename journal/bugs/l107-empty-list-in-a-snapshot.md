# L107: an import stored null for an empty list

Found by an independent test by a model.

**Symptom.** A Delta Lake column `scores` of `array<float>` became a vector, because its first 128 lists had two elements. A later `[]` was stored as null.

**Cause.** Short float32 lists are a vector only if none is empty, but that was checked only in the sample.

**Fix.** For such a column the survey reads the rest of its input, and an empty list keeps it a list. This applies to every Parquet or Arrow input. If an earlier file or part has made the column a vector without an embedding's name, `[]` is refused with its row: in a snapshot always, and otherwise below 16 dimensions. A column that the table already has as a vector still stores `[]` as null.

**Tests.** `test_empty_list_after_many_short_ones_is_kept`, `test_empty_list_is_refused_if_another_file_made_its_column_a_vector`.

**Cost.** The first input of a table is read once more in each column of short float32 lists.
