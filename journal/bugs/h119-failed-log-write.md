# H119: A log line that could not be written ended its task

Found by an independent test by a model.

**Symptom.** After the log's disk was full or its pipe closed, builds stayed `running`, no leader was elected, or each append took
10 s. The process stayed ready.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics on the same standard error.

**Fix.** That report is off, so the line is only lost. Ending the process at any panic of a task was rejected: one request could
then take down a node.

**Test.** `test_leader_builds_although_no_log_line_can_be_written`.
