# An eighth of the user's job, with format 3

## Questions for separate machines

Written before any cluster started.

1. **One shard, on 17 machines.** A query node of 32 GiB cannot keep a shard's refine codes in its page cache. How many queries a second does it serve when they come from its virtual disk? How much disk does a machine really have, and how fast are a one-core store and a one-core loader? One machine with a store on tmpfs cannot tell, and these figures set the size of the next cluster.
2. **250 million rows, on about 135 machines.** Does a rebuild on 50 one-core workers commit within 10 minutes under 5,000 queries a second, with no failed query and a p99 of 100 ms, also when the leader and two query nodes fail? The table has 0.9 TB, and the tier needs over 100 cores.

The records are `one-shard.jsonl` and `eighth.jsonl` in `benchmarks/fleet/results`. Every figure is from one run, on shared AMD EPYC hosts. The two clusters took 8 and 184 core-hours, of a limit of 200.

## One shard

31.25 million rows as a whole table, on one query node of 8 cores, at `9be284fd` without LTO.

| Question | Answer |
| --- | --- |
| CPU a query | Vector 5.9 ms, filtered 8.5, words 1.6, hybrid 22; at most 1,300 a second of the standard mix |
| Disk | **Not the limit, against our guess:** 7,000 reads a second, at 0.3 to 0.6 ms. A machine has 25.5 GB free. |
| A one-core loader; a store | 13,000 to 22,000 rows a second; half of a core for one worker |
| A rebuild at 400 queries a second | Commit after 185 s, no failed query, but a p99 of 2 to 3 s for 9 s after it. Both caches were full, so we chose 9 shards and not 8. |

Its runs with "wrong answers" are a fault of the script: the delete had been refused for the size of its filter, and the check expected those rows to be gone.

## The first attempt

The rebuilds ran `194a1953`, the first build `51673406`, and the upload and the stores `b940d602`, all with thin LTO.

| Target | Measured | Result |
| --- | --- | --- |
| 5,000 queries a second on the smallest tier with two replicas | 18 nodes hold 3,000, and saturate at 3,650. The scenario ran on 36. | **Missed** |
| Commit within 10 minutes | 438 s; 224 s with the leader killed and no tier | Met |
| No failed query | 11,393 of 2,495,975 got 429 | **Missed** |
| No wrong answer | None in 270,000 queries before the rebuild and 25,250 after it. Unknown during it. | Not shown |
| p99 of 100 ms | 5 of 101 intervals; 109 ms without any build | **Missed** |
| Recall@10 of 0.95 | 0.979 before, 0.983 after | Met |
| `verify` clean, no orphan | The last version was clean. No orphan after either rebuild. | Met for the last rebuild |
| The run with one query node slowed and one killed | The first run had used its budget. It passes on one machine, with 500,000 rows. | Not run |

## Bottlenecks

In order of harm, as they were then.

1. **Substitutes take loaded replicas away.** A node that is ejected for 10 s stops counting as an owner. No node was free, so the tier moved at least four serving nodes to other shards, and gave two full ones a second shard. Each move dropped a replica, and loaded about 45 GB at up to 300 MB/s. The remaining owners of the shards that had lost one were saturated, while the median node had 2 idle cores. The commit waited 211 s, all refusals came in this period or after it, and three nodes were still loading two minutes after the commit. A substitute should use only free room.
2. **Healthy nodes report the impairment `loading`.** From 12 to 52 s after the last task, 33 of 36 did, for 4 to 17 s each. They received about 10 MB/s, which is their query traffic. They were probably computing filter codes, which reads no bytes and so looks like a stall; we have no profile of that period. This started the moves. Three nodes whose hosts took 1 to 3.6 of their cores were rightly `slow`, and can start them too.
3. **Appended segments.** The median rose from 19 ms to 39 to 110 ms with the appends and the loading. Just before the merges it was 260 to 880 ms, when the busiest nodes had 0.6 idle cores. A node then used 5.4 cores instead of 3.4. In a profile of that period, `score_tiles`, `open_lists` and `find_lists` took 15 to 18%; the single shard spent under 6% on them, though it also differs in being a whole table. A small append took a median of 9 s, generation included.
4. **A query costs 27 ms.** A vector query reads 31 MB, or 3.4 MB a shard, against 7.7 MB for one such shard as a whole table. It runs at 1.2 GB/s, an eighth of the roofline. A filtered one reads 49 MB for only 30,000 scanned rows. The tier also hedged 1.9 million of its 32 million requests.
5. **The build is not the limit.** Its tasks took 220 to 227 s with or without queries. A third of a worker's core goes to the kernel, mostly for the network, and a tenth to its host. The leader's loss cost no visible time, although its successor needed 10 s.

