# L118: A row that `if_greater` skips still widens its columns

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** A write returned `row_count` 0, yet stored dates became timestamps, and `""` null.

**Cause.** The schema is widened from all input rows, before they are compared.

**Test.** `test_skipped_upsert_changes_no_stored_value`, which is expected to fail.
