# Admitting whole queries, and slowing writers

## Problem

At 150% of the highest rate, each shard queued tasks for 2 s and then refused single ones. So admitted
queries took seconds, and a refusal wasted the other shards' work. Without workers, small writes added
segments until a third of the queries were refused, because backpressure needed a running merge.

## Queries

The entry node limits the concurrent queries of each table and range of cost. The limit follows the
median wait of their tasks for a thread, which each shard reports. The rejected options were not built.

| Option | Verdict |
| --- | --- |
| A limit that follows the queries' latency | It mistakes a slow store for an overload. |
| A first-in, first-out queue of 2 s | Admitted queries wait 2 s. |
| The same of 0.2 s | A short stall refuses queries, as [it once did](query-scheduling.md#choice). |
| **New queries first; late ones are refused only after 2 s of overload** | A burst still completes, and under lasting overload admitted queries are fast. |

Shards still refuse a job that would miss its deadline, because queries of several seconds report their wait too late.

### A backlog is an overload only if it grows

The first version refused queries once a node had held over 64 a thread for 2 s. An independent test
by a model found three false overloads, in the simulation of three nodes with two threads each.

| Case | First version | Now |
| --- | --- | --- |
| 900 queries at once beside a load of 40%, as after a store outage | Refused after 2 s, although the backlog was draining | None refused |
| 256 closed-loop clients for 8 s | About 23,000 refusals | None, and no answer takes 3 s |
| 96 closed-loop clients, and a spike in the first 5 of 24 s | Refused until the end | Refusals end before 17 s |

Refusals now start only if the backlog exceeds that of its first second by an eighth. In the third
case each refused client returned at once, waited 50 ms and so renewed the overload. That looks like
an open-loop overload unless the refusals stop, so they pause every 15 s. Always keeping 64 late
queries a thread would need no pause. It was not built: by estimate, it delays each refusal by 1.5 s
at 150%, and those queries would be 8% of the answers of a 10 s spike.

## Writes

A write of new segments waits while an owner is over 60% busy and a shard has 8 segments more than
merges would leave, for up to a lease timeout for each 8. A limit without the condition on load was
rejected [again](bugs/h4-no-backpressure.md): it would slow a stream of appends on an idle tier.

## Measurements

[The entry on health](node-health.md#measurements) has the command and the shared machine.

| Three runs each | 0.4.0 | Now |
| --- | --- | --- |
| 150% for 8 s: goodput | 70%, 62%, 70% | 87%, 90%, 103% |
| p99 of admitted queries, ms | 2,855, 2,303, 2,304 | 124, 115, 474 |
| Writes without workers at 50%, for 24 s: refused queries | 31%, 0.8%, 6.6% | 0, 0, 0 |
| p99, ms | 973, 528, 1,188 | 45, 173, 26 |
| Committed writes | 396, 491, 389 | 47, 38, 104 |

The goodput of 103% shows how much the highest rate varied within one run.

### A spike whose p99 is 2 s

Some spikes of 6 s have a p99 of 2 s: 1 of 16 runs of a debug build, 1 of 3 release runs before [the change of routing](replica-choice.md),
and 0 of 3 after it. In the one that we examined, a node answered 2,318 queries while the other two answered 1,338 and 1,215. It refused few, and
answered those of the first 2 s late, so its own backlog had probably not grown enough to count as an overload.

`experiments/shared-overload.patch` makes a node refuse late queries while any peer reports an overload. Its 11 runs had a p99 of 124 to 212 ms
and a mean goodput of 91%. The 11 alternating runs without it had 119 to 194 ms and 93%, so the fault did not occur in either. It showed no gain,
and was not merged. All these runs were on a shared machine, at a load average of 55 to 120.

## What remains

- Goodput is near 90%, and below it in some runs. Refusals cost the one-core nodes CPU time, which was not measured alone.
- Entry nodes get unequal shares of saturated shards.
- One run of writes had a second with a p99 of 1.6 s. The cause is unknown.
- Closed-loop clients that saturate a node can be refused for up to 15 s after a spike, or after their number has grown.
- Without workers, queries are protected by nearly stopping the writers. Any number of writes needs merges on the query nodes.
- Segments that arrive while the tier is idle can overload it later (H4).
