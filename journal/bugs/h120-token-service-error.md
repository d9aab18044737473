# H120: A 400 of the token service fails builds and cached queries

Found by an independent test by a model. It is open, and no fix was tried.

**Symptom.** Once the cached token had expired, a mock of Azure's token service that answered 400 failed them. A 401 did not.

**Cause.** Any 400 outside a list of codes counts as permanent, also if it comes from the token's request.

**Test.** One with this ID in `python/tests/known_issues`, which is expected to fail.
