# L20: A directory overwrote a column that an update omits

Found by an independent test by a model.

**Symptom.** `stagedex update t jobs/status=pending/job-7/prices.jsonl` changed `status`.

**Cause.** Partitions applied to every operation, from the whole path.

**Fix.** An update ignores them, and an upsert takes none from the command's argument.

**Test.** `test_directory_never_supplies_a_value_that_a_change_omits`.

**Cost.** None.
