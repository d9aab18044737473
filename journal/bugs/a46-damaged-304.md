# A46: a 200 that is damaged into 304 makes a `strong` query stale

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** A proxy replaced the 200 of a conditional read of the head with 304. On MinIO, 60 of 300 `strong` queries missed an acknowledged delete.

**Cause.** A 304 was accepted although its ETag was not the requested one.

**Fix.** The HTTP layer compares the ETags, without quotes and `W/`. If they differ, the record is read unconditionally. A 304 without an ETag is accepted.

**Test.** `test_damaged_status_changes_no_strong_query` and `status_304_is_checked_against_its_etag`.

**Cost.** One more read for a 304 with another ETag.
