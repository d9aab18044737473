# L122: a `replace` with `if_greater` lowers a row of a repeated key

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** A key has rows with the values 5 and 9, and the source has 4 and 9. After `since_version`, a delete by filter matches the 9 on both sides. The import commits the 4. Without the two rows of 9, it keeps the 5.

**Cause,** not confirmed. The sides of a key seem to be compared by their greatest values before the delete, which tie.

**Test.** `test_replace_keeps_the_greater_of_the_rows_that_a_delete_leaves`, which is expected to fail.
