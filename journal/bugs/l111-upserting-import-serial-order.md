# L111: an upserting import and a delete fit no serial order

Found by an independent test by a model.

**Symptom.** An import with `if_greater` skipped its row for a greater stored one. A delete of that row committed first, and the key was missing from the import's version.

**Cause.** A skipped row stayed skipped, and only new fragments made the commit stale. The leader also reused a deletion file if the number of its rows was unchanged.

**Fix.** While a row is skipped, any change of rows needs another round. It [compares the changed keys](../whole-key-resolution.md) with the latest version, and overrides the earlier result. Deletion files are reused only for the same rows.

**Tests.** simulated-cluster: `skipped_row_is_written_once_the_greater_row_is_deleted`, `upsert_compares_with_the_rows_of_the_version_before_its_commit`; `test_all_ways_of_writing_equal_the_model` runs imports beside requests on the real workers.

**Cost.** Deletes now cause a round too, in which each group with a skipped row reads its keys.
