# The user's table at full size

One run of `3f6c21e6` with thin LTO: 2 billion rows of 768 dimensions with two text fields. [The manual](../benchmarks/fleet/README.md) has its steps.

## Questions for separate machines

Written before the cluster started. The table has 7 TB, so one machine cannot answer these.

1. Does a rebuild of 2 billion rows of 768 dimensions, with two text fields, commit within 10 minutes on 400 one-core workers? Meanwhile 12 workers are killed or paused, 30 million rows are appended, and a second build races it.
2. Does no query fail or answer wrongly, is recall@10 at least 0.95, is `verify` clean, and does no orphan remain?
3. Where does the time go, and which process saturates first?
4. How many one-row upserts a second does this table take, and what does the leader spend its time on (H111)?

## Results

| Target | Measured | Result |
| --- | --- | --- |
| A commit within 10 minutes | First build 506 s. Rebuild 521 s, with 6 workers killed, 6 paused for 40 s and 30 million rows appended. The racing build ended in `conflict`. | Met |
| No failed query | 15,915 of 55,287 failed, at only 100 a second: 13,135 got 429, and 2,780 timed out | **Missed** |
| No wrong answer | None among the 40,402 that were answered, 1,030 of them before the build | Met |
| Recall@10 of 0.95 | 0.967, on 200 queries after the commit | Met |
| No orphan | None among 202,740 objects of 39 versions, and none missing | Met |
| A clean `verify` | Not finished after 342 s, when the budget ended | **Not shown** |
| One-row upserts | 256 clients got no answer in 40 s, [in an abnormal state](#after-the-rebuild) | **Not shown** |

## The fleet

The plan had 548 machines. The limit turned out to be 500, which we learned during the first build. So 88 of its worker machines became the tier, and 40 new machines took over their workers. `full_size.py` still has the planned layout.

| Role | Machines and cores | |
| --- | --- | --- |
| Store | 350 of 1 | 25.5 GB of disk each, of which about 16 were used after the first build |
| Worker | First build: 100 of 4. Rebuild: 40 of 8, and 12 of 4. | 400 workers of one thread, in the rebuild on 368 cores |
| Query node | 88 of 4, with 16 GiB | One replica of 88 shards; `--memory-limit 13800MiB --cache-size 23000MiB` |
| Leader; writer; client | 1 of 8; 8 of 4; 1 of 8 | |

**That tier was smaller than planned, and too small.** It held the table, at 36 GB a node, but not its rebuild: the dry run said `insufficient`, and asked for 120 nodes. The new indexes displaced 8.7 GB of columns a node, which these queries do not read. Each node had 2 GB of page cache for 18 GB of refine codes, so every search read its disk. The hosts took over half of the cores of ten nodes at a time.

| Core-hours | Start | Upload | First build | Loading the tier | Rebuild | Checks | Total |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Estimated | 75 | 132 | 88 | 137 | 212 | 40 | 684 |
| Used | 89 | 141 | 113 | 107 | 185 | 62 | 697 |

The upload took 634 s. The indexes have 164 bytes a row each for vectors and text, and 4 for the category.

## Where the time goes

```sh
python3 -m benchmarks.fleet breakdown benchmarks/fleet/results/full-size.jsonl.xz \
  --name rebuild --limit-microseconds 15.3 --split 12 100 315
```

**The commit came after 521 s. The limit is 76 s, so the job took 6.8 times as long.** The limit and the columns are [those of an eighth of the table](time-breakdown.md#the-time-and-the-limit): 15.3 core-microseconds a row on 400 cores. The tasks of the 2 billion rows ended at 314 s, against 298 s for an eighth of the rows on an eighth of the workers, so the build itself scales. The other 207 s were waits for the tier: the last append committed at 398 s and was indexed by 419, and the commit then waited 102 s.

| Phase (tasks) | Start | 50% | 90% | Last | Computing | Network and kernel | Disk | Stolen | Idle | Why last (tasks) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sample (256) | 1.7 | 2.2 | 3.2 | 4.8 | 28% | 29% | 0% | 14% | 28%: store reads 16%, store writes 12% | store reads 11, started late 4, fault 4, store writes 3 |
| text (1672) | 1.7 | 67.8 | 76.2 | 99.0 | 37% | 25% | 0% | 14% | 24%: store reads 15%, store writes 8%, no task 1% | store reads 17, store writes 14, started late 8 |
| train (610) | 4.8 | 43.6 | 46.6 | 58.4 | 38% | 27% | 0% | 16% | 20%: store reads 14%, store writes 6% | started late 29, store reads 3, store writes 1 |
| scalar (968) | 46.0 | 50.5 | 250.8 | 252.5 | 48% | 21% | 0% | 13% | 18%: store reads 9%, store writes 5%, no task 4% | started late 35, store reads 1, store writes 1 |
| shuffle (3344) | 58.4 | 252.2 | 259.7 | 290.5 | 47% | 21% | 0% | 13% | 19%: store reads 9%, no task 5%, store writes 4% | started late 27, store reads 7, store writes 4, descheduled 1 |
| appended rows (5255) | 80.1 | 401.0 | 415.3 | 419.0 | 31% | 17% | 0% | 10% | 43%: no task 37%, store reads 4%, store writes 2% | started late 39, store reads 1 |
| partition (2904) | 251.7 | 295.7 | 300.5 | 308.2 | 24% | 27% | 0% | 12% | 38%: store reads 16%, no task 15%, store writes 7% | started late 18, store reads 17, store writes 4 |
| all tasks (15694) | 1.7 | 401.0 | 415.3 | 419.0 | 32% | 18% | 0% | 10% | 40%: no task 30%, store reads 6%, store writes 3% | started late 40, store reads 1 |

The tier loaded from 13 s on. At 226 s all nodes but two had kept up with the build, to within 2.5 GB. The commit waited for single nodes with a stalled disk.

| Machines, to 415.3 s | Computing | Network and kernel | Disk | Stolen | Idle | MB/s in; out | MB/s read; written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| coordinator (9) | 12% | 18% | 0% | 12% | 58% | 26; 30 | 0; 0 |
| store (350) | 2% | 28% | 0% | 10% | 60% | 9; 40 | 21; 9 |
| worker (52) | 32% | 18% | 0% | 10% | 40% | 168; 59 | 0; 0 |
| query-node (88) | 14% | 24% | 1% | 13% | 48% | 56; 2 | 11; 16 |

| Queries | p50, ms | p99, ms | The typical one, ms | The slowest 1%, ms |
| --- | --- | --- | --- | --- |
| Idle | 79.8 | 329.2 | transit 36.9, descheduled 17.0, handoff 9.6, compute 9.0, disk 8.5, queue 2.9, plan 2.8 | restart 127, descheduled 106, transit 38, compute 35, queue 20, handoff 16, disk 11 |
| Whole run | 5725.4 | 30003.1 | restart 2578.9, queue 2390.1, hedge_delay 520.3, store 427.0 | store 5658, restart 2610, queue 1798, hedge_delay 1176, descheduled 1109, other 696 |
| 0 to 12 s | 94.1 | 275.7 | transit 43.2, descheduled 12.3, disk 10.1, handoff 8.4, compute 7.6, queue 2.4, plan 2.4 | queue 408, disk 171 |
| 12 to 100 s | 5791.8 | 6862.4 | queue 3816.5, hedge_delay 2272.5, disk 128.3 | queue 4323, hedge_delay 3470, store 890 |
| 100 to 315 s | 5917.8 | 7830.4 | restart 4118.5, queue 1083.2, store 573.5, hedge_delay 292.8 | restart 4568, store 3586, hedge_delay 2178, queue 906, descheduled 518 |
| 315 to 419 s | 10542.0 | 25122.8 | queue 4957.9, store 282.7, transit 232.0, other 195.8 | store 9308, other 2858, queue 2582, descheduled 1359 |
| 419 to 521 s | 7462.7 | 15168.7 | queue 3701.2, transit 737.8, store 251.4 | store 11556, descheduled 2877, queue 2064, other 637, compute 394 |
| 521 to 552 s | 8500.5 | 15375.1 | queue 3629.3, restart 1639.3, store 841.1, hedge_delay 726.2, descheduled 275.3 | restart 5327, store 2706, queue 1148, descheduled 874, later_rounds 449, hedge_delay 396 |

An idle query took 380 ms of CPU on its 88 shards, or 4.3 ms a shard, the nodes' background work included.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| **With one replica, one stalled cache disk stops the tier** (H127) | From 13 s on, one node's disk served 130 to 400 reads a second where 900 were needed, with 60 to 80 pending. Its cores were idle, and the store had the same bytes. Its queue refused 30 to 80% of all queries. The disks of over 20 nodes stalled at some time, and five nodes were the last to answer in about 80% of the slow queries. |
| **Two full nodes were given each other's shard** (H126) | Each was its shard's only owner. One fell from 36 GB loaded to 3, and the other to 20. That one then loaded nothing for 110 s, while it served its shard from the store at 136 MB/s. Their memory peaked at 14,584 and 15,224 MiB, above the limit. |
| Appends wait for the tier | The 30 appends of 500,000 rows waited a median of 20 s for their commit, and up to 162 s. |
| [Filter codes follow the last task, twice](bugs/h128-filter-codes-after-the-last-task.md) (H128) | The median node needed 30 s for most of them, and many 60 s or more, after the build's own tasks and again after the last catch-up. Meanwhile it received about 100 MB/s. The racing build ran 1,756 attempts, but announced nothing. |
| The slowest store sets the time of a build | In the first build, the hosts of three stores took 45% of their cores, and they sent 19 to 27 MB/s. `shuffle` had 90% at 363 s and its last task at 483; that task waited 184 s for reads. Its 532 backup attempts were all cancelled, and read the same stores. In the rebuild the same stage ended at 290 s. |
| `train` is serial before `shuffle` | It ended at 58 s, and its tasks spent 82% of their time on store reads. Text tasks fill the workers meanwhile. |
| Computation and transfers, as at an eighth | 30 core-microseconds and 2,547 bytes a row. Up to the 90% of `shuffle`, workers computed for 47% of the time, and spent 21% in the kernel and the network. |
| A query node replans all its files for each announcement (H115) | 17% of a healthy node's CPU time, in a profile of 5 s |
| No node is ready until every shard has loaded its optional columns | Most nodes loaded their 36 GB in 120 to 200 s. Two whose hosts took 63% needed 350 s. |

## After the rebuild

The tier was destroyed to save budget, and one new query node coordinated `verify`. A worker machine received at most about 250 MB/s, so 352 workers on 40 machines read 12 GB/s. With a further worker on each store, that rose to 28 GB/s. By those rates the version's 5.9 TB should have been read after about 290 s, but every worker still had four tasks at 342 s. We did not find out why.

The upserts ran meanwhile. The leader used 8% of a core, so its profile shows nothing. They may have waited for the one query node, which was loading, or for a merge behind the tasks of `verify`.

## Mistakes

- We did not start all machines at once, so the limit on their number showed only after the upload had fixed the table's size.
- We ran the rebuild although the dry run said `insufficient`. Its queries therefore show how the tier fails, and say nothing about a tier of the documented size.
- The rehearsal with all 548 machines' processes on one machine overloaded it at 100 queries a second, and never reached the rebuild. The one with 15 passed every step.
