# H23: a hung cache disk delayed every write by 10 s

Found by an independent test by a model.

**Symptom.** With the cache disk of one of two query nodes hung, each write took 10 s.

**Cause.** Each commit starts its own interval for a stalled owner, however long the node has been stalled.

**Fix.** The cache records its running writes, and a node reports the age of the oldest. A commit does not wait for an owner at which that exceeds a lease timeout. The node's count of loaded bytes cannot show this, since each write adds what it loads into memory.

**Test.** `test_appends_skip_an_owner_whose_cache_disk_has_hung_for_a_lease_timeout`.

**Cost.** One more field between nodes. The node stays ready, and sends the tasks that it cannot run to its peers.
