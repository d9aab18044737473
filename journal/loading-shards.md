# From the last task to the commit

## Problem

In the main job, 50 million rows on 400 workers, the last task ended at 23 s and the commit came at 49. The build had
chosen 2 shards, so each of 24 nodes loaded 7 GB at about 200 MB/s. The target for the whole job is 20 s.

## The limit is a node's own link

Such a machine receives [383 MB/s at most, and 305 with a ping's p99 under 10 ms](query-replica-sets.md#the-network-first).
The [full-size run](fleet-full-size.md) saw 250 to 320. Loading itself takes about 2 core-seconds a GB, most of it the first touch of memory.

| Shards x owners | A node's share, GB | At 300 MB/s, s | All nodes, GB | For each of 48 stores, s at 100 MB/s |
| --- | --: | --: | --: | --: |
| 2 x 12 | 7 | 23 | 168 | 35 |
| 4 x 6 | 3.5 | 12 | 84 | 18 |
| 8 x 3 | 1.75 | 6 | 42 | 9 |

Only the last row can overlap a job of 20 s, whose first final files take several seconds.

| Option | Verdict |
| --- | --- |
| Replicas load from each other | Not built. It relieves the stores, but 7 GB still cross each node's link. |
| Only the owners that the commit needs load first | Not built, for the same reason. |
| Load files as they are finished | The tier already did. Their [filter codes](bugs/h128-filter-codes-after-the-last-task.md) did not. |
| Commit before positions and refine codes are loaded | Not built. Positions are only 19% of the bytes, and the queries after the commit would read the store. |
| Eight shards, of which each node later holds four | Not built. Queries would end up asking two nodes, but all 168 GB would still move, for 30 s in which they ask eight. |
| More shards | Built in `9b6fda82`, and [removed after a fleet ran it](#on-a-fleet) |

## Both sides of more shards

Twelve query nodes ran on four shared cores, each in a network namespace behind a `tbf` queue of 25 MB/s. They served a million rows at 50 queries
a second, so one shard on 12 nodes stands for two on 24. Each figure is one rebuild by `afdc1921`; the counts were not alternated.

| Shards | Last task, s | From then to the commit, s | p99, ms |
| --- | --- | --- | --- |
| 1 | 18.7, 9.7, 12.1 | 5.9, 4.5, 3.1 | 83, 80, 86 |
| 2 | 8.6, 9.5, 7.6 | 1.2, 1.3, 1.4 | 166, 154, 161 |
| 4 | 7.6, 7.9, 7.9 | 1.6, 1.5, 1.8 | 174, 168, 153 |

Once loading keeps up with the workers, further shards gain nothing. The p99 is that of this model's queue, which holds 80 ms, and which a
query crosses twice if it asks another node. It shows only that such queries depend on the pacing.

| 6.25 million rows, 400 queries a second, a node for each shard | 2 shards | 4 | 8 |
| --- | --- | --- | --- |
| CPU a query, ms | 3.4, 3.1, 3.1 | 5.1, 5.7, 5.1 | 8.7, 9.3, 8.7 |

**A shard costs each query 0.9 ms here,** on contended cores and with the nodes' idle work. On a fleet at 5,000 a second it was
[0.45 ms](shard-count.md): 4.8 ms in 3 shards and 7 in 8. So the main job pays about 60% more CPU time for each query, for good, to commit
about 20 s sooner. [Earlier fleets](fleet-loading.md#50m-x-64-on-128-workers) with 8 shards committed 3 to 9 s after the last task when their hosts were calm, at a p99 of 30 to 50 ms.

## The rule that was tried

The time of the tasks is proportional to rows / threads, and that of loading to rows / shards. So the shards follow the worker threads, whatever the table's size.

| Limit | Reason |
| --- | --- |
| One shard for each 50 threads | 400 threads wrote 14 GB, most of it in about 10 s. That is 175 MB/s for 50 threads. A build on one machine gets no further shard. |
| At least 1 GiB a shard | Less saves only a few seconds. |
| One owner more than `replica_count` | The commit needs two, and so does not wait for the slowest of all nodes. |
| At most 8 | A query waits for its slowest shard. The table of 2 billion rows needs as many for memory, so nothing changes for it. |
| **Only in a table's first build** | A rebuild that raised the cost of queries could overload the tier. A test of its utilization would not be safe, since rebuilds run at night. |
| A rebuild keeps such shards, whatever its workers | One build on few workers would otherwise remove them for good. |

## The CPU time of a loaded byte

A rebuild of 6.25 million rows cost a node's load threads 6.7 core-seconds for 1.8 GB: 2.5 to clear new pages, 1.3 to receive, verify and copy, and 2.2 for filter codes.
The first two overlap the build. Receiving directly into the final buffer would save at most a tenth, so we did not build that.

With `--cache-dir`, a resident file was downloaded to the disk, and then read and verified again. One download now feeds both, so a slow disk is never read for it.
These are the core-seconds of a node that loads that table's 3.3 GB, alternately, without link-time optimization, on a busy machine.

| | Without a disk | With one |
| --- | --- | --- |
| Before | 10.1, 8.4, 7.8 | 9.0, 11.6, 9.8 |
| One download, and the faster filter codes | 5.4, 6.6, 6.8 | 8.7, 8.2, 8.8 |

The noise is as large as the gain of the single download, so **that gain is not shown**.

## On a fleet

We expected a commit 2 to 4 s after the last task. [It came after 1, 22 and 37 s](fleet-400-workers.md), and the p99 was 82, 509 and 672 ms, against 55, 80 and 174 with four shards. The model had equal nodes; the fleet's hosts took up to 60% of some, and three owners cannot absorb that. A build may be slowed and a query may not, so the count follows memory alone again. `shard_count` still chooses more, which suits dedicated machines.
