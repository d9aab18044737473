# H51: a status that the request cannot get fails a build

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** A proxy replaced the 200 of one PUT with 304, 404, 412 or 416, and a build or a write failed.

**Cause.** These statuses have their own kinds of failure, which were neither repeated nor read back.

**Fix.** 304, 404 and 416 of a PUT, and 304, 409 and 412 of an unconditional read or write, are confirmed like any permanent failure. A conditional read of a record that gets 404, 409, 412 or 416 is repeated unconditionally.

**Test.** `test_damaged_status_fails_no_build` and `test_damaged_status_fails_no_first_query`.

**Cost.** One more read if a cached head no longer exists.

**Open.** The 404 of an unconditional read is trusted, since confirming it would double every check for a missing object. So is the 409 or 412 of a conditional write whose record is replaced before the read-back, since ordinary conflicts would otherwise have an unknown outcome. On S3, `object_store` reports the 404 of an update and the 304 of a create as such conflicts too. `test_damaged_status_fails_no_first_query[404]` and `replaced_write_with_a_damaged_412_is_not_refused` with its counterpart for 409, in the tests of `stagedex-storage`, are expected to fail.
