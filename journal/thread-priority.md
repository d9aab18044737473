# The priority of background threads

## Problem

CI failed with five timeouts of large queries and writes, while its 32 cores were about five times oversubscribed. Cheap queries passed.

Cold and expensive queries and loads ran at niceness 10, and bulk writes at 19, to protect the node's cheap queries. But a niceness applies against every thread of the scheduling group, and so against other processes. At 10 a thread gets a ninth of a normal thread's time, and at 19 a 68th. Any busy machine therefore made requests time out, even on a node that had no cheap query to protect.

Some tests had hidden this by starting each process in its own session. That helps only where Linux gives each session an autogroup, which it does not inside a CPU cgroup. A user who starts a node from a shell beside other work has no such session either. The harness no longer does it.

## Options

One node with two threads had two cores of a shared EPYC, whose load average was 50 to 90. All processes were in one session. The scan is 42 `ILIKE` patterns on 100,000 rows; the append is 60,000 rows of 64 dimensions with two indexes.

| Niceness of queries; of writes | Scan alone, s | Beside 8 busy loops | Append alone, s | Beside 8 busy loops |
| --- | --: | --: | --: | --: |
| 10; 19 | 1.1 | 17.4 | 0.8 | 41.0 |
| 5; 5 | 0.8 | 7.1 | 0.5 | 3.7 |
| 0; 0 | 0.8 | 3.9 | 0.4 | 1.2 |

That is one run each. The cost is that of cheap vector queries, at 200 a second, beside four clients of scans or two of appends. Each cell has two alternating runs of 6 s.

| Niceness | p90 beside scans, ms | p99 | p90 beside appends, ms | p99 |
| --- | --- | --- | --- | --- |
| 10; 19 | 7.8; 4.3 | 11; 8 | 12.0; 10.3 | 27; 19 |
| 5; 5 | 5.7; 5.9 | 11; 9 | 11.1; 10.6 | 18; 18 |
| 0; 0 | 7.0; 6.9 | 12; 11 | 14.4; 14.8 | 24; 28 |
| 5; 5, with a slice of 20 ms | 5.6; 3.3 | 11; 9 | 11.1; 13.9 | 19; 47 |
| 0; 0, with that slice | 7.4; 7.5 | 13; 12 | 12.4; 13.1 | 21; 23 |

A long slice (`sched_setattr`) should let a waking query preempt a background thread at any weight. It gained nothing that these runs can show.

A constant of 5 looked free, but not on a saturated node. These are the queries that eight closed-loop clients completed in 3 s, in three alternating runs.

| Niceness | Alone | Beside scans | Beside appends |
| --- | --- | --- | --- |
| 10; 19 | 2,634; 2,498; 1,984 | 2,338; 2,467; 2,253 | 2,373; 3,024; 2,400 |
| 5; 5 | 2,021; 2,551; 2,060 | 1,832; 2,181; 1,772 | 1,900; 2,102; 1,942 |

## Choice

A background job starts at niceness 5, or at 10 while cheap jobs use over a quarter of the process's cores. That share is CPU time, because other processes lengthen a job's wall time, and would cause the very starvation. The niceness is relative to the main thread, so a thread that a background thread starts does not add to it.

An unprivileged thread cannot raise its priority again. That rules out aging a starved job, and a pool thread stays at 10 until it exits, after 10 s without a job. The threads of the store's sockets stay at 5. Workers under `stagedex up` [keep their niceness](worker-priority.md) of 10, since they must yield to other processes.

With this rule, two later runs beside 8 busy loops took 6.2 and 5.3 s for the scan, and 2.6 s for the append. The saturated node completed 2,139, 2,792 and 2,223 queries alone, 2,425, 2,275 and 2,375 beside scans, and 2,168, 2,202 and 2,495 beside appends. These runs did not alternate with the others. Four of the five tests that had failed were then run beside 6 busy loops on three cores, and passed.
