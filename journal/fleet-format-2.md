# Fleet runs of format 2 and the tier of row shards

[Scaling](../docs/scaling.md) has the machines and the scenario. This entry has the first runs; [later ones](fleet-loading.md) replaced them in the manual.

## Rehearsal: 48 workers, 24 stores, 6 query nodes

| 50M x 64 | Last task, s | Commit, s | Result |
| --- | --: | --: | --- |
| First build, twice | 23.4; 21.8 | 27.3; 27.5 | 1,087 bytes a row |
| Rebuild with 20,629 tasks | 37.3 | 42.8 | 0 of 238,949 queries failed; 1,783 bytes a row |
| The scenario | | 42.2 | **49,809 of 271,426 got 429** after the commit |

Catch-up segments had no calibration, so they were scanned whole, and a vector query took 42 ms. They now use that of their model's largest segment (`613dab6`). [The tier's entry](query-tier.md) has this fleet's other runs.

## 50M x 64 on 126 workers

Two of 128 workers had bad links from the start, and were left out. These runs chose the shard count and the pacing. They had no worker faults, and ended 15 s after the commit. No query failed.

| Shards | Pacing | Compaction, s | Last task, s | Commit, s | p99, ms |
| --: | --- | --: | --: | --: | --: |
| 4 | 4 ms; 2 loads | 12.1 | 36.4 | 76.2 | 40 |
| 4 | None | | 23.8 | 32.8 | 210 |
| 12 | None | 4.5 | 23.4 | 24.3 | 124 |
| 12 | 5 ms; 3 loads | | 18.0 | 21.5 | 58 |
| 8 | 5 ms; 3 loads | 4.4 | 24.9 | 31.5 | 68 |
| 8 | 5 ms; 3 loads | | 20.1 | 25.1 | 56 |

Their first build took 23.4 s with four shards. 5,000 queries a second that began right after it had a p99 of 5.4 s, because owners that were still loading columns counted as absent. That is fixed, and tested only in simulation.

The manual's runs used the code of `f29415a`, less a few commits that it was then rebased on.

| Target | Measured | Result |
| --- | --- | --- |
| No wrong or failed query | 0 of 2,441,553 in five runs | Met |
| Recall 0.95, `verify` clean, no orphan | 0.971 to 0.977; checked after two runs | Met |
| Commit in 25 s | 31.4, 26.5, 39.7 | **Missed** |
| p99 of 25 ms | 38, 31, 48 | **Missed** |
| The full mix, 50 ms | 273, and 71 before the build | **Missed** |
| Leader and a query node killed, 35 s | 51.9 | **Missed** |
| 1,700 store bytes a row | 1,603 to 1,680; 1,748 and 1,800 with a compaction. These omit two stopped workers and include the second build. | Met without compaction |
| 1,000 bytes with the planner's tasks | 1,073 | **Missed** |

`ddd0f73` ran the scenario **once** on the same machines, not alternately: last task 38.8 s, commit 80.9 s, 2,827 bytes a row, and 455,488 of 705,825 queries failed. It also failed 37% of the standard mix without any build. Its first build took 14.8 s against 15.5 s, and it does not wait for query nodes.

**What limits the time.** The workers use 15 core-microseconds a row, which is 6 s on this fleet, and the stores move about 130 GB, which is 10 s. The last task ends after 24 s. The commit follows 3 to 16 s later: text parts are merged last, and paced owners load them slowly. A compaction of eight tasks delays all other stages by 4 s.

**What limits p99.** Loading doubles the median. One query node lost 44% as much time to its host as it used, against a median of 9%, and it received a 24th of the queries. That fits the full mix's p99, which was equal for all kinds, but the records have no latency by node. A slow owner that answers pings is hedged only after a quarter of the query's remaining timeout.

## 250M x 768 on 126 workers and 80 stores

This is one run of `9656b7b`. **It did not pass.** Its record was lost; the figures are from the printed summaries.

| Target | Measured | Result |
| --- | --- | --- |
| Commit in 120 s | 130.6 s | **Missed** |
| 5,000 queries a second | Without a build, 18,396 of 25,396 got 429. The scenario ran at 1,000. | **Missed** |
| No failed query; p99 of 100 ms | 63 of 190,669 got 429; 851 ms | **Missed** |
| Recall 0.95, `verify` clean, no orphan | 0.975; clean in 113 s; 0 among 27,716 objects | Met |
| 25 core-microseconds a row | 19.0 | Met |
| 4,800 and 1,800 store bytes a row | 4,910; 1,962 with the catch-up and the second build | **Missed** |

The first build moved 1.8 TB, the query nodes' loading included, at about the stores' 100 MB/s each from disk. The rebuild moved about 0.7 TB, or 90 s at that rate. One machine generated the appended rows, and two coordinators wrote them: the large append was acknowledged after 96 s, and the small ones took a median of 40 s. The catch-up of the large one then took 27 s, mostly in a few partition tasks.

**A vector query takes 88 ms of CPU,** or 3.7 ms on each of 24 shards. In a profile of one node, `multiply_row` and the router took about 40% of the busy time, and scanning codes 13%. Every shard routes through the whole model and opens the same partitions, each of which holds a 24th of the rows. So the fixed costs are paid 24 times. [Vector search across shards](vector-sharding.md) measures routing once on the receiving node, and sharding vectors by partition.

## The estimate

For the rebuilds of the scenario that kept their leader, the estimated time was 26% too low to 10% too high. For the two first builds it was 13% too low (250M) and 68% too high (50M). The size of a text index and a node's share of the loading have changed in it since, without a new run. It now applies the clouds' default limits, under which a rebuild of 2 billion rows needs 8,800 GETs a second to end in 5 minutes. It has since taken its rates from [the table's last build](build-estimate.md).

The runs on 1,000 machines and on 2 billion rows were not started.

## The figures of release 0.3.0

The table had 50 million rows of 64 dimensions, on 128 one-core workers, 64 stores of 2 cores and 24 query nodes of 8 cores. The records are in `benchmarks/fleet/results/rebuilds.jsonl`.

Settings are the defaults, except that `task_row_count` is 7,500, which gives about 22,000 tasks. The load is 5,000 queries a second. Each row is one run, and earlier runs' appends had grown the table to 53 to 56 million rows.

| Run | Last task, s | Commit, s | Failed queries | p99 before; during, ms |
| --- | --: | --: | --- | --: |
| Standard mix | 15.2 | 17.9 | 0 of 390,277 | 52; 49 |
| | 15.1 | 18.0 | 0 of 390,744 | 23; 45 |
| | 15.0 | 20.3 | 0 of 402,553 | 26; 50 |
| Full mix | 16.4 | 25.6 | 0 of 430,883 | 89; 88 |
| Standard mix; the leader and a query node killed | 26.0 | 30.9 | 0 of 455,492 | 38; 64 |

Recall@10 of 200 queries is 0.962 to 0.978. After each run of the standard mix, `verify` was clean and no orphan remained. In the last, the client repeated 51 queries whose connection to the killed node broke.

![Attempts, faults and query latency during the second rebuild](../docs/images/rebuild.png)

The first build, with the planner's task size and no queries, takes 13.1 s.
