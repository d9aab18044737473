# L102: a snapshot's import erased a column that none of its files has

Found by an independent test by a model.

**Symptom.** After `ADD COLUMN` in a Delta Lake table, `replace` and `upsert` erased 1,000 of 1,000 backfilled vectors. Iceberg did the same.

**Cause.** The view of a file fills a column that the file lacks with nulls, so the task counted it as supplied, and the check of missing columns was skipped.

**Fix.** A file supplies a column only if it stores it, or if the column has a partition value or a default. As for plain objects, a file that stores nulls clears the column.

**Tests.** `test_column_that_no_file_has_erases_no_stored_values`, in `test_delta.py` and `test_iceberg.py`.

**Cost.** The footer of each part of a snapshot is decoded once more.
