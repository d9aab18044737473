# P5: a part could not have a column that was added after an earlier part

Found by an independent test by a model.

**Symptom.** The part got 400, "column does not exist", for a column that the table had.

**Cause.** Every part was decoded against the schema that the first part recorded.

**Fix.** A part's schema also has the table's optional columns at the time of its upload. The commit takes the union, and gives the earlier parts' fragments a size of 0 for the columns that they lack.

**Test.** writer: `a_part_may_have_a_column_that_was_added_after_an_earlier_part`.

**Cost.** None.
