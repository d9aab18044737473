# P5: an index on a newly added column failed an import, or missed an append

Found by an independent test by a model.

**Symptom.** A column was added and indexed while an import or an append in parts was open. The import failed, and the append committed unindexed rows.

**Cause.** Their segments were planned with the schema of the uploaded rows, which lacked the column.

**Fix.** Before its segments are planned, such a write declares the added columns as null (`NewRows::add_optional_columns`).

**Test.** `test_import_commits_although_a_column_was_added_and_indexed_meanwhile`, `test_append_is_indexed_although_a_column_was_added_and_indexed_meanwhile`.

**Cost.** None.

**Regression.** Found by reading the code: if a restore had removed such a declared column, the leader refused the rows. It now omits a removed optional column that no new data file stores (`NewRows::omit_removed_columns`), for appends and imports alike. Test: `test_restore_removes_a_column_of_the_base_version_before_the_first_part`.
