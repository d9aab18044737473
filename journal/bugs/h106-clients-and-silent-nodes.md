# H106: clients did not leave a paused node, or blocked themselves

Found by an independent test by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Python's `delete` waited an hour for a paused node. | Its only timeout was that of the longest scan. | It starts with `request_timeout`, and doubles it for each repeat, as `restore` does. |
| So did `verify` and `repair_table`. | The same. | They request `/healthz` beside the call, and leave a node that has not answered for `request_timeout`. |
| A write command never left a node whose accept queue was full. | A liveness check whose connection timed out was ignored. | Any timeouts that span 20 s count. The write's outcome is then unknown. |
| `stagedex query` failed before its last URL. | The retries ended by time alone. | Each URL gets one attempt, as in Python. |
| Cancelled `add`s of a blocked source stopped an asyncio connection. | They kept all threads of its executor. | A permit limits the conversions, and a cancellation returns it. |
| After a refused `add`, a DuckDB connection refused queries. | The traceback kept the relation's stream open. | `add` closes a stream that it has opened. |

**Options for long calls.** Doubling works through a load balancer, but repeats the work: a `verify` of 10 minutes would first lose 19. Liveness checks repeat nothing, but through a load balancer they can reach another node. A delete is nearly always short, so it doubles. Interim responses on the call's own connection would serve both, but `hyper` cannot send them.

A check that names its request would reach the right node only by chance, and never under a balancer with affinity by connection. Padding before the body would need the status in that body, and a balancer may buffer it. Neither was built.

**Left.** Behind a load balancer, a write command, `verify` and `repair_table` wait for a paused node until the balancer ends the connection.

**Tests.** `test_silent_nodes.py`, `test_cancelled_adds_of_blocked_sources_do_not_block_later_calls`, `test_refused_add_closes_the_stream_of_its_relation`.

**Cost.** A delete that takes over `request_timeout` is sent again under its key. Each cancelled conversion keeps a thread while its source blocks, beyond `max_concurrency`.
