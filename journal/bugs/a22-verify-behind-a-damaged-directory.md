# A22: `verify` omitted a partition file behind a damaged directory

Found by an independent test by a model.

**Symptom.** With a vector index's directory and one of its partition files both damaged, `verify` listed only the directory.

**Cause.** The check of an index returned at its first error.

**Fix.** Each file is verified even if the check that needs it has stopped, as in [A15](a15-verify-omits-damaged-files.md).

**Test.** `test_verify_lists_a_damaged_partition_file_behind_a_damaged_directory`.

**Cost.** That of A15.
