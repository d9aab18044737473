# Where the time goes

The job is a rebuild of three indexes under 5,000 queries a second, with two failing workers and 1.5% of the rows appended. **The table has 250 million rows, an eighth of the full size.** The full size needs [734 core-hours or more](fleet-eighth.md#a-plan-for-2-billion-rows), and 360 were left.

The figures are from one run of `8a400e2d`, the [third attempt](fleet-eighth.md#the-third-attempt): 50 workers and 80 stores of one core, and 66 query nodes of 8 cores. Its records are `benchmarks/fleet/results/eighth-third.jsonl`.

## The time and the limit

**The commit came after 340 s. The limit is 76 s, so the job took 4.5 times as long.** A worker's network runs on its one core, so transfers and computation add up.

| For each row | Amount | Best measured rate of one core | Core-microseconds |
| --- | --- | --- | --: |
| Read the vector once, and write the indexes once | 1,536 + 337 bytes | 170 MB/s, one TCP stream | 11.0 |
| [Int8 products](shuffle-speed.md#roofline-of-the-shuffle) | 693,000 | 300 G a second | 2.3 |
| [Split, sort and encode the text](build-speed.md#text-kernels) | 68 words | | 2.0 |
| 247.5 million rows on 50 cores | | | 15.3, or 76 s |

This omits the text's bytes, intermediate files, training and compaction. The stores and the query nodes could overlap their work with it.

## Phases

These records have no task's worker. So the columns give the time by which 50% and 90% of a phase's task time had elapsed, in seconds since submission, and not when its machines finished.

| Phase | Start | 50% | 90% | Last | Tail | Why the last were last |
| --- | --: | --: | --: | --: | --: | --- |
| `compact` | 0 | 5 | 10 | 15 | 5 | Not measured |
| `sample`, `train` | 15 | 25 | 31 | 41 | 10 | Not measured |
| `text` | 15 | 53 | 87 | 203 | 116 | The tasks after 130 s are those of appended rows, by their time. |
| `shuffle` | 41 | 159 | 220 | 290 | 70 | Not measured. From 240 to 255 s, fewer than 45 attempts ran on the 49 workers. |
| `partition`, `calibrate` | 45 | 272 | 290 | 303 | 13 | They wait for their shard's last `shuffle` task. |
| Loading and commit | 303 | | | 340 | | Waiting for the query tier. The stores' traffic had fallen from 6 to 0.4 GB/s by 318 s, so it was not loading bytes. |

## Shares of the time

Each is the role's median, over the whole rebuild and the 60 s after it, since the samples of single machines were not kept.

| Share of the cores | User | Kernel | Taken by the host | Waiting for disk | Idle |
| --- | --: | --: | --: | --: | --: |
| Workers | 36% | 25% | 10% | 0% | 27% |
| Stores | 5% | 24% | 10% | 0% | 61% |
| Query nodes | 38% | 16% | 11% | 0.4% | 36% |

The worker process had 40% of its core, and the network's tunnel and interrupts 21%. The 97 s after the last task are 24% of the period, which is nearly all of the workers' idle time. **So until the last task the workers were busy,** and a third of their CPU time went to the network. What they waited for was not measured.

## Queries

| Period, s | Median, ms | p99, ms |
| --- | --: | --: |
| Before the build | 24 | 130 |
| Whole run | 74 | 502 |
| 30 to 145, appends | 116 | 267 |
| 145 to 288 | 35 | 119 |
| 288 to 340, last tasks and commit | 171 | 389 |
| 340 to 400 | 138 | 312 |

The last four rows are medians of each second's figure. A shard's search takes about 3 ms of CPU. What the rest of a query's time consists of was not measured. Over half of the slow queries waited for one shard, whose hosts took 12.7 of its 48 cores.

## Question for a small cluster

Written before it started. **What do the median and the slowest 1% of the queries consist of, when idle, during appends, and around the last task and the commit?** One machine has neither the virtual disks, nor the network, nor the hosts of the fleet. So this has the conditions of each of its nodes, on a tenth of its cores: 2 shards of 23 million rows on 6 query nodes, 10 workers and 16 stores. The limit is 60 core-hours.

It took 21 core-hours, and its records are `two-shards.jsonl.xz`. The rebuild of `b7d5d9a6` committed after 173 s, at 2,500 queries a second. Their p50 was 14 ms and their p99 52, so the plateaus of over 100 ms did not recur. The extra CPU time of those periods did.

| Period | CPU a shard request, ms | The slowest 1%, largest parts in ms | What the profiles add, cores a node |
| --- | --: | --- | --- |
| Idle | 2.8 | Transit 17, compute 11, descheduled 6 | |
| Appends | 3.2 | Compute 12, transit 11, descheduled 10 | Further segments: `score_tiles`, `open_lists` and `find_lists`, 0.2 |
| Last task to commit, 21 s | 3.2 | Descheduled 18, queue 17, entry queue 16 | Filter codes, 0.6 |
| After the commit | 3.8 | Compute 19, descheduled 14, transit 5 | `RowMap::find_record`, 0.3 |

- **The typical query spent 5 ms in transit and 3 computing.** A ping between query nodes took 3 ms, with a p99 of 12 to 25 ms, and of 30 to 90 while they loaded.
- One node of six was `slow` nearly throughout: its host took 1.8 cores although it was idle. Its shard's other two nodes used up to 6.2 cores, against 4.1 in the other shard.
- Disk reads rose from 400 to 7,000 a second as the page cache shrank, which cost a request only 0.25 ms.

## Question for the large cluster

Written before it started. **With the limits on a slow store's reads, the new choice of replicas and the cheaper search, does a whole tier load at once, and does a rebuild of 250 million rows keep a p99 of 100 ms?** Only a fan-out to 11 shards on tens of hosts has shown those faults. The tier is 11 shards with 7 replicas, since the small cluster lost one node of six to its host. If that run passes, the one with failures follows; otherwise one at a lower rate. The limit is 323 core-hours.
