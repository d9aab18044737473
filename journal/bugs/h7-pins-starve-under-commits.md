# H7: steady commits starved the pins of a distant node

Found by an independent test by a model.

**Symptom.** With a query node 200 ms from the store and 7 appends a second, a query of a retained version timed out, and a running query lost its files to cleanup.

**Cause.** A pin is an optimistic swap of the head. It lands only if the leader makes no swap for one of the node's round trips.

**Fix.** After its second lost swap, the node also asks the leader to write the pin, which joins the leader's next swap. Nothing waits for the answer: a first fix did for up to 2 s, and a further independent test showed that a dead leader then failed queries with short timeouts. The answer grants nothing either: the node's next read of the head shows the pin, and gives a lease by the existing rule for the pins of other processes. So the safety argument and its model check are unchanged. Without a leader there are no commits, and the node's own swap lands.

**What remains.** A node that is both that far from the store and cut off from a leader that others keep busy.

**Test.** `pin_of_a_distant_node_outlasts_steady_commits`, `contended_pin_does_not_wait_for_a_leader_that_does_not_answer` (table).

**Cost.** A new message between nodes.
