# P6: no rebuild repaired a damaged key lookup

Found by an independent test by a model.

**Symptom.** `verify` reported the same file after every rebuild and purge.

**Cause.** A build planned lookups only if the table had too many or too few.

**Fix.** A build of all indexes replaces every lookup, from the key column.

**Test.** `test_rebuild_repairs_a_damaged_key_lookup`.

**Cost.** Every rebuild of a table with unordered keys reads the key column; before, only one that had changed much did. Not measured. The stage is still omitted if the workers' task memory is too small for it.
