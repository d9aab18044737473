# K25: tests might depend on the date

Found when CI refused a change because a fixture's open transaction had aged. That test was fixed then, but no suite had run at a later date.

**Method.** The tests and their processes ran with libfaketime 0.9.10, `FAKETIME=+400d` and `FAKETIME_DONT_FAKE_MONOTONIC=1`, on an overloaded machine. The logs of the nodes showed the later date.

- That libfaketime breaks absolute sleeps on the monotonic clock, so Python's `time.sleep` fails. A library that was preloaded before it passed `clock_nanosleep` to the kernel.
- Some tests clear the environment of a child, so `stagedex` was a script that sets the variables again.

**Result.** No test depends on the date, so none was changed.

| Suite | Passed |
| --- | --- |
| Every Rust test program | Over 940 tests |
| `python/tests`, with `operations` | 538 |
| The unmarked tests of `python/tests/known_issues` | 96 |

Four Rust tests did not pass in the first run, for reasons other than the date:

| Test | Cause |
| --- | --- |
| `cluster_works_over_tls_and_refuses_other_connections`, `small_worker_runs_a_plan_for_a_large_one` | Without the script, a child had the real clock, 400 days from that of its cluster. Both passed with it. |
| `delayed_commit_of_a_paused_leader_cannot_replace_a_newer_head` | A compilation replaced the program as the test started it. It then passed. |
| `copies_of_one_vector_are_compared_once` | It had a trial assertion for [K23](k23-loosened-tests.md), which fails at any date. |

**Not run.** The expected failures, `make test-install`, `make test-large`, and `make test-minio`, because MinIO does not read the clock through libc.

**Cost.** None.
