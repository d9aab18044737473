# M10: the keys of an upsert were outside the memory limit

Found by an independent test by a model.

**Symptom.** A body of 113 kB with 20 million keys took a node with a limit of 640 MiB to 1,003 MiB.

**Cause.** Each upsert or update could hold 1 GiB of keys, at any limit and any concurrency.

**Fix.** The limit of one request is the budget of writes, up to 1 GiB. Requests share a pool of half of that, and one at a time may exceed it. Waiting while keys are held could deadlock, and a 429 would refuse requests that used to succeed. So a request that finds both taken frees its keys, waits, and decodes its input again.

**Tests.** writer: `keys_beyond_the_pool_wait_for_those_of_other_requests`; `test_upsert_of_20_million_keys_stays_within_the_limit`.

**Cost.** With the default working memory and a small or full cache, a query node accepts 9.5 million integer keys instead of 26 million. A request that waits repeats part of its upload.
