# P5: a part could not have a column that was added after an earlier part

Found by an independent test by a model.

**Symptom.** The part got 400, "column does not exist", for a column that the table had.

**Cause.** Every part was decoded against the schema that the first part recorded.

**Fix.** A part's schema also has the table's optional columns at the time of its upload. The commit takes the union, and gives the earlier parts' fragments a size of 0 for the columns that they lack.

**Test.** writer: `a_part_may_have_a_column_that_was_added_after_an_earlier_part`.

**Cost.** None.

**Regression.** Found by a further independent test by a model: every later part stored the added column, so a restore that removed it failed the commit. A part is now decoded with the recorded schema first, and with the added columns only if that refuses it, or could ignore a partition's values. Dropping all-null columns at the commit would be unsafe: files find columns by name, and the name can return with another type. A part that has one added column still stores all of them. Test: `test_restore_removes_a_column_that_no_part_has`. Cost: a part that has an added column may be decoded twice; not measured.

**Left.** Such a part makes the commit fail if a restore removes another of the added columns. `test_restore_removes_a_column_that_a_part_with_another_added_column_lacks` is expected to fail.
