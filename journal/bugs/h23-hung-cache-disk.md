# H23: a hung cache disk delays every write by 10 s

Found by an independent test by a model. It is open.

**Symptom.** With the cache disk of one of two query nodes hung, each write took 10 s, and that node passed `/readyz`.

**Cause,** from the code. Each commit starts its own interval for a stalled owner (`publisher.rs`), however long the node has been stalled.

**Test,** expected to fail. `test_appends_skip_an_owner_whose_cache_disk_has_hung_for_a_lease_timeout`.
