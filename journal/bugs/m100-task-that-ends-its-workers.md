# M100: a task that aborted its workers kept running

Found by an independent test by a model.

**Symptom.** One import aborted 140 workers in 29 s, and was still running. In the simulation it ended 172 before its build failed. The new test of preemption also showed the opposite fault: with 100 of 400 workers killed every 2 s, a healthy build of long tasks failed.

**Cause.** The only rule was 32 disconnects of one task, at most one a second, whatever else happened in the fleet. A worker's report had no limit below the 1 GiB of a message.

**Fix.** A loss counts only if the rest of the fleet stayed connected, and only isolated attempts fail a build; see [the design](../worker-crashes.md). The error names the task's input. A worker turns an output of over 256 MiB into an error, and shortens an error to 8 KiB.

**Tests.** simulated-cluster: `builds::worker_crashes`; build: `task_fails_its_build_after_it_has_ended_six_workers`, `leases_on_connections_that_closed_at_once_fail_no_build`, `worker_that_only_reconnects_fails_a_build_after_32_lost_leases`, `long_error_keeps_its_start_and_its_end`.

**Cost.** From its second lost worker on, a task is retried after 250 ms. A build starts no other task while one is isolated. Six restarts of the only worker during one task now fail its build.
