# H51: one damaged status fails a build or a write

Found by an independent test by a model. Release 0.3.0 has it too.

**Symptom.** One flipped bit turned the 200 of a PUT of a build's log into 300, and the build failed with "incorrectly configured region". An upsert got 503 `internal` in the same way.

**Cause.** One response made a failure permanent. A conditional write then reported that nothing was written, although it had been applied.

**Fix.** A request is repeated once after its first permanent failure. A conditional write first reads the record back. If another write has replaced the record since, or that read fails, its outcome is unknown.

**Test.** `test_damaged_status_fails_no_build` and `damaged_status_gives_no_wrong_outcome`.

**Cost.** A request that the store does refuse is sent twice, an upload with its body.
