# H30: an invalid Python query waits for an unreachable store

Found by an independent test by a model.

**Symptom.** With the store paused, a syntax error raises `UnavailableError` after the whole timeout. Release 0.3.0 raised `InvalidInputError` at once.

**Cause.** The [fix of A12](a12-own-schema-change.md) repeated every refused query with `strong` consistency, because an error named no version.

**What failed.** `min_version` waits for the store too. Asking for the node's version with an empty query, and repeating without `strong` if it was current, brought A12 back: behind a load balancer, a further independent test sent the two requests to different nodes. It was undone.

**Fix.** If a query is refused for one version, the error has that `version` and its `staleness_ms`, also through a coordinator. The client treats them as it does those of an answer, and repeats the query only if they are outdated. Both come from the one response, so a load balancer cannot separate them.

**Tests.** `test_invalid_query_on_a_current_node_needs_no_store` and `test_refused_query_names_its_version_only_if_that_was_checked` failed without the fix.

**Cost.** Two optional fields in errors. A node of 0.3.0 sends neither, so the client does not repeat its refusals.
