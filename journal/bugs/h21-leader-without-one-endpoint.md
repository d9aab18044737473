# H21: a leader that loses one of several store endpoints never resigns

Found by an independent test by a model. It is open.

**Symptom.** At most 1 of 45 appends committed in 90 s, beside a healthy standby.

**Cause,** from the code. The leader's term depends only on the endpoint that holds its lease (`leader_lease.rs`), and failed swaps of a head never end it.

**Test,** expected to fail. `test_standby_replaces_a_leader_that_lost_one_store_endpoint`.
