# A leader that only the store can reach

The lease is renewed through the store, so a leader that was cut off from every other node kept it.
Builds and writes waited for the partition to end, although a standby could have served them. In
simulation such a build never committed.

| Option | Verdict |
| --- | --- |
| The leader resigns when it has no worker | A paused fleet, or one scaled to zero, looks the same |
| A standby probes the leader, and takes over | A standby that is itself cut off deposes a healthy leader, and it misses a partition between the leader and the workers alone |
| Nodes report the leader through the store, and a standby takes over | One misconfigured worker deposes a leader that has a thousand others |
| **Nodes report the leader, and it resigns if it has no worker** | Chosen. It needs evidence from both sides, and no new message or field of the lease. |

A worker, or a node that forwards a write, reports after failing for half a lease timeout. It reads
the report first, so a fleet writes it only a few times. The leader deletes the report when it loses
its last worker, because an old one says nothing about now. It then releases the lease as on a clean
stop, and waits half a lease timeout before it competes again.

A wrong `--advertise` on every coordinator would rotate the lease for ever, and each change of leader
restarts the watch that expiry needs. This had been the reason to build nothing. Each resignation now
doubles the time before that coordinator's next, until a worker connects.

| Version | Delay of a build at the default timers, in 24 simulated runs |
| --- | --- |
| The leader looks for a report only after a lease timeout without workers | 35.4 to 36.7 s |
| It looks at once, so the deletion comes before the workers' first report | 24.8 to 26.6 s |

Twenty of those seconds are two waits of a worker for a silent leader: the simulated connect has no
timeout, whereas the real one has 3 s. Safety does not depend on any of this, since the epoch fences
the old leader.

## Limits

A leader with workers resigns only if the reporters [outnumber them](bugs/h10-leader-with-one-worker.md).
