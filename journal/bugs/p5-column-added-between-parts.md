# P5: a part could not have a column that was added after an earlier part

Found by an independent test by a model.

**Symptom.** The part got 400, "column does not exist", for a column that the table had.

**Cause.** Every part was decoded against the schema that the first part recorded.

**Fix.** A part's schema also has the table's optional columns at the time of its upload. The commit takes the union, and gives the earlier parts' fragments a size of 0 for the columns that they lack.

**Test.** writer: `a_part_may_have_a_column_that_was_added_after_an_earlier_part`.

**Cost.** None.

**Regression.** Found by a further independent test by a model: every later part stored the added column, so a restore that removed it failed the commit. Dropping all-null columns at the commit would be unsafe: files find columns by name, and the name can return with another type.

The first repair decoded a part without the added columns, and with all of them if that failed. A restore that removed an added column then still failed a part that had another. A part now gets exactly the added columns that it has, as a column or as a partition (`Input::find_column_names`). Tests: `test_restore_removes_a_column_that_no_part_has`, `test_restore_removes_a_column_that_a_part_with_another_added_column_lacks`. Cost: after a column is added, each later part of JSON Lines is searched for its name; not measured.