The load generator used 1.8 of 4 cores for 5,000 checked queries a second. A store used at most 0.6 of its core, a worker 1.8 GB of memory, and a coordinator 2.5 GB.

**The dry run** called 18 nodes `insufficient`, and asked for 16 shards on 32. That is at least 2,670 bytes a row. The nodes held 1,590, with nothing missing, and the new indexes add 350. Its durations were 348 s for 261, 164 s for 438, and 435 s for 224.

## Why text queries cost more than one shard predicts

The prediction is the search alone, in a loop on one machine: 0.65 ms for a shard of 28 million rows.

| Two or three words, ms a shard | Predicted | Search | The rest | Measured; factor |
| --- | --: | --: | --: | --: |
| The earlier fleet, 12 shards | 0.52 | about 0.97 | about 0.45 | 1.42; 2.7 |
| One shard of 31 million rows | 0.71 | 1.30 | 0.29 | 1.59; 2.2 |
| Now, 9 shards, 1% deleted | 0.65 | 0.96 | 0.15 | 1.11; 1.7 |

So half of the old gap was the fixed cost of asking a shard, which has since fallen. The first row is inferred from that cost. The other half is the search itself, which takes 1.5 to 1.8 times as long on these machines; we did not separate cold caches from other tenants. "Search" is the elapsed time of 40 profiled queries on an idle tier, so the rest is a lower bound.

## Mistakes

- **The client's report was lost.** Backlogs left it more idle connections than its 20,000 file descriptors. The profile queries after the load then failed, and that discarded everything. Idle connections are now bounded, and the error is only reported. Connections may also have failed during the load, which the nodes' counts would not show. The bound has not run on a fleet.
- The node that coordinated `verify` had an older build of the unreleased format, whose tasks the workers could not decode. It read the files itself for five minutes, which cost the check of the first rebuild.
- Loaders have equal shares, but the slowest ran at 60% of the median's speed. Idle coordinators repeated the nine slowest shares, which is safe and stores nothing twice.
- We chose 9 shards against the dry run's advice, to save CPU. With 16, each move would have been half as long. Whether that tier passes is unknown.

## Questions for the second attempt

Written before its cluster started.

1. **With the fixes of the first three bottlenecks, do both rebuilds pass?** The table and the 50 workers are as before, since the faults appeared only with full caches and shards of 28 million rows. The tier is the smallest whose queries take at most 40% of its cores. The limit is about 150 core-hours.
2. **How many queries a second do two replicas serve?** The other nodes stop after the rebuilds, so this needs no further loading.
3. **Only if both rebuilds pass: does the same hold for 2 billion rows?** That takes about 900 machines and at most 800 core-hours, once.

## The second attempt

The rebuilds ran `1192e676` with the sampled probe that is described below, and the upload and first build `46a4027a`, with thin LTO. The records are `eighth-second.jsonl`. It took 347 core-hours, not 150: the first tier was lost, and the hosts were slower. A row of the first build cost 34.5 core-microseconds instead of 23.5, and it took 348 s instead of 261.

