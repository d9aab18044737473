# M100: a task that aborted its workers kept running

Found by an independent test by a model.

**Symptom.** One import aborted 140 workers in 29 s, and was still running. In the simulation it ended 172 before its build failed. The new test of preemption also showed the opposite fault: with 100 of 400 workers killed every 2 s, a healthy build of long tasks failed.

**Cause.** The only rule was 32 disconnects of one task, at most one a second, whatever else happened in the fleet. A worker's report had no limit below the 1 GiB of a message.

**Fix.** A loss is a crash only if the worker reported an abort or an excess of memory, and the rest of the fleet stayed connected, and only isolated attempts fail a build; see [the design](../worker-crashes.md). The error names the task's input. A worker turns an output of over 256 MiB into an error, and shortens an error to 8 KiB.

**Regression.** The first fix had no reports, and took any six losses in a quiet fleet for crashes. An independent test by a model showed that one rolling restart of 8 workers, or six restarts of a lone one, failed a healthy build. Losses without a report again have the tolerance of 0.5.0, except as follows.

**Kills without a report.** A task that the kernel kills before its worker has reported its memory failed its build only after 32 losses in different seconds, which ended up to 128 workers of any fleet. It now also fails once it has [lost more workers than the fleet has](../worker-crashes.md#kills-without-a-report), and at least 10, while idle ones survived. That is 11 or 12 workers of an idle fleet of up to 9, and more if their replacements start slowly.

**Tests.** `operations/test_worker_crashes.py`; simulated-cluster: `builds::worker_crashes`, where the limit for a task without a report fell from 128 workers to 12; build: `task_fails_its_build_after_six_workers_only_if_their_last_report_is_a_crash`, `disconnects_fail_a_build_only_if_32_are_a_second_apart`, `leases_on_connections_that_closed_at_once_fail_no_build`, `worker_that_only_reconnects_fails_a_build_after_32_lost_leases`, `long_error_keeps_its_start_and_its_end`.

The test with processes first allowed 12 kills in total. But the leader counts again when an isolated attempt outlives the lost ones, which a slow start of the next worker causes. That test now bounds the consecutive losses that the build's error names, which were 32 before the fix, and only the simulation bounds the total.

**Cost.** From its second lost worker on, a task is retried after 250 ms. A build starts no other task while one is isolated. A worker has one more thread and one more message, and ends 500 ms later when it aborts. A healthy task fails its build if someone kills exactly its worker that often. With one worker, with over 127, or while other builds keep all busy, only the limit of 32 seconds applies. Restarts of a worker that is over its memory limit count as crashes.
