# One health signal, and zones

## Problem

One of three query nodes at a third of its speed raised p99 from 16 to 879 ms, and stayed ready. At
250 million rows, a commit waited 235 s for one such node. A node with a hung cache disk, or with 403
from the store, failed queries and stayed ready too. Routing, hedging, the wait before a commit and
placement each had signals of their own, and `/readyz` had none. Both owners of a shard could be in one zone.

## Choices

The rejected options were reasoned about, and not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who decides | The node, in its status. Only `down` is an observer's finding. | Each observer: they disagree, and `/readyz` needs the node's own view. An [earlier attempt](bugs/k13-failover-to-partly-loaded-replica.md) failed because only the assigner knew. |
| What is slow | Busy thread time over estimated time, against the nodes that share a shard | Latency. After an ejection the healthy nodes queue and the slow one does not, so it would return at once. |
| How ejection keeps capacity | An ejected node still gets the tasks that would wait longer elsewhere. At most half of the threads are ejected. | A comparison of total load with the remaining threads. At 60% on three nodes that is 90%, so noise would decide. |
| Routing | By the queue delay in each answer and ping, for a node's own shards too | The mean latency, which never changed for a node that got no tasks |
| Placement | An ejected node keeps its shards, but after a lease timeout does not count as their replica. | Moving them, which removes its capacity |
| Zones | Exchanges of shards, which keep the balance and need no free room; moves only for `replica_count` | A preference at the first placement alone, which balancing would undo |

The first version let a commit wait half a lease timeout for a slow owner. In the simulation that
commit took 9.7 s, over 6 s more than usual, probably because it also waited for the substitutes that
were assigned meanwhile. They no longer extend the wait, and the test passes.

The first version also compared one ratio for all of a node's jobs. An independent test by a model sent
text queries to one of three nearly idle nodes and vector queries to the others. That node left
`/readyz` within 5 s, because the two estimates have different errors. Nodes now compare only jobs of
the same table and kind: the operation, the rankings, and whether there are a filter and columns.

At first, speed, utilization, routing and hedging counted only cheap jobs, but at 2 billion rows many
tasks exceed 20 ms. They now count expensive jobs too, with a queue delay for each class, and a median
and a budget of hedges for each range of cost. Expensive jobs have a low priority, so a node discounts
their time by the threads that its cheap jobs used.

A starting node now takes the tables' names from the heads' paths, so one denied head hides no other
table, and its timeout of 25 s runs only while the store answers (H56).

A fleet of 36 nodes with 9 shards found two faults. After a rebuild's last task, 34 healthy nodes were
ejected as `loading`. They were busy and read almost nothing, probably while they computed filter codes. The
first fix counted any running derived load as progress, but such a load may also wait for the store, and a process test then found a
node with a hung store healthy. The CPU time that loads have used now counts instead, also for the wait before a commit. Then the balancing, which
did not count ejected owners, moved serving nodes to their shards. Each dropped a loaded replica to load
45 GB, and the commit waited 212 s. A table with an ejected owner is now not balanced. Both fixes have
simulations, and have not run on a fleet.

## Measurements

```sh
python3 -m benchmarks.events --rows 600000 --distribution manifold --mix full --threads 1 \
  --pin-query-nodes --duration 4 --after 1 --query-node-flags='--cache-size=1GiB --memory-limit=2GiB' \
  slow-node zone-loss spike writes-without-workers
```

The runs had 6 of 32 cores of a shared machine, at a load average of 10 to 400, so the highest rate
varied between runs. Each run measures its own. Release 0.4.0 (`f681eeb`) needs `--zones 0`, and then
loses both owners of one shard. Health, routing and [admission](query-admission.md) were measured
together, and not each alone.

| Three runs each | 0.4.0 | Now |
| --- | --- | --- |
| Slow node at 60%: p99 before, ms | 31, 14, 57 | 42, 18, 18 |
| p99 of its first 5 s, ms | 2,106, 714, 1,639 | 117, 130, 160 |
| p99 after that, ms | 1,487, 1,234, 1,438 | 68, 81, 47 |
| Refused queries | 155, 0, 0 | 0, 0, 0 |
| Not ready after 5 s | In no run | In all |
| Zone loss at 40%: p99 of the worst second, ms | 1,366, 3,309, 3,523 | 79, 40, 65 |
| Refused queries | 0, 28, 0 | 0, 0, 0 |
| Failed connections to the killed nodes | 15, 3, 4 | 9, 7, 6 |

## What remains

- The p99 beside a slow node misses 3 times the usual one in some runs. The substitutes' loading may add to it.
- An expensive job that waits for the store counts as busy time.
- A node that shares no shard, or no kind of job, with another is never `slow`.
- Jobs of one kind can still differ in the error of their estimate, as for common and rare words.
- If all nodes lack the store, `/readyz` fails 30 to 90 s after they stop serving stale versions.
- A commit still waits for a substitute that was assigned before the other owners were ready.
- Lending the rebuild's reserve, and failing reads of the store within 2 s during an outage.
