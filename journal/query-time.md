# Where a query's time goes, and the tail of a wide fan-out

## Problem

On [66 nodes with 11 shards](fleet-eighth.md#the-third-attempt), p99 was 130 ms before a rebuild and 502 ms during it, although
the median node had 2 to 3 idle cores. Nobody knew what that time consisted of.

The records of that run held one answer. Before the rebuild, p99 depended on the **entry node**: it was 50 to 80 ms on 47 nodes, and 150 to 470 on
14, most of which were ejected after 2 s. During the rebuild it was about 480 ms on most nodes, so the queue was then on a shard.

## The measurement

Each query and each request to a shard is divided into [parts](../docs/operations.md#where-a-querys-time-goes). Counters by range of latency give the slowest
queries their own sums, and can be added over nodes. A histogram for each part could not say which parts coincide. A request pays two reads of
the thread's CPU clock, two more for each read that blocks, and about 25 bytes; that cost was not timed.

[Six real nodes](time-breakdown.md) showed that a typical query of 14 ms spends 4.5 in transit and 3.4 computing. Handing over between threads takes 0.7, so we left that alone.
In their busiest period the slowest 1% spent 18 ms descheduled, 17 in a shard's queue, and 16 in the entry node's. Bare pings had a p99 of 12 to 25 ms, and up to 90 while nodes loaded.

## The simulated fleet

```sh
cargo test --workspace --test simulation -- --ignored --nocapture report_latency_of_the_fleet
```

It runs the production tier on 66 machines of 8 cores, at 5,000 queries a second, open-loop. A quarter of the hosts steal 25 to 50% of the time, in stalls of
4 ms on average, and every host has bursts. One query in 100 costs 4 to 10 times its kind's mean. A rebuild makes searches 40% costlier and takes a core. We set these
from the fleet's records and did not tune them. The **limit** chooses each replica from the hosts' true state, and enters only at hosts that lose under 35%. It does not hedge.

All figures are virtual milliseconds over 4 s, for three seeds. The second seed has a shard at the edge of saturation, and its p99 is noisy: the limit gave 107 and 144 with two start-up times.

| p50; p99 | Before | Now | Limit |
| --- | --- | --- | --- |
| Steady | 20, 26, 23; 58, 80, 66 | 19, 22, 20; 49, 60, 54 | 17, 20, 18; 46, 55, 51 |
| In a rebuild | 49, 68, 31; 144, 314, 83 | 25, 39, 27; 70, 208, 75 | 20, 29, 22; 58, 107, 63 |
| Three replicas, 2,800 a second | 24, 31, 25; 84, 101, 72 | 20, 26, 22; 53, 73, 58 | 19, 24, 20; 55, 62, 58 |

## Changes

Shares were inverse to a mean latency over 500 ms, and a reported queue was assumed to drain, although 65 other nodes kept filling it. So slow nodes
were in nearly every query, and a queue was corrected late. A node that was diagnosed as slow got almost nothing: on the six real nodes, one had 5 idle cores beside two with 2.

One estimate replaces these: round trip, thread time of a job, and queue. Each row but the last lacks the change to failovers, and differs from the first in one thing.

| In a rebuild | p50 | p99 |
| --- | --- | --- |
| Shares inverse to the cube of that estimate | 28, 46, 34 | 77, 278, 92 |
| Inverse to the estimate itself | 30, 58, 36 | 89, 300, 114 |
| A reported queue drains, instead of fading within 200 ms | 38, 116, 45 | 116, 485, 114 |
| Slow nodes have a penalty besides | 29, 46, 35 | 94, 260, 97 |
| Only pings measure the round trip, and not tasks | 28, 62, 36 | 76, 240, 119 |
| Planning shares the queue of tasks | 27, 52, 33 | 77, 240, 93 |
| No hedges | 28, 46, 32 | 86, 232, 92 |
| **A node is suspected after 8 round trips and a ping, not 2** | 25, 39, 27 | 70, 208, 75 |

- **False failovers were a surprise.** Without hedges, 1.5% of the tasks still ran twice. A stall of 30 ms made a node suspected, and a failover has no budget and ignores the other replica's load. With 4 round trips p99 was 73, 222 and 80, and with 16 it was 71, 149 and 78. We chose 8, since a paused node is found that much later. Below 2 ms nothing changes.
- **Planning has its own flow,** although p99 did not change. It cut that wait from 74 to 6 ms in the second seed's slowest 1%, and the real nodes had it too.
- **A saturated node loads more slowly,** down to a window of 2 MiB instead of 8. Receiving 140 MB/s cost a real node about 1.5 cores, mostly in the kernel and the hypervisor. The simulation has no such cost, so **the gain is not measured**. We did not lower the window for a slow network alone: slow nodes would then miss the commit.

The new shares exposed two older faults. The assigner placed substitutes by sizes that could be minutes old, so a node could lose its own shard. And tasks of one and of two shards were compared for speed, although their fixed cost differs.

## Rejected

| Option | p99 in a rebuild | Verdict |
| --- | --- | --- |
| A busy node hands a task back (`45356b1a`) | 85, 252, 95 against 75, 184, 104 | It needs a round trip to just the node that stalls. It returned 0.2 to 1.3% of the tasks. |
| The fourth power | 343, 85 against 278, 92 | Two seeds each, as below. No clear gain. |
| 10 or 12 jobs at once instead of 16 | 264, 101; 241, 96 | None |
| Ejection at a slowdown of 1.6 | 256, 100 | None |

## Three real nodes

[The events](../docs/query-performance.md#through-events) ran alternately with thin LTO, on 8 cores at a load average of 15 to 25. The later program, `13f6f06f`, also has other changes to searches.
Each run measures its own highest rate, which varied from 1,060 to 1,490 a second.

| Event | Before | After |
| --- | --- | --- |
| A spike to 150%: p99, ms | 119, 118, 121 | 109, 117, 108 |
| Its goodput | 74%, 85%, 91% | 113%, 97%, 111% |
| A rebuild with appends at 70%: p99, ms | 184, 107, 52 | 61, **744 with 7% refused**, 66 |
| Its rate | 831, 828, 744 | 851, 920, 901 |

These runs show no gain beyond their noise: goodput above 100% means that the highest rate was measured too low. The busy rebuild still misses its target.
So does a rebuild beside a slow node at 60%: 1,053, 1,122 and 2,030 ms before, and 118, 829 and 2,154 with a debug build after. Its slowest queries wait for admission, with 20 ms of queue on the shards, so the tier lacks capacity.

The spike with a p99 of 2 s [remains possible](query-admission.md#a-spike-whose-p99-is-2-s); it occurred in 1 of 6 runs before and in none of 6 after. We guessed that the multiplicative growth of the entry nodes' limits keeps their shares unequal.
Additive growth changed nothing in 32 simulated seeds. A mild overload of about 113% had a p99 of over 250 ms in all of them, with a median of 2.2 s.

## What remains

- **Placement by chance is now the tail.** With the same hosts dealt evenly over the shards, p99 in a rebuild is 63, 72 and 65. A node's speed is known only under load, and a move then unloads a serving replica for minutes, which [once caused an overload](fleet-eighth.md#bottlenecks). It is not built. A node that joins does go to the shard with the fewest owners that are not ejected.
- **Slow entry nodes.** Avoided nodes look less slow, so three to six fewer are ejected. The limit's choice of entry nodes gave 213 and 80 against 278 and 92.
- A cheap job that exceeds 40 ms starts again. That is 2 to 4 ms of the real slowest 1%.
- The tier has two more constants, not fewer.
