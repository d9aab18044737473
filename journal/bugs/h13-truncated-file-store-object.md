# H13: a truncated file of the file store was never reported

Found by an independent test by a model.

**Symptom.** Queries timed out, and `verify` and rebuilds never ended.

**Cause.** The store answered 500, or broke off the body. Both mean an outage, which is retried without limit.

**Fix.** The store compares the file's length with the requested range before it answers, and answers 416. Clients report that as `damaged_file`, and repeat an upload whose read-back gets it. A further independent test found that the first fix had omitted records and read-backs.

**Test.** `test_query_of_a_truncated_file_reports_the_damage`, `test_verify_lists_a_truncated_file`, `truncated_object_is_uploaded_again_or_reported_as_damaged`.

**Cost.** One `fstat` for each GET of the file store.
