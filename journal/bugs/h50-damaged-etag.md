# H50: one damaged ETag disables a table on a node, or stalls its writes

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** After one flipped bit in a quote of a head's ETag, a leader answered every write of the table with 503 `internal` until its restart, and a query node every `strong` and `bounded` query. After one response without an ETag, a write got 503 after 60 s.

**Cause.** A node keeps the version of a response as the condition of its next requests, and only a failed condition replaced it. `stagedex store` answers 400 to a malformed condition. Without an ETag, or a generation on GCS, `object_store` sends no update, and that error was retried until the timeout.

**Fix.** A refused conditional GET is repeated without its condition. A refused conditional PUT is read back as after a 412, and so is one that lacks its ETag or generation. A check of the ETag's form was rejected: stores send quoted, unquoted and weak ones.

**Test.** `test_malformed_etag_disables_no_table` and `writer_recovers_from_a_damaged_version`.

**Cost.** One more GET for each refused conditional request.
