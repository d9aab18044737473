# H127: a slow cache disk of an only owner refused most queries

Found by [the run with 2 billion rows](../fleet-full-size.md).

**Symptom.** One cache disk served 130 to 400 of the 900 reads a second that were needed. Its node stayed `healthy` with idle cores, and refused 30 to 80% of all queries.

**Cause.** Cheap jobs held their slots while they waited for the disk, so the disk's rate was the node's. Nothing let a job read from the store what was on the disk.

**Fix.** A job frees its slot while it waits for the disk; up to 64 of a class do so at once. Once four jobs have each waited for 50 ms, and longer than four have for the store, the content of the disk counts as not cached. A cheap job then runs again as a cold one, and reads the store. The disk keeps the share that it can serve, since jobs use it again as soon as its queue is shorter. A node whose heads are stale does not bypass the disk.

| Rejected, without building | Why |
| --- | --- |
| An impairment for a slow disk | It moves tasks to other owners, and there are none. |
| A fixed number of jobs for the disk, and the store for the rest | A healthy disk under load would send queries to the store. |
| The age of the oldest read | One large read of a load would trigger it. |
| Declining the task, so that another replica runs it | If all disks are slow, each query would run four times. Routing already avoids a node by the time of its jobs, which includes their waits. |

One node of two threads had its refine codes on a disk that was limited to 300 reads a second, where 40 queries a second needed 14,000. These are three alternating runs of 800 queries, with a timeout of 10 s. The new program was a test build, and the old one a release.

| | Failed | Median, ms | CPU time of a query, ms | Read from the store |
| --- | --- | --- | --- | --- |
| Before | 759, 762, 763 | | | 0 |
| **Now** | 0, 0, 0 | 23, 20, 24 | 12.0, 12.4, 14.4 | 5.6 MB a query |
| Now, with a healthy disk | 0, 0, 0 | 5, 5, 4 | 4.0, 3.9, 3.5 | As before |

The few queries that kept the disk busy took up to 4 s. With a healthy disk and test builds of both programs, a query took 3.7, 3.9 and 3.9 ms of CPU time before, and 4.4, 3.6 and 4.3 ms now, on a busy machine.

**Test.** `test_only_owner_answers_from_the_store_while_its_cache_disk_hangs`.

**Cost.** A query that bypasses the disk repeats its search, and reads 64 KiB from the store for each row. A node with `--cache-dir` may start 64 more threads. If an outage of the store begins while the disk is congested, the queries of the first 3 s wait for the store. With both a slow disk and no store, the 65th waiting job keeps its slot.

It has not run on a fleet.
