# H33: an uncached query blocked the cheap, cached queries of other tables

Found by an independent test by a model. It was a regression of the fix of M10.

**Symptom.** While a query with a result of over 42 MiB waited for the store, a cached query for 1,000 keys on 8 shards got 503 at its timeout.

**Cause.** Both reserved memory for the results of peers in one queue, and a query holds its reservation while it waits for the store.

**Fix.** Results of up to 1/32 of the queries' budget, 10.5 MiB by default, have a queue of their own, and those of cheap queries need no reservation.

Exempting all cheap queries failed: 400 clients that asked 8 nodes for 10,000 keys took a node past its memory limit.

**Tests.** `test_cheap_query_does_not_wait_for_the_result_memory_of_an_uncached_one`. `test_concurrent_cheap_queries_of_many_nodes_stay_within_the_limit` fails with the exemption of all cheap queries.

**Cost.** Each queue has half of the earlier budget. Not measured.

**Left.** A query that needs a reservation still waits if queries of its size wait for the store and fill the queue. Those hold real results, so releasing their reservations would bring M10 back. The first test's case with 6,000 keys on 8 shards is expected to fail.

An expensive query, such as one for 1,000 rows with a column besides the key, can also wait behind a large uncached one in its own class. It did so before the fix of M10 too. `test_cached_query_with_columns_does_not_wait_for_an_uncached_one` is expected to fail.

**Tried and failed.** Restarting a waiting query from the cache alone, in memory of the cheap class, once its queue has made no progress for 200 ms. It was rejected in review and not measured: any job of over 200 ms looks like such a stall, so expensive queries would exceed their slots and take the memory of cheap ones on a healthy store. Results of over 21 MiB would still wait.

**The rest is fixed** by [the memory pool](../memory-pool.md), which replaced the estimates and budgets above. The tests that were expected to fail pass.
