# H122: After one I/O error, the file store refuses all writes but stays ready

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** Clients were told that there is no leader, while the store's `/readyz` was 200.

**Cause.** The failure is recorded for good, and readiness ignores it.

**Test.** One with this ID in `python/tests/known_issues`, which is expected to fail.
