# M2: the stored error of a failed import quoted a value

Found by an independent test by a model.

**Symptom.** After a failed import and a drop, the table's head still had the start of the invalid value.

**Cause.** The error is the import's only report, so the head and the build log store it, and conversion errors quote their value.

**Fix.** The errors of an imported object name the object, the row and the column, and quote no value (`ConversionRules`). Erasing the message at the drop would have left it in a table that is kept, and in backups.

**Test.** `test_head_of_a_dropped_table_has_no_value_of_a_failed_import`.

**Cost.** The user looks the value up by its row. Errors that an earlier release stored remain until their builds expire. The object's key, with any partition values in it, is still stored.
