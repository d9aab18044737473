# P45: a restore that removes an added column fails an open append or import that never had it

Found by an independent test by a model.

**Symptom.** A column was added, a part without it was uploaded, and the earlier version was restored. The commit got 400, `column "added" does not exist`. Imports failed likewise. 0.3.0 has it too.

**Cause.** The commit omits a removed column only if no new file stores it ([P5](p5-column-added-before-the-commit.md)). Files stored nulls for each column that the table had when the transaction began.

**Fix.** A file of a part or an import lacks each added column that has had no value so far (`StoredColumns`). The first batch with a value starts a new file. Only marking the stored nulls as omitted would be unsafe: files find columns by name, and the name can return with another type. Rows with a value in a removed column are still refused.

**Tests.** `test_restore_removes_a_column_that_uploaded_rows_omit`, `test_added_columns_keep_values_that_follow_batches_of_nulls`.

**Cost.** A part or an import task writes up to one more file for each added column whose first value is not in its first batch.

**The name returns with another type.** A later part with a value in it, or the commit, got 400, because the append matched its recorded schema by name. Both now omit a recorded column whose name the table has under another id, with an incompatible type. A part that stored values in the removed column is still refused. Test: `test_column_is_added_again_with_another_type_between_parts`.
