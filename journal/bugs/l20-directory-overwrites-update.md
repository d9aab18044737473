# L20: A directory overwrote a column that an update omits

Found by an independent test by a model.

**Symptom.** `stagedex update t jobs/status=pending/job-7/prices.jsonl` changed `status`.

**Cause.** Partitions applied to every operation, from the whole path.

**Fix.** An update ignores them, and an upsert takes none from the command's argument.

**Test.** `test_directory_never_supplies_a_value_that_a_change_omits`.

**Cost.** None.

**Follow-up.** A further independent test by a model showed that an upsert of `day=5/a.parquet` then stored null
as the day. It is now refused if the file has no values for that column. Filling it was rejected, because the name of
a directory would again replace stored values. The test is `test_upsert_never_stores_null_for_a_partition`.
