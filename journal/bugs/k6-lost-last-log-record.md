# K6: the loss of a build log's last record is not detected (open)

A known issue of 0.3.0, reproduced by an independent test by a model.

**Symptom.** A new leader continues the build without the record, and runs its tasks again.

**Cause.** A log without its last record equals that of a leader that stopped just before writing it.

**State.** No fix was tried. Only a second write for each record, before its effects are visible, could tell the two apart. It would double the latency of every accepted task, and a store that loses objects can lose that one too.

**Test.** Expected to fail: `test_loss_of_the_last_log_record_fails_its_build_like_that_of_any_other`.
