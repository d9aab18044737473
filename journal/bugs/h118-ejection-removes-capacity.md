# H118: the ejection of a slow node overloaded the others

Found by an independent test by a model.

**Symptom.** One of three nodes ran at a third of its speed, at 60% of the highest rate. After its ejection, p99 was 268 to 682 ms, and one run of three refused queries.

**Cause.** An ejection counted only threads, not their load. [The design](../node-health.md) relied on routing to give the ejected node the tasks that the others lacked capacity for. Measured by thread, it then used 16% of a core where it had used 30%, and the others rose from 77% to 89%. After a lease timeout they also loaded substitutes.

**Fix.** Nodes report their busy threads in each poll. A node that is only slow is ejected if the healthy ones would then be at most 80% busy, and returns above 90%. One that is eight times slower is always ejected, since it could not even receive and merge its clients' queries. That factor is an estimate.

| At 65%, three alternating runs of one program without LTO | Refused | p99, ms |
| --- | --- | --- |
| Before | 311, 658, 524 | 1,985, 497, 2,141 |
| **It stays ready** | 0, 0, 0 | 337, 662, 191 |
| Routing adds a query's wait for admission to the score of busy replicas | 152, 0, 0 | 439, 1,957, 519 |
| Both | 0, 0, 0 | 514, 305, 214 |

The machine's load average was about 190, and the highest rate varied from 325 to 486. The change of routing was rejected: it added nothing beyond that noise, and in the simulation near saturation it raised p99 from 0.3 to over 2 s for two seeds of three.

**Cost.** A third of the clients keep the slow node's latency. The target of a p99 under 200 ms was met in one run of three.

**What remains.** The other impairments eject a node at any load. For a slow cache disk, see [H127](h127-slow-cache-disk.md).

**Tests.** `slow_node_is_ejected_only_while_the_others_can_take_its_load` and `node_that_is_too_slow_for_its_clients_is_ejected_from_a_busy_tier` (tier). `test_slow_node_stays_ready_while_the_other_nodes_are_saturated` still failed in its one run, on two shared cores, and stays an expected failure. Either its node is over eight times slower, or its Python clients do not keep the others 80% busy; that was not examined.

**A later run of `slow-node`,** on four shared cores with a test build, refused 3% and 4% of the queries in two runs of three, and 8% in one of two runs of the program before [H103's fix](h103-waiting-queries-hold-slots.md). The cause was not examined.