| Target | Plain | Leader and two query nodes fail | Result |
| --- | --- | --- | --- |
| 5,000 queries a second on two replicas | 18 nodes hold 3,000. The runs used 45. | | **Missed** |
| Commit within 10 minutes | 382 s | 366 s | Met |
| No failed or wrong query | 0 of 2,209,812 | 0 of 2,134,760; the client repeated 381 whose connection broke | Met |
| p99 of 100 ms | 6.1 s; 229 of 442 seconds met it | 13.4 s; 45 of 426 | **Missed** |
| Recall@10 of 0.95 | 0.979 | 0.978 | Met |
| `verify` clean, no orphan | Clean | Clean; no orphan after both | Met |

The first attempt's first two bottlenecks were gone: no shard moved, and no node reported `loading`. Hedges fell from 6% of the requests to 0.7%. The commit waited 31 to 42 s for the tier, not 211. A query still cost 29 ms, on the slower hosts.

### What failed

1. **A store collapsed when 45 nodes loaded at once.** All loads converge on the slowest store. Its reads stalled for over a second, and [each then opened a connection a second](store-client.md#hedged-reads-on-query-nodes). It fell from 90 to 20 MB/s, ran out of its 20,000 file descriptors, and had 15,000 closed sockets with unsent data. Leaders resigned six times, since one endpoint did not answer. We inferred the cause from the store's sockets: a limit on spending destroyed those nodes with their logs. The same program then loaded 18 nodes at a time, at 5 GB/s. Hedges are now limited, which [was not enough](#the-third-attempt).
2. **After the commit, one replica got all tasks of its shard.** The rebuild had displaced 5 GB of columns that these queries do not read. Routing preferred a replica that had loaded them again, so the first of five to finish got everything. Tasks waited 1.2 s while the median node had over 3 idle cores, and the backlog reached 6 s. `8cbca9bc` fixes it.
3. **The weakest shard sets the capacity.** Four or more nodes were usually `slow`, and hosts took up to 4.8 of their 8 cores. The tunnel took about one more core of each node. The p99 was 423 ms before the first rebuild began, and the second began with a backlog of 6 s. In it, 90% of the slow queries waited for one shard at a time: first that of the slowed node, then that of the killed one. So 40% of the cores is too much on these machines.
4. **Appends** left up to 7 segments a shard, and raised the median node from 3.9 to 4.9 cores. That saturated the weakest shard from 100 to 165 s, with a p99 of up to 2.4 s. The profile is flat: `score_tiles` has 6.5%, and `find_lists`, `quantize_query` and `open_lists` together 6%. Afterwards the p99 stayed at 63 to 110 ms for 170 s, while the tier loaded the new indexes.
5. **At the last task,** latency rose to 1.7 s for 10 s. The median node used a core more, and a quarter of the nodes waited for their disks. They were probably computing filter codes; we have no profile of it.
6. **A rebuilt index costs more.** `RowMap::find_record` took 7.4% of a node after the commit and 1.2% before, perhaps because the rebuild omits deleted rows. The page cache also shrank from 15 to 7 GB, which doubled the disk reads to 10,000 a second.

At a low load after both rebuilds, a vector query took 35 ms of CPU, a filtered one 69, words 19 and a hybrid one 91.

### The scripts

| Change | Effect |
| --- | --- |
| Stores and coordinators generate rows too, and loaders steal each other's parts | All ended within 30 s of each other, unattended. The upload took 320 s, no less than the median loader before, on slower hosts. |
| The client logs its histograms every 5 s | The report no longer depends on its exit. |
| The dry run counts refine codes once | It asks for 12 shards instead of 16. Nine lacked 5.4 GB a node, and the plan leaves a tenth free. |

Each loader starts a coordinator, whose probe makes 96 writes to every endpoint. So 106 of them took up to a minute to start on 54 stores, and 750 on 350 stores would take about 7 minutes. `6e979b2a` let later coordinators probe only two endpoints, and the third attempt had it. **It was reverted,** because it weakens a safety check. A larger fleet needs it or fewer coordinators.

## Question for the third attempt

Written before its cluster started. **With the limit on hedged store reads and the routing fix, does a whole tier load at once, and does one rebuild keep its p99?** Both faults appeared only with tens of machines. The tier is 11 shards with 6 replicas, about 30% of its cores, since the slowest hosts saturated at 40%. The limit is 300 core-hours.

## The third attempt

**No to both.** It ran `8a400e2d`, which has the sampled probe, on 80 stores and other hosts, with AVX-512. The upload and the first build had 100 workers and an earlier program; the rebuild had 50. The records are `eighth-third.jsonl`. It took 293 core-hours.

| Target | Measured | Result |
| --- | --- | --- |
| Commit within 10 minutes | 340 s; the last task ended at 303 | Met |
| No failed or wrong query | 0 of 2,003,413 | Met |
| p99 of 100 ms | 502 ms; 64 of 401 seconds met it; 130 ms before the build | **Missed** |
| Recall@10 of 0.95; `verify`; orphans | 0.980; clean; none | Met |

1. **Loading still collapses the slowest store.** The 66 nodes loaded at 7 GB/s, and then stopped with a few percent left, for 200 s. That store had fallen from 90 to 40 MB/s under 2,200 connections, and its reads timed out. Leaders resigned seven times. Only the exhaustion of descriptors was gone. We cut the nodes off from it, and let them back in groups of 12 to 18; each group finished in 20 to 36 s. So hedges were not the only cause: a node limits its loads in total, and all of them end up waiting for one endpoint. A limit for each endpoint, which falls after a timeout, is the next thing to try. [That is now built](slow-endpoint.md).
2. **One shard again set the tail.** Hosts took over 2 cores from 11 to 24 nodes at a time, and a query cost 37 ms before the build, so the tier started at 35% and not 30%. The six nodes of one shard lost 12.7 of their 48 cores, against a median of 6.7. Over half of the slow queries waited for it, while the median node had 2 to 3 idle cores. Placement gives every shard the same number of nodes, whatever their speed. Giving a saturated shard another replica would address this; it was not tried.
3. **Appends and the last task** raised the median from 35 ms to over 100, as before. The second rise began near the last task and outlasted the commit. Its cause is unknown: both profiled nodes happened to get little CPU time.

The stall after the commit did not recur, but the routing fix was not exercised: 11 shards leave room for the columns.

## A plan for 2 billion rows

[A smaller fleet](fleet-full-size.md) ran it later. [A fourth attempt](time-breakdown.md) at an eighth met the p99 without failing query nodes, and used the rest of the budget. All figures below are extrapolations from the first attempt, whose hosts built a row in two thirds of the time of the later ones.

| Role | Machines | Cores | Reason |
| --- | --: | --: | --- |
| Stores | 350 | 350 | 3,800 bytes a row through one rebuild; the fullest has 8% more than the mean |
| Workers | 400 | 400 | |
| Coordinators; client | 9; 1 | 40 | Eight write the 30 million appended rows |
| Query nodes | 144 | 1,152 | 72 shards of 28 million rows, twice |

| Phase | Seconds | Cores | Core-hours |
| --- | --: | --: | --: |
| Start and upload | 600 | 790 | 132 |
| First build and deletes | 400 | 790 | 88 |
| Adding and loading the tier; short measurements | 330 | 1,942 | 188 |
| The scenario | 350 to 520 | 1,942 | 189 to 281 |
| `verify` and orphans | 180 | 790 | 40 |
| Delays between steps | 180 | 1,942 | 97 |
| Total | | | 734 to 826 |

**That tier cannot serve 5,000 queries a second.** A node holds 1,500 shard searches a second without a build, and 1,250 were too many during one. Two replicas at 5,000 a second need 2,500, and four replicas exceed the limit of 2,048 cores. So either run all rows at 1,500 queries a second, or run about 750 million rows at 5,000 a second on five replicas of 27 shards.

Three steps were tried at that size on one machine. A commit of 80,000 parts takes 16 s, and a version's list of files 0.3 s; the check for orphans needs about 540 such lists. A part costs 13 reads, most of them of a few records, so their stores would get over 1,000 reads a second.
