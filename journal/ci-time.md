# The duration of CI

## Problem

`.ci/run` took 34 minutes on 32 cores. It ended with five Make targets in sequence, `cargo test` ran
one binary at a time, and `make test-python` had one process. The target is 15 minutes.

All figures below are single runs at `nice -n 19` on a 32-core EPYC with 125 GiB that other builds
were using (load average 50 to 425). They are upper bounds. The old script was not timed by phase, so
a change's gain is derived from the tests' summed durations, not measured by alternating runs.

## Where the time goes

The Python tests, in 24 processes:

| Directory | Tests | Sum of durations, s | CPU time, s |
| --- | --- | --- | --- |
| known_issues | 71 | 1,172 | 474 |
| limits | 61 | 1,170 | 582 |
| storage | 110 | 696 | 217 |
| writes | 86 | 654 | 173 |
| query_tier | 46 | 570 | 136 |
| search | 96 | 535 | 293 |
| differential | 64 | 446 | 128 |
| inputs | 409 | 359 | 28 |
| client | 240 | 330 | 59 |
| tools | 10 | 99 | 24 |

The table omits the last four tests, which took 351 s. A test waits for about two thirds of its time.
The largest, with its processes, took 3.3 GiB.

| Slowest tests | Alone with the other suite, s | In the whole run, s |
| --- | --- | --- |
| `test_vector_index_of_256_shards_stays_within_the_limit` (185 s of CPU) | 233 | 406 |
| `large_text_build_of_unique_words_stays_within_256_mib` | not run | 299 |
| `test_loaded_and_cold_nodes_return_the_same_filtered_hits` | 87 | 252 |
| `test_loaded_and_cold_nodes_return_the_same_hits` | 105 | 223 |
| `test_queries_of_many_small_data_files_stay_within_the_limit` | 135 | 217 |
| `ordinary_and_skewed_rows_stay_within_the_limit` | 51 | 160 |

The whole run, in a fresh clone with downloaded packages, took 911 s:

| Phase | Start, s | Duration, s |
| --- | --- | --- |
| Tools and Python environment | 0 | 49 |
| `executable` | 49 | 314 |
| `lint`, which waits for Cargo's lock until `executable` ends | 49 | 411 |
| `test-install` | 49 | 467 |
| `test`: 1,446 Rust tests in 370 s, 1,151 Python tests in 444 s | 460 | 451 |
| `test-large` | 460 | 305 |
| `test-known-issues` | 460 | 271 |
| `test-operations` | 460 | 249 |
| `test-minio` | 709 | 48 |

The critical path is the compilation, Clippy, and then the one slowest Python test.

## Changes

| Change | Gain |
| --- | --- |
| xdist for all Python tests | 6,400 s of tests end in 460 s |
| The longest tests first (`--dist loadgroup`, the marker `slow`) | With `worksteal`, the slowest test started last, and the suite took 227 s longer than that test. Now it takes 38 s longer. |
| Concurrent phases | The five test targets sum to 1,324 s, and end in 451 s. `test-install` no longer delays them, which saves 56 s. |
| nextest | All binaries share one queue. Not measured by itself. |
| 8 integration binaries instead of 25, in eight crates | Not measured by itself |
| `CARGO_INCREMENTAL=0` | The workspace's crates compile in 30 minutes of CPU instead of 33, at different commits. `target` takes 6.3 GB with the release build, instead of 9.0 GB without it. |

A wrong guess was that the install tests compile in release mode several times. `cargo run` and both
forms of `cargo install` select the same features and share one build: the second test takes 51 s.

`.ci/count-jobs` derives each number of jobs from the cores and the memory. With 2 cores and 24 GiB,
the test phases run one at a time, with 6 or 8 Python processes. Only a part was run on 2 cores:
the 64 known issues in 170 s, and 393 other Python tests in 235 s. The whole run
used 194 minutes of CPU, so an extrapolation gives about 100 minutes there. Only less compilation or
cheaper tests can lower that; `lto = "off"` in the dev profile has not been tried.

## What failed under load

- `promises_hold_through_random_faults` requires a committed delete, and its 19 faults ended after 39
  versions without one. It now repeats its round of faults until each kind of write has committed.
