# Verifying a version on the workers

**Problem.** `verify` read every file on one node. For 52 million rows at 260 MB/s that took over
3 minutes, and the run on 996 machines lost a store before it ended. Two billion rows of 768 dimensions
would take hours.

| Option | Verdict |
| --- | --- |
| All query nodes return the rows of each file, and one node marks them in a bitmap | Built first. It loads the links of the serving tier. By arithmetic, three indexes of 2 billion rows send 6 to 12 GB of addresses to one node, which holds 750 MB of marks. |
| The same on the workers | Not built: the addresses would pass through the coordinator. |
| Workers shuffle the addresses through the store | Not built: a read would need a transaction, and a read-only key would cause writes. |
| **Workers return one checksum for each segment** | A task's output is tens of bytes for each segment, whatever its row count. |

The checksum is the build's: a count and a sum of 64-bit hashes of the addresses. An index also holds rows
that were deleted after its build, so a task reads its segment's deletion files and omits those rows. Tasks
grow with the number of those files, so that reading them takes at most about half of a task's time.

**Naming the rows.** Checksums were first rejected because a mismatch names no row, so that an exact check
would remain as a second implementation. That was wrong: the same tasks do it with a finer grouping. A second
round reads one defective segment of each index and groups by fragment; a third groups one fragment by row.
Other defective segments and fragments are reported with their counts. A sound version takes one round.

**No transaction.** The tasks write nothing, so the leader schedules them as a build without a log, and gets
leases, backups and retries for free. The query node holds the pin. A change of leader restarts the round's [unfinished jobs](bugs/h131-verify-starts-over.md).

**Without workers.** `verify` must work with every coordinator down. When the leader does not answer or has
no responsive worker, the query node runs tasks itself for 10 s, and then offers the rest again. A read that
the store refuses fails the attempt, so one worker's wrong credentials cannot make a version look damaged.

**A small version does not wait for slow workers.** `promises_hold_for_nulls_and_every_format` sends 1.6
verifications a second, and under CPU load some took over its 12 s. The first guess was the low priority of the
node's threads. The logs of a failed run showed that the requests had instead queued for up to 9 s on three workers
of one thread, until a change of leader discarded their results, and all fell back to the nodes at once. If a node
could finish a round within its 10 s, it now waits for the workers only as long as that would take, and at least 1 s.
Running every small version locally was rejected: the tests of faults would no longer reach the workers' path.
Beside 10 busy loops on three cores, in two alternating runs each, the slowest answer of a healthy node took 8.8 and
11.5 s before, with two timeouts in the second run, and 5.6 and 8.9 s after, with none.
