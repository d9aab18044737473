# Scripted faults on real processes

## Problem

The simulation runs the protocol with fake indexes and a fake transport. It cannot see a bug in the
HTTP layer, the executor, the real index files or a process's resource use. Random faults on real
processes can, but a small build lasts about 100 ms, so a random signal seldom lands in a given window,
such as between a seal and its commit.

## Choosing the moment of a fault

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Poll the build's progress, then send a signal | Needs large tables to widen the window, and still misses on a loaded machine |
| Failpoints in the binary | The tested binary would differ from the released one, and a failpoint cannot deliver a write after its process has died |
| A proxy for each process that holds store requests | Chosen. Every step of the protocol is a store request, and the proxy can decode it, for example to hold only the swap that closes one build. |

A held request is forwarded even after its sender has gone, which is what makes a write late. A hold
applies to retries too; otherwise the store client's timeout would end it after 3 s. To know that a
version would have expired without its pin, a test drops a control table and waits for its sweep.

The query load and the model are those of `stagedex-check`. Its model ends at a drop, so the tests of a
drop use another table or run without load, as do those of damaged committed files and cache entries.

## Bugs found

| Test | Bug | Fix |
| --- | --- | --- |
| `node_that_pauses_past_its_pin_reports_no_damage` | A query that named no version got a non-retryable 410 after its node had paused past the pin | It gets a retryable 503 |
| `damaged_record_of_a_dead_query_node_stops_no_other_node` | One damaged membership record stopped every query node from starting, and nothing removed it | A reader deletes it |
| `damaged_task_outputs_are_recomputed` | A partition file with flipped bits was committed and replaced a good index. The leader checked only sizes, and the prefetch's error was only logged. | The leader verifies up to 32 MiB itself, and acts on the prefetch's error. A larger build that no node prefetches can still commit such a file. |
| `large_text_build_of_unique_words_stays_within_256_mib` | A worker peaked at 364 MiB under a limit of 256 MiB. The earlier test measured one task's heap on 80 MB, not the process. | With the worker's new memory accounting, the peak is 120 MiB |

One wrong guess: the damage test first waited for a worker to read a partition file. No task reads
one, which is how the third bug came to light.

## Whether the tests can fail

One run had three patches of `tests/guards` applied together: `attempt-keys`, `pin-wait` and
`list-before-read`. Both tests of late outputs failed, as did both of slow queries and
`commit_between_the_steps_of_a_sweep_keeps_its_files`. The run does not show which patch broke the last.

## Delay from a failover

The lease timeout was the default 10 s, so the target is 20 s. The cluster had two coordinators and
two workers, 5,000 rows and 30 queries a second, in a development build on a 32-core machine with a
load average of about 40. The leader got the signal while the shuffle's writes were held. The delay
is the time from then to the acknowledged commit, less the same time without a fault (0.11 to 0.15 s).

| Signal | Delay in three runs | Failed queries |
| --- | --- | --- |
| SIGKILL | 8.8, 9.3 and 9.6 s | 0 |
| SIGSTOP | 9.5, 10.9 and 13.1 s | 0 |

A delay can be under the lease timeout, because the standby counts from the last renewal that it saw.
A paused leader's connections stay open, so its workers must find the successor through the store.

## Cost

On that machine the 40 tests take 26 to 29 s with six clusters at once, and 64 s on two cores. The
test of 1 GB of text takes up to a minute and writes several gigabytes, so `make test-large` runs it.
