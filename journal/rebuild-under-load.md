# A rebuild on a full and busy tier

## Problem

[H117](bugs/h117-rebuild-unloads-what-queries-need.md): a build may be slowed, but a query may not. The test has three nodes of one core, each with two of three shards and a cache of 1,100 MiB, of which 1,037 MB are in use. 1,000 rows are appended each second. The CPU time of each thread, and each node's loaded and missing bytes, were sampled every 2 s.

| Cause | Measured, in points of one core |
| --- | --- |
| The rebuild displaced 525 MB of returned columns | 130 to 210 cold jobs a second; from 50 to about 80, until 12 s after the commit |
| Appends, without any rebuild | From 75 to 95 within 40 s; without them, 73 at the end. No write was delayed. |
| Loading | 3 to 9, and up to 25 for a few seconds of filter codes, at low priority |
| One owner for each shard, during the switch | The busiest node had 80, against a mean of 57 before. Its shard probably got the appends. |

## Design

Two loaded replicas before and after an atomic commit need room for four. Without it, either side has fewer, so the only choice is when to switch.

| Question | Choice | Rejected, without building |
| --- | --- | --- |
| Which columns may go | Those that no query has named for a minute, or that are mostly unloaded anyway | All, which is the bug. None, which makes a tier wait for a column that nobody reads. |
| Who decides on the switch | The leader, which has every node's report, and revises its announcement once | Each node: near the limit they disagree, and a partial switch is the least balanced state. |
| How | It predicts each node's utilization before and after the commit, and needs at most 80%. | Moving the traffic first and watching, which disturbs queries on every attempt |
| If the load stays too high | The build waits without a limit, and says why. | `--max-publish-wait`: a commit without room sends all queries to the store. |

The prediction divides a node's load equally among its shards, and multiplies that of a shard with fewer owners by 1.5. The first guess was 1.2. With it, a switch at 50% was predicted at 73%, saturated one node, and 294 of 12,690 queries were refused around the commit. The factor rests on that one run.

## Measurements

The programs had no LTO, and the machine's load average was 70 to 200. Each run measures its own highest rate, from 380 to 525 queries a second. The runs are too few, and did not alternate. The new ones had the factor 1.2 with a limit of 64%, which is nearly the same rule, and ended after 75 s.

| Load; cache | Refused before | Refused now | The build now |
| --- | --- | --- | --- |
| 50%; 1,100 MiB | 19% | 0; 1.0% | Still running in both |
| 70%; 1,100 MiB | 17% | 2.6% | Still running |
| 70%; 2,400 MiB | 0, with LTO | 3.6%, all after the commit | Committed in 29 s |

**The target of no refusal at 70% is missed.** The refusals of the second run at 50% came before the last task, and so before any switch. The change does not affect the last row's tier, which has room.

## What remains

- **Appends alone saturate a tier at 70% (H4).** They add about 27% to each query, but writers are slowed only from 8 unmerged segments, which these runs seldom reached. Either small segments must cost less, or a busy tier must have them merged sooner and hold writers until then. Neither was built.
- A tier without room and with a steady load never commits a rebuild. With one shard a node and two replicas, that is any utilization above 27%.
- The load of each shard is not measured, which the factor has to cover.
- For about a second after the commit, tasks go first to the owners of the old version, which decline them.
- A change of the shard count, and a shard with one owner, still displace read columns once the switch starts.
- While the shard count changes, the assignment can leave a served shard one owner. The first rule predicted that, but an independent test by a model showed that further nodes then never end the wait, since each also owns the served shard. The prediction is now at most that of a switch in halves, so such a switch can still overload a node. The assignment should keep as many served owners as the load needs.
- [On a fleet](fleet-400-workers.md), a tier whose `fit` was `insufficient` refused 0.7% of its queries in a rebuild that followed a change of its shard count.
- A rebuild of the same shard count no longer makes the assignment unload other tables.
