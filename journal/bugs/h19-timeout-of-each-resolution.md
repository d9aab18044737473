# H19: a query with `min_version` took twice its timeout

Found by two independent tests by a model.

**Symptom.** On a store with a latency of 2.5 s, a query with a `timeout_ms` of 3,000 failed after 5.5 s.

**Cause.** It resolves a version twice, and each resolution got the whole timeout.

**Fix.** Each gets the time until the query's deadline.

**Test.** `test_query_with_min_version_ends_at_its_timeout`.

**Cost.** None.
