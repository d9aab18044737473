# H27: `verify` waited for ever for a worker that had lost the store

Found by an independent test by a model.

**Symptom.** No answer in 300 s, while the only worker reached the leader but not the store.

**Cause.** The leader gave the tasks back to the query node only if no worker sent heartbeats.

**Fix.** It also does so once no running attempt of the verification has progressed for a lease timeout. It does so too if no worker is [healthy](h1-largest-worker-without-store.md). Further independent tests showed that each rule alone has a gap: the second took 195 s with 12 workers, and the first never applied while a build occupied the only worker.

**Test.** `test_query_node_verifies_while_the_workers_lack_the_store`, `test_query_node_verifies_while_a_build_occupies_a_worker_without_the_store`.

**Cost.** Such a stall discards the finished tasks of that round.
