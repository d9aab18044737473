# Queries during a store outage

## Problem

With caches of 1.2 times a node's share, 5 to 9% of the queries failed in an outage of 45 s, each after
30 s. The load plan kept up to three quarters of the free room empty for the next rebuild, so some
returned columns were never loaded.

## The reserve

It is deleted. The files of an announced build already come before columns, so they take the room when
they need it. The columns that they displace were missing all the time before.

In three runs of such an outage, 0 of 2,415, 1 of 2,419 and 0 of 2,293 queries failed. The one failure was
not examined. The runs had a debug build, 100,000 rows, three nodes and 50 queries a second, and shared four
cores. Their latencies mean nothing: the benchmark's proxy holds a thread for each unanswered connection, and
together the three exhausted the threads of the machine. That event is therefore not in `benchmarks/` yet.

## Failing quickly

A query that needs the store still fails only at its timeout, 30 s by default. The target is 2 s.

| Option | Outcome |
| --- | --- |
| A timeout of 2 s for each read | Not built. It fails large reads of a healthy store. |
| The age of the last read of a head | Not built. One slow poll would look like an outage. |
| One probe for the node | Built, in `experiments/unmerged/memory.patch`, and not merged |

With the probe, a query's read that has taken 400 ms starts a HEAD request. The store is down once that has
had no answer for 1 s, and no read has succeeded. Queries failed within 3.7, 2.3 and 3.6 s, probably because each
replica that a query tries detects the outage anew. A store that stalls for 1.2 s would also fail uncached
queries that succeed today.
