# Choosing and hedging replicas at a wide fan-out

[A later entry](query-time.md) replaced the shares and the penalty of slow nodes.

## Problem

On [36 nodes with 9 shards](fleet-eighth.md), p99 was 109 ms without any build, at a median of 25. The logs and
machine samples of that run showed three causes in the tier.

| Cause | Evidence |
| --- | --- |
| Replicas got equal shares, although their hosts differ in speed | In one period without overload, nodes had from 0.6 to 3.4 idle cores. A reported queue delay is zero below one job a thread, and expires within milliseconds. With 144 nodes, an entry node would hear from a peer every 200 ms. |
| Costly queries were hedged on every shard | 6% of the requests were hedges. One median served all kinds of query. Most slow queries before the overload scanned 3 to 23 million rows on most shards, where a second replica only doubles the work. |
| Hedges could saturate both owners of a shard | The budget of a tenth is for all shards together, and an old report made the second owner look idle. In the simulation, a shard with 550 tasks a second ran 725. |

Cancellation was not a cause: a loser leaves its queue, or stops at its next check.

## Options

`fan_out.rs` of the tier's simulation has 12 shards on 24 nodes of two threads. One query in 20 costs four times
its estimate. The simulated network cancels no loser, so it overstates the cost of a hedge. The figures are p99 in
virtual milliseconds for two seeds, with the share of repeated tasks, for the 5 s from the slowdown.

| Option | Equal nodes, at 50% | Four owners 1.75 times slower, at 70% | Four owners 3 times slower, at 72% |
| --- | --- | --- | --- |
| Before | 27, 45; 5% | 105, 123; 11% | 220, 217; 10% |
| Shares inverse to latency; hedge only a task twice as slow as the query's median one | 23, 23; 0.2% | 108, 118; 8% | 89, 158; 6% |
| Also hedge only to a replica with a low mean latency | 23, 22; 0.1% | 40, 40; 1% | 57, 58; 1.5% |
| The same, with mostly service time as the latency | 22, 22; 0.2% | 50, 37; 2% | 66, 102; 3% |
| The same as the third, with shares inverse to the latency squared | 22, 22; 0.2% | 45, 37; 0.7% | 51, 59; 1% |
| **The third, and a node counts the round trip before it passes its own shard on** | 23, 23; 0.1% | 46, 41; 1% | 116, 80; 1.5% |

By Little's law, shares inverse to latency give replicas equally many jobs in progress. Their square was no
clear gain. We first guessed that the shares oscillated in the second row; the task counts showed the hedges instead.

The round trip had always counted, and leaving it out made three saturated nodes exchange more tasks. We suspect that the
last column differs only by chance, since its p99 is the peak of the first second, but two seeds cannot show that.

## Three real nodes

The events of [the manual](../docs/query-performance.md#through-events) ran alternately on release builds without LTO, on 6 shared cores at a
load average of about 100. The highest rate varied twofold, and was lowest in the third new run. Figures are p99 in milliseconds.

| Event | Before | With the last option above |
| --- | --- | --- |
| A slow node at 60%, first 5 s | 335, 1,088, 160 | 90, 120, 135 |
| After that | 60, 37, 108 | **195, 179, 172** |
| During a rebuild beside it | 296, 198, 59 | 94, 74, **2,865 with 245 refusals** |
| A rebuild without a fault, at 60% | 32, 30, 27 | **90, 55, 202** |
| A zone's loss | 24, 23, 19 | 13, 25, 454 (203 before the loss) |
| A rebuild with appends at 70% | 89, 70, 118 | 63, 192, 177 |

The second row was a regression. We think that the two healthy nodes, at 90%, passed tasks to the ejected one, and were now too busy to take their
hedges. Three variants of one debug build then ran twice each:

| Variant | After the first 5 s | A rebuild without a fault |
| --- | --- | --- |
| Unchanged | 159, 36 | 37, 26 |
| A degraded node's task is hedged to a busy replica too | 1,065 (it was ejected late), 43 | 188, 22 |
| **A degraded node's mean latency counts against it** | 76, 45 | 36, 38 |

That is weak evidence, and the choice has not been timed in a release build. The fourth row's difference did not recur in these runs, and is unexplained.

## Slow owners with two replicas

Three of 36 nodes were rightly `slow`, so about 12 of 144 will be. These rules follow from reasoning, and have only simulations.

- Each such node would have given a serving node a second shard, and displaced that node's columns. A slow owner still serves, so its substitute now needs room for a rebuild too.
- A commit waited 5 s for a slow owner, and then left one node with all tasks of the shard. In that case it now waits up to as long again as the healthy owners took. On large shards this exceeds the target of 10 s more, and protects the queries instead.

## Loading

The same logs show no need to restrain loads further. While the tasks ran, a node received 80 MB/s, and its kernel used 0.5 cores more.
A busy node runs four loads at niceness 10 on one core, and the plan never unpins a served index. But the new index takes the
memory of the page cache: reads of the cache disk rose from 5,000 to 13,000 a second, with under 0.1 cores of I/O wait at the median.

## What remains

- The simulated spike to "150%" is at about 100%, since the fake search takes the same time for one shard as for two. Its p99 exceeds 250 ms for 2 of 16 seeds, and did for 3 before.
- A node that fails its tasks quickly has a low latency, and attracts tasks until it reports `errors`.
