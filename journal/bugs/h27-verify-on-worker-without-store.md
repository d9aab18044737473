# H27: `verify` waited for ever for a worker that had lost the store

Found by an independent test by a model.

**Symptom.** No answer in 300 s, while the only worker reached the leader but not the store.

**Cause.** The leader gave the tasks back to the query node only if no worker sent heartbeats.

**Fix.** It also does so once no running attempt of the verification has progressed for a lease timeout. A first fix waited until no worker was healthy, which a further independent test showed to take 195 s with 12 workers.

**Test.** `test_query_node_verifies_while_the_workers_lack_the_store`.

**Cost.** Such a stall discards the finished tasks of that round.
