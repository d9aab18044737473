# H21: a leader that lost one of several store endpoints never resigned

Found by an independent test by a model.

**How it showed.** At most 1 of 45 appends committed in 90 s, beside a healthy standby.

**Cause.** The leader's term depended only on the endpoint that holds its lease, and failed swaps of a head never ended it.

**Fix.** With several endpoints, the leader reads a small record from each once in a lease timeout. If one stays unreachable for another, the leader names it in its lease. A standby takes over once that endpoint has answered each of its checks for a lease timeout, and all others answer too. The leader repeats the same check and clears the field within 5/8 of a lease timeout, so an endpoint that recovers for all changes no leader.

At first the leader resigned by itself, after a wait that doubled each time. On a fleet, [one slow endpoint](../slow-endpoint.md) then caused seven changes of leader, none of which helped.

**Test.** `test_standby_replaces_a_leader_that_lost_one_store_endpoint`, and `builds::endpoints` in the simulation.

**Cost.** One GET for each endpoint in a lease timeout, and none with a single endpoint. The takeover comes a lease timeout later than the resignation did.
