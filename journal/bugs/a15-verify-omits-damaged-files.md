# A15: `verify` omitted damaged files

Found by an independent test by a model.

**Symptom.** It listed 100 of 120 missing files. A damaged data file hid its key lookup, and a damaged directory its partition files.

**Cause.** The list was cut at 100 without a sign, and the check of a fragment or an index file returned at the first error.

**Fix.** Every damaged file is listed. The limit applies only to other defects, of which each row may have one, and a last element says that it was reached. Each file is verified even if the check that needs it has stopped.

**Test.** `test_verify_lists_every_missing_file`, `test_verify_lists_a_damaged_data_file_and_its_damaged_key_lookup`, `test_verify_lists_a_damaged_partition_file_behind_a_damaged_directory`.

**Cost.** The response grows with the number of damaged files.
