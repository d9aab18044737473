# H15: a response that was cut in its headers was not retried

Found by an independent test by a model.

**Symptom.** Python raised a JSON error for a write that had committed.

**Cause.** `http.client` takes the end of the connection for the end of the headers, and of an empty body.

**Fix.** An empty body without a declared length is a failed attempt.

**Test.** `test_response_that_is_cut_after_its_status_line_is_retried`.

**Cost.** None.
