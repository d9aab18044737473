# K6: the loss of a build log's last record is not detected

A known issue of 0.3.0, reproduced by an independent test by a model.

**Symptom.** A new leader continues the build without the record, and runs its tasks again.

**Cause.** A log without its last record equals that of a leader that stopped just before writing it.

**State.** No fix was tried. Only a second write for each record, before its effects are visible, could tell the two apart. It would double the latency of every accepted task, and a store that loses objects can lose that one too.

**Decision.** No row is lost, so the manual states it as a limit.

**Test.** `test_loss_of_the_last_log_record_loses_no_row`.
