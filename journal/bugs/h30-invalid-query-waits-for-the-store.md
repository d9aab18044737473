# H30: an invalid Python query waits for an unreachable store

Found by an independent test by a model. It is open.

**Symptom.** With the store paused, a syntax error raises `UnavailableError` after the whole timeout. Release 0.3.0 raised `InvalidInputError` at once.

**Cause.** The [fix of A12](a12-own-schema-change.md) repeats a refused query with `strong` consistency, because an error names no version. That fix stays, since a connection that misses its own column is worse.

**What failed.** `min_version` waits for the store too. Asking for the node's version with an empty query, and repeating without `strong` if it was current, brought A12 back: behind a load balancer, a further independent test sent the two requests to different nodes. It was undone. A 400 that names its version should work.

**Test,** expected to fail. `test_invalid_query_on_a_current_node_needs_no_store`.
