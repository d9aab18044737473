# H21: a leader that lost one of several store endpoints never resigned

Found by an independent test by a model.

**How it showed.** At most 1 of 45 appends committed in 90 s, beside a healthy standby.

**Cause.** The leader's term depended only on the endpoint that holds its lease, and failed swaps of a head never ended it.

**Fix.** With several endpoints, the leader reads a small record from each once in a lease timeout. It resigns if one stays unreachable for another. That wait doubles with each resignation, since the endpoint may be down for all coordinators.

**Test.** `test_standby_replaces_a_leader_that_lost_one_store_endpoint`.

**Cost.** One GET for each endpoint in a lease timeout, and none with a single endpoint. An endpoint that is down for all nodes causes a few changes of leader.