- `build_status_is_a_retryable_error_while_the_store_is_unresponsive` got 47 responses of 429. At the
  end of its 15 s outage, the waiting queries enter admission at once, and a node without enough CPU
  took that backlog for an overload. Admission [now tells them apart](query-admission.md#a-backlog-is-an-overload-only-if-it-grows).
- On 2 cores, `test_healthy_node_answers_while_the_cache_disk_of_the_only_whole_replica_hangs` got one
  503 among 24 queries, two lease timeouts after its fault. It is unchanged. The faulty node was ejected
  in time. Each query of the other node read 2 MB from the store at low priority, and one that just
  met its timeout of 2 s had queued for 8 ms and run for 1.9 s. So the likely cause is a lack of CPU time.
- The slowest Python test took 406 s of the 420 s after which a test counts as hung. That limit is
  now 20 minutes, as in nextest. The time limits that tests assert are unchanged.
- The test of P50 passed as soon as it was strict. Load was not the cause: a missing head is now read
  twice, so a pause after the first read no longer forced the race. It now pauses the second.

## The move of the Python tests

`pytest --collect-only` listed the same 1,225 tests before and after the move, except for the renamed
test that a failed set-up is a failure. The names of the Rust test functions are equal too.

Expected failures that depend on peak memory, on a race or on recall are not strict. That of M21 for
a response that barely fits failed in one run, and passed in the other.

## Each suite on its own cores

That layout then failed three of four local runs, and refused a submission. Five suites and the release build ran at
once, each with jobs for the whole machine, so 32 cores were about five times oversubscribed. The product's
[low thread priorities](thread-priority.md) turned that into timeouts.

These are single runs on three cores of the shared machine. The compilations had ten jobs on any core.

| Phase | Jobs | Duration, s | CPU time, s | Its longest test, s |
| --- | --: | --: | --: | --: |
| The workspace's crates and tests, without the dependencies | 10 | 658 | 2,100 | |
| Clippy, with the dependencies | 10 | 81 | 565 | |
| 1,702 Rust tests | 4 | 972 | 2,660 | 317 |
| 1,764 Python tests, with the known issues | 6 | 939 | 2,310 | 104 |
| The large text build | 1 | 34 | 64 | |

A Python test uses 0.41 cores on average, so 1.5 jobs for each core leave slack. Both suites ran at or above that density. One Rust test
failed, for a [fault of `verify`](verify.md). Two Python tests failed because their source was newer than the executable.

| Option | Verdict |
| --- | --- |
| Fewer jobs on shared cores | Not built. A Rust test of an index starts a thread for every core, so the load of a job is not bounded. |
| One suite at a time | It is the layout below 24 cores. Each suite ends with one long test, during which most of 32 cores would be idle. |
| **Four lanes, each with a range of the cores** | `nproc`, nextest and Rayon follow the range, and no suite can starve another. |

The release build and the embeddings have no timeouts. They run at niceness 19 on all cores, and take the time in which tests wait, also on 2 cores. The summary now has each phase's CPU time.

The count gate takes 200 s on one core, so it starts first. The random fault tests briefly reserved two of nextest's slots, after the failure of `verify`. That lowered the load on a fault test, and was removed: with the fix, all three passed together beside a busy loop on three cores.

The 693 Python tests of the query tier, storage, writes, tools, the client and the known issues also ran in 6 processes beside 3 busy loops on three cores. None timed out.

**A proxy that slowed with the machine.** The Python harness found the process of a proxied connection in `/proc/net/tcp`. That took 42 ms of CPU with 7,000
sockets on the machine, for each attempt of a blocked process. It now asks the kernel for the one socket, in 0.2 ms. Beside 39,000 sockets and 9 or 20 busy loops on three cores,
`test_new_coordinator_finds_a_node_that_a_partitioned_one_cannot_reach` took 1.3 to 2.2 s longer with the old lookup, in four pairs of runs. Its query has a timeout of 3 s, so that is the likely cause of its
rare failures, but none of these runs failed.

### The first whole run

It passed in 705 s on 32 cores, while other work was using the machine too.

| Phase | Start, s | Duration, s | CPU time, s |
| --- | --: | --: | --: |
| `executable` | 0 | 268 | 4,998 |
| `release-executable`, at niceness 19 | 0 | 554 | 3,765 |
| `lint` | 268 | 94 | 552 |
| `test-rust`: 1,752 tests on 14 cores | 362 | 323 | 2,755 |
| `test-python`: 1,759 tests on 12 cores | 268 | 286 | 2,696 |
| The eleven others | | at most 111 | 587 |

The critical path is the compilation, Clippy and the Rust tests.

**Open: 2 cores.** The sum is 15,353 core-seconds, which extrapolates to 128 minutes there, against a limit of 90. That was not run. Compilation is 61% of it, so
cheaper tests cannot suffice: they would have to lose three quarters of their time. Neither `lto = "off"` in the dev profile, nor a less optimized build for `test-install`, nor a target directory that outlives the checkout has been tried.
