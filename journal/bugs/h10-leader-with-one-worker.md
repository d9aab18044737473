# H10: a leader that one worker still reached never resigned

Recorded as a limit of [the resignation](../leader-reachability.md), and shown by an independent test by a model.

**How it showed.** With all nodes but one worker cut off from the leader, every write failed beside a healthy standby.

**Cause.** The report of an unreachable leader named only its epoch. It could not tell one misconfigured node from most of the cluster, so any connected worker overruled it.

**Fix.** The report holds up to 16 random ids of reporters. A leader resigns if they outnumber its workers in two successive lease timeouts. It deletes the report in between, so the second count has no stale id. Each such resignation doubles the wait for the next, for the life of the process.

**Tests.** `test_leader_that_only_one_worker_reaches_resigns`, and `leader_that_most_workers_cannot_reach_resigns_at_doubling_intervals` in the builds' simulation.

**Cost.** A leader with 1 to 15 workers makes one GET in each lease timeout. The report has a new path, and one that 0.3.0 left is ignored.

**Limit.** A leader that 16 workers reach stays, as does one whose workers are at least as many as the reporters. Neither side can then show that another leader would be better.
