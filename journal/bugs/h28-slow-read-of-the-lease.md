# H28: a node with a slow store never found the leader

Found by independent tests by a model.

**How it showed.** With a store latency of 1.2 s, every write through a query node failed with "no coordinator is leading".

**Cause.** Each read of the leader's lease was cancelled after 1 s, so that a silent store would not hold up requests.

**Fix.** A request still waits only 1 s, but the read continues in the background for up to 30 s. Of overlapping reads, the one that began last counts.

**Test.** `test_node_finds_the_leader_if_a_read_of_the_lease_takes_over_one_second`.

**Cost.** While the store is silent and requests wait for the leader, a node holds about 30 reads of the lease, and more if those requests end within a second. Not measured.
