# M100: a task that aborted its workers kept running

Found by an independent test by a model.

**Symptom.** One import aborted 140 workers in 29 s, and was still running. In the simulation it ended 172 before its build failed. The new test of preemption also showed the opposite fault: with 100 of 400 workers killed every 2 s, a healthy build of long tasks failed.

**Cause.** The only rule was 32 disconnects of one task, at most one a second, whatever else happened in the fleet. A worker's report had no limit below the 1 GiB of a message.

**Fix.** A loss is a crash only if the worker reported an abort or an excess of memory, and the rest of the fleet stayed connected, and only isolated attempts fail a build; see [the design](../worker-crashes.md). The error names the task's input. A worker turns an output of over 256 MiB into an error, and shortens an error to 8 KiB.

**Regression.** The first fix had no reports, and took any six losses in a quiet fleet for crashes. An independent test by a model showed that one rolling restart of 8 workers, or six restarts of a lone one, failed a healthy build. Losses without a report again have the tolerance of 0.5.0.

**Tests.** `operations/test_worker_crashes.py`; simulated-cluster: `builds::worker_crashes`; build: `task_fails_its_build_after_six_workers_only_if_their_last_report_is_a_crash`, `disconnects_fail_a_build_only_if_32_are_a_second_apart`, `leases_on_connections_that_closed_at_once_fail_no_build`, `worker_that_only_reconnects_fails_a_build_after_32_lost_leases`, `long_error_keeps_its_start_and_its_end`.

**Cost.** From its second lost worker on, a task is retried after 250 ms. A build starts no other task while one is isolated. A worker has one more thread and one more message, and ends 500 ms later when it aborts. A task that the kernel kills before its worker has reported its memory fails its build only after 32 losses in different seconds, which can end 128 workers; `known_issues/test_worker_crashes_issues.py` shows that. Restarts of a worker that is over its memory limit count as crashes.
