# Hedging, pacing, and the fleet runs after them

**Problem.** In [the first fleet runs](fleet-format-2.md) the commit followed the last task by up to 16 s, loading raised p99, and one slow machine set the tail.

## Options on six query nodes

18.75M x 64 rows in 3 shards, 3,300 queries a second, 16 workers and 12 stores. Each row is one rebuild whose last task ended after 20 to 23 s. The idle figures show the threading option, and the others the pacing. Idle p99 varied by more than any option's effect.

| Threads | Fewest loads x step | Idle CPU, ms | Idle p50; p99 | Commit after the last task, s | p99 during it |
| --- | --- | --: | --- | --: | --: |
| 4 async threads, no hedging | 3 x 8 MiB | 2.68 | 6.3; 49.9 | 0.8 | 20.2 |
| 8, which also run cheap jobs | 3 x 8 MiB | 2.49 | 7.4; 25.4 | 2.0 | 23.2 |
| 1 | 1 x 4 MiB | 2.59 | 8.8; 37.6 | 14.2 | 22.9 |
| 2 | 2 x 1 MiB | 2.64 | 6.4; 13.6 | 3.4 | 16.4 |
| 4 | 1 x 0.5 MiB | 2.63 | 5.7; 17.1 | 3.8 | 18.6 |

- **Small steps stay.** They load faster than one large step at no higher latency. A cloud charges by request, so pacing now controls a window of bytes, and steps grow to 8 MiB on a network without delay.
- **Jobs on the async threads were dropped.** We had expected thread switches to be most of the runtime's 0.9 ms a query. They are 6% of a query; the rest of that profile is flat.
- **Hedging stays,** for a tenth of the tasks at most. It hedged 3% of one node's requests. The simulation shows that it hides a stall of 200 ms; this table is too noisy to give its gain. At first a hedge could go to a partly loaded replica, which reads the store. A failover after a stall of 30 ms still can. That is probably why `node_without_its_files_leaves_them_to_other_nodes` failed in 2 of 46 runs with ten copies of its suite at once.

A rehearsal with 48 workers and nine nodes of 4 cores (`c6819e4`) committed after 19.9 and 21.3 s, with no failed query and a p99 of 33 and 31 ms.

## 50M x 64 on 128 workers

All runs are the whole scenario on one fleet, in this order. The table grew by 1.5% in each. No query failed or was wrong, recall was 0.962 to 0.978, and every run but the full mix was verified and had no orphan.

| Code | Last task, s | Commit, s | Estimate, s | Idle p99, ms | p99 | Workers' bytes a row |
| --- | --: | --: | --: | --: | --: | --: |
| `fb35c0d` | 14.7 | 47.8 | 21.4 | 70 | 77 | 1,846 |
| | 15.1 | 24.0 | 47.5 | 26 | 42 | 1,582 |
| | 13.8 | 20.8 | 23.7 | 17 | 30 | 1,541 |
| | 15.4 | 21.6 | 20.6 | 22 | 30 | 1,526 |
| With `e648f53` on the query nodes | 15.2 | 17.9 | 21.3 | 52 | 49 | 1,475 |
| | 15.1 | 18.0 | 17.6 | 23 | 45 | 1,479 |
| | 15.0 | 20.3 | 17.7 | 26 | 50 | 1,489 |
| The same, full mix | 16.4 | 25.6 | 19.9 | 89 | 88 | 1,539 |
| The same, leader and a query node killed | 26.0 | 30.9 | 25.3 | 38 | 64 | 1,682 |

In the first run the hosts were busy, and pacing probably took other nodes' slow pings for its own queue. `e648f53` uses the fastest of four pings, and doubles the least window to 8 MiB. **That is a trade:** against the three calm runs before it, the commit is about 3 s earlier and p99 about 14 ms higher. The two were not alternated, and the two parts of the change were not separated.

| Target | Result |
| --- | --- |
| Commit in 25 s; 35 s without the leader | Met; the full mix took 25.6 |
| p99 of 25 ms; 50 for the full mix | **Missed.** Without any build it was 17 to 70, and 89. Hosts took up to 27% of a node's time, and no hedge helps the queries that enter at such a node. |
| 3 ms of CPU a query | **Missed:** 6.8 to 7.6 in 8 shards, and 4.8 in 3, where p99 was 18 to 101 ms by node, with a median of 20 |
| 1,700 bytes a row; 1,000 with the planner's tasks | Met in eight of nine; **missed** at 1,007 and 1,020 |
| An estimate within 30% | Met in seven of nine. It misses the slow run, and then repeats it. The first build, 13.1 s, was estimated 34% too high. |

`ddd0f73` was not run again. The rebuild from 8 shards to 3 took 40.8 s without queries.

## 250M x 768 on 128 workers and 80 stores

One run of `b1ec8b9`; its first build committed after 234.6 s, and its rebuild under 1,000 queries a second after 321.5 s, with 13,199 of about 60,000 queries refused in the next minute. [A later run](fleet-eighth.md) replaced it in the manual. **It did not pass,** and was stopped before `verify` ended. The estimates were 160 s for 235 and 184 s for 322.

| Load on 12 shards, without a build | Refused | CPU a query, ms |
| --- | --- | --: |
| Standard mix, 5,000 a second | 13,781 of 40,695 | |
| 2,500 | 2,697 of 20,611 | 37 |
| 2,000 | 1,861 of 44,372 | 37 |
| Vector; words; equality filter, 1,000 each | 0; 0; 30 of 3,062 | 29; 17; 88 |

- **Routing once cut a vector query from 88 to 29 ms,** together with half as many shards. The experiment had predicted 15 to 19. Scanning is now 40% of the search, and recall was 0.987, so calibration probes more than it must.
- **One machine lost 61% of its time to its host.** It and one other were saturated, while the rest were 40 to 60% busy. Nothing moves a shard away from a slow node.
- **The rebuild changed the shard count.** We had asked for 12 in the first build only. The planner chose 24, probably because it counts optional columns, which the assignment does not. The tier had no room for both layouts, so by the placement rules each new shard had one owner. The commit waited 235 s for the slow machine. We removed it, expecting a second replica, and the tier was overloaded for the remaining minute.
- A growing table reaches this at the defaults, since the planner raises the count just when the nodes are nearly full. Splitting each shard among its present owners would keep the replicas and the refine codes. That is not built.
- **Bytes.** The first build misses 4,800 by 1%. The rebuild's 2,415 are more than the earlier 1,962, and miss 1,800. They include the catch-up, and whatever the second build did during the wait; we did not separate those.

The runs on 1,000 machines and on 2 billion rows were not started.
