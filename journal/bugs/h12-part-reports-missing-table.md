# H12: a part got 404 for a table with a damaged manifest

Found by an independent test by a model.

**Symptom.** While the latest manifest was damaged, a part of an open append got `table "t" does not exist`.

**Cause.** The leader sends no schema if it cannot load the manifest, and the writer took that for a missing table.

**Fix.** An open transaction with a base proves that the table exists, so the error is `damaged_file`.

**Test.** `test_part_of_a_table_with_a_damaged_manifest_reports_the_damage`.

**Cost.** None.
