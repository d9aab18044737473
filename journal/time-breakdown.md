# Where the time goes

The job is a rebuild of three indexes under 5,000 queries a second, with one worker killed, one paused for 40 s, and 1.5% of the rows appended. **The table has 250 million rows, an eighth of the full size.** [The full size](fleet-full-size.md) has its own tables.

The figures are from one run of `13f6f06f` with thin LTO: 50 workers and 90 stores of one core, and 11 shards on 77 query nodes of 8 cores. They are virtual machines on shared AMD EPYC hosts, whose speeds differ by a factor of two, and their network is a tunnel on their own cores. [This command](../benchmarks/fleet/README.md#where-the-time-goes) prints the tables, with a few more rows:

```sh
python3 -m benchmarks.fleet breakdown benchmarks/fleet/results/eighth-fourth.jsonl.xz \
  --name plain --limit-microseconds 15.3 --split 135
```

## The time and the limit

**The commit came after 322 s. The limit is 76 s, so the job took 4.2 times as long.** A worker's network runs on its one core, so transfers and computation add up.

| For each row | Amount | Best measured rate of one core | Core-microseconds |
| --- | --- | --- | --: |
| Read the vector once, and write the indexes once | 1,536 + 337 bytes | 170 MB/s, one TCP stream | 11.0 |
| [Int8 products](shuffle-speed.md#roofline-of-the-shuffle) | 693,000 | 300 G a second | 2.3 |
| [Split, sort and encode the text](build-speed.md#text-kernels) | 68 words | | 2.0 |
| 247.5 million rows on 50 cores | | | 15.3, or 76 s |

This omits the text's bytes, intermediate files, training and compaction. The stores and the query nodes could overlap their work with it.

## Phases

Times are seconds since submission. The shares are of the workers' cores, or for loading of the query nodes', from a phase's start to its 90%. Phases overlap. "No task" includes the killed worker, which is 2%. A task that "started late" took its usual time, after it had waited for its inputs or for a worker.

| Phase (tasks) | Start | 50% | 90% | Last | Computing | Network and kernel | Disk | Stolen | Idle | Why last (tasks) |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- | --- |
| compact (625) | 0.1 | 11.8 | 12.6 | 14.1 | 17% | 45% | 0% | 18% | 20%: store writes 7%, store reads 7%, no task 6% | started late 4, store reads 1 |
| sample (50) | 14.6 | 15.7 | 16.4 | 16.8 | 20% | 28% | 0% | 11% | 41%: store reads 30%, store writes 12% | store writes 3, started late 1 |
| text (220) | 14.6 | 100.3 | 114.3 | 121.9 | 32% | 32% | 0% | 11% | 26%: no task 14%, store reads 7%, store writes 5% | started late 3, descheduled 1, store writes 1 |
| train (164) | 16.8 | 29.8 | 30.4 | 37.8 | 38% | 38% | 0% | 12% | 12%: store reads 8%, store writes 3% | started late 5, store writes 1 |
| appended rows (445) | 37.8 | 203.5 | 207.8 | 208.2 | 41% | 31% | 0% | 12% | 16%: no task 9%, store reads 4%, store writes 3% | started late 5 |
| shuffle (429) | 79.3 | 240.9 | 263.3 | 280.8 | 41% | 31% | 0% | 12% | 15%: no task 6%, store reads 6%, store writes 3% | store reads 4 |
| scalar (121) | 203.2 | 213.8 | 233.9 | 234.0 | 42% | 30% | 0% | 11% | 17%: store reads 9%, store writes 5%, no task 3% | started late 3 |
| partition (374) | 246.8 | 288.6 | 290.6 | 296.3 | 24% | 32% | 0% | 11% | 34%: store reads 18%, no task 11%, store writes 5% | started late 3, store writes 1 |
| all tasks (2525) | 0.1 | 290.4 | 297.5 | 297.9 | 34% | 31% | 0% | 12% | 23%: no task 12%, store reads 7%, store writes 4% | started late 3, store reads 2 |
| loading (77 query nodes) | 9.7 | 309.7 | 316.2 | 329.1 | 29% | 15% | 1% | 13% | 43% | their cores: computing 45%, idle 36%, network and kernel 16%, stolen 3% |

The last query node was busy, not slow: its host took only 3%. The commit did not wait for it.

| Machines, to 297.5 s | Computing | Network and kernel | Disk | Stolen | Idle | MB/s in; out | MB/s read; written |
| --- | --: | --: | --: | --: | --: | --: | --: |
| store (90) | 1% | 30% | 0% | 15% | 54% | 7; 52 | 10; 8 |
| worker (50) | 34% | 31% | 0% | 12% | 23% | 33; 13 | 0; 0 |
| query-node (77) | 28% | 15% | 1% | 13% | 43% | 45; 7 | 5; 11 |

## Queries

None of 1,916,543 failed, and 362 of 383 seconds had a p99 of at most 100 ms. The slowest query took 6.6 s. The last append ended at 124 s. The parts are measured by the query nodes, as means over ranges of latency that double, and omit the client's own round trip.

| Queries | p50, ms | p99, ms | The typical one, ms | The slowest 1%, ms |
| --- | --: | --: | --- | --- |
| Idle | 21.5 | 62.6 | transit 6.4, compute 2.6, handoff 0.8, descheduled 0.7, plan 0.6, hedge_delay 0.3, entry_queue 0.3 | transit 19, compute 14, hedge_delay 10, descheduled 5, entry_queue 3, restart 2, handoff 2, plan 1 |
| Whole run | 23.7 | 77.2 | transit 9.5, compute 4.3, descheduled 2.6, handoff 1.3, hedge_delay 1.1, later_rounds 0.9, plan 0.8, disk 0.8, entry_queue 0.5 | transit 21, entry_queue 18, compute 18, hedge_delay 17, descheduled 7, later_rounds 7, disk 4, restart 3, queue 2 |
| 0 to 135 s | 25.2 | 74.2 | transit 10.4, compute 4.0, descheduled 2.7, handoff 1.3, hedge_delay 1.1, plan 0.8, disk 0.6, entry_queue 0.6 | transit 26, compute 18, hedge_delay 15, entry_queue 12, descheduled 8, later_rounds 4, restart 3, disk 2, handoff 2 |
| 135 to 298 s | 23.9 | 72.1 | transit 9.4, compute 4.2, descheduled 2.6, handoff 1.3, later_rounds 1.2, hedge_delay 1.0, disk 0.8, plan 0.8, entry_queue 0.5 | transit 21, hedge_delay 17, compute 14, entry_queue 13, later_rounds 9, descheduled 6, disk 4, restart 2 |
| 298 to 322 s | 20.9 | 62.7 | transit 8.1, compute 4.5, descheduled 2.6, later_rounds 1.4, hedge_delay 1.3, handoff 1.2, disk 1.1, plan 0.8, entry_queue 0.5 | hedge_delay 23, descheduled 13, entry_queue 13, transit 12, compute 11, queue 11, later_rounds 8, disk 7, plan 3 |
| 322 to 383 s | 19.4 | 56.8 | transit 5.6, compute 3.1, descheduled 0.8, handoff 0.8, plan 0.6, disk 0.4, hedge_delay 0.3 | entry_queue 45, compute 29, transit 14, hedge_delay 11, restart 5, later_rounds 5, descheduled 5, disk 3 |

With the leader killed at 61 s, a query node at a third of its speed from 101 to 161 s and another killed at 181 s, **the p99 was 117 ms, which misses the target** (`--name faults`). The commit came after 339 s, and none of 1,850,228 queries failed. The median second's p99 was 92 ms before any of those faults, 93 with the slowed node, and 127 in the 35 s after the kill. It was 74 in the plain run, so about half of the rise preceded the faults. The likely cause is that this run began with the first one's appended segments, at 40 ms of CPU a query instead of 34. The budget ended its queries 30 s after the commit, not 60.

## What stands in the way

| Obstacle | Measurement | Next step |
| --- | --- | --- |
| **Workers spend as much CPU time on transfers as on computing,** and their hosts take 12% | 34% computing, 31% network and kernel. They move 2,843 bytes a row, of which 1,873 are necessary. | Workers with a network interface of their own; fewer intermediate bytes |
| Computation is 4.7 times the kernels' limit | The workers' user time is 20 core-microseconds a row, against 4.3. On the small cluster's faster hosts it was 13. | A profile of a worker on the fleet |
| **The leader granted no task of the build from 59 to 78 s** | Ready `text` and `shuffle` tasks waited, while the workers holding one fell from 49 to 4 and their cores became 82% idle. Leases resumed 20 to 100 ms apart. That cost about 10 s. **The cause is unknown, and it has no test.** It fell within the worker's pause and the appends; the first build had no such gap. | Replay that period in the scheduler's simulation |
| The tail of `shuffle`, 40 s from 50% to the last | A task takes 28 s. The last six took 38 to 59, and waited 13 to 26 s for reads. Six stores then had at most 26% of their core idle, and the median one 52%. | Smaller last tasks; backups cannot avoid a slow store |
| 24 s from the last task to the commit | At 300 s all query nodes had something left to load. In those seconds their load threads used 0.6 cores a node, most for [filter codes](#question-for-a-small-cluster). | Let the workers compute them |
| The typical query spends 9 ms in transit and 4 computing | A ping between query nodes takes 3 to 5 ms, with a p99 of 20 to 60, and a query waits for the slowest of 11 shards. | Fewer shards, on larger machines |
| **Planning sometimes waits for over a second on a node with idle cores** | `entry_queue` is 18 ms of the slowest 1%, and 64 with faults. All 22 logged waits of over a second were in three stalls of a cache disk, with 60 to 180 pending reads; two followed writes of 200 MB/s. We infer that searches blocked every query thread. Other replicas take over their tasks, but not that node's planning. The shorter waits were not traced, and it has no test. | Plan on threads that never read the disk |
| A query costs 34 to 48 ms of CPU, against a goal of 20 | The profile is flat: the largest function, `scan_tiles`, has a tenth of a node's CPU time. Appended segments double `score_tiles`. | Fewer shards; merges that leave one appended segment |

## One machine

`feab545c` and `8bb0fe29` ran the [jobs of one machine](../docs/build-performance.md#the-main-job-on-one-machine) alternately, on 32 cores of an AMD EPYC without AVX-512. In the three rounds the cores waited 3, 106 and 4 s for the host with the first, and 21, 67 and 56 s with the second.

| Job | Revision | Commit, s | p99, ms | Failed queries |
| --- | --- | --- | --- | --- |
| 20M x 64, 5,000 a second | `feab545c` | 19.6; 32.3; 25.2 | 21; 53; 23 | 0 |
| | `8bb0fe29` | 15.7; 19.2; 17.5 | 20; 22; 20 | 0 |
| 8M x 768, 2,000 a second | `feab545c` | 14.8; 14.5; 15.5 | 27; 27; 27 | 0 |
| | `8bb0fe29` | 12.9; 22.3; 13.5 | 25; 45; 26 | 0 |
| 8M x 768, 5,000 a second | `feab545c` | 25.2; 32.2; 24.0 | 34; 52; 30 | 0 |
| | `8bb0fe29` | 35.2; 38.1; 57.5 | 61; 398; 395 | 0; 2,863; 14,720 |

**The last two rows are no fair comparison, and do not exclude a regression.** Only the later revision ran beside `fleet monitor`, which sampled five times a second. `9b4bdad1`, without it, [took 29 to 32 s and failed no query](vector-search-stalls.md#a-saturated-machine-gains-nothing), like `feab545c` beside it.

This is the first run of the last row. The shares are of all processes together.

| Phase (tasks) | Start | 50% | 90% | Last | Computing | Network and kernel | Stolen | Idle | Why last (tasks) |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| text (16) | 0.1 | 9.5 | 14.0 | 15.8 | 90% | 8% | 0% | 2% | descheduled 1 |
| train (66) | 0.6 | 3.8 | 4.1 | 4.4 | 87% | 8% | 0% | 5% | descheduled 1, other tasks on its worker 1, started late 1 |
| shuffle (96) | 4.4 | 24.7 | 25.8 | 26.2 | 91% | 6% | 1% | 1% | started late 3 |
| partition (64) | 26.4 | 30.4 | 30.8 | 30.9 | 88% | 7% | 1% | 4% | started late 3 |
| all tasks (334) | 0.0 | 30.4 | 30.9 | 31.0 | 89% | 7% | 1% | 3% | started late 2, more work 1 |

The machine is busy and has no tail. The query node used 742 core-seconds, or 4.0 ms a query, and the workers 251. So the cost of a query stands in the way of 15 s, for which it may be [3 ms](worker-priority.md#the-roofline-that-remains).

## Against the third attempt

| | Third attempt, `8a400e2d` | Now |
| --- | --: | --: |
| Query nodes; stores | 66; 80 | 77; 90 |
| Last task; commit, s | 303; 340 | 298; 322 |
| p50; p99, ms | 74; 502 | 24; 77 |
| CPU a query, before and during the build, ms | 37; 44 | 34; 42 |
| Loading the tier at once | Stalled for 200 s | 2.75 TB in about 300 s |

The tier is a sixth larger, the hosts differ, and the choice of replicas, the search and the store's reads all changed. So this run cannot say what each change gained. The first version of this table (`db606f66`) came from that attempt's records, which had no task's worker and no parts of a query.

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

Yes to both, as above. It took 323 core-hours: 35 for the upload and the first build, 110 to add and load the tier, 83 and 84 for the two rebuilds, and 11 to fetch the records and verify. `verify` of the last version was clean, and no orphan remained. The first rebuild's version was not verified.
