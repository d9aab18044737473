# H27: `verify` waited for ever for a worker that had lost the store

Found by an independent test by a model.

**Symptom.** No answer in 300 s, while the only worker reached the leader but not the store.

**Cause.** The leader gave the tasks back to the query node only if no worker sent heartbeats.

**Fix.** It does so if no worker is [healthy](h1-largest-worker-without-store.md).

**Test.** `test_query_node_verifies_while_the_worker_lacks_the_store`.

**Cost.** After all workers have stalled, query nodes verify until some worker has finished a task.
