# H121: A full store stops the leader and any restarted query node

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** On a full MinIO, a drop and cleanup got 503. On a full file store, a restarted query node answered nothing.

**Cause.** The leader must rewrite its lease, and a query node must register before it serves.

**Test.** One with this ID in `python/tests/known_issues`, which is expected to fail.
