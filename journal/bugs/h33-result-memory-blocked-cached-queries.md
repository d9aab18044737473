# H33: an uncached query blocked the cheap, cached queries of other tables

Found by an independent test by a model. It was a regression of the fix of M10.

**Symptom.** While a query with a result of over 42 MiB waited for the store, a cached query for 1,000 keys on 8 shards got 503 at its timeout.

**Cause.** Both reserved memory for the results of peers in one queue, and a query holds its reservation while it waits for the store.

**Fix.** That part of M10's fix is undone: a step whose tasks are in the cheap class reserves nothing. A second queue was rejected, because cheap queries that miss the cache would fill it too.

**Test.** `test_cheap_query_does_not_wait_for_the_result_memory_of_an_uncached_one`.

**Cost.** The results of a cheap query are bounded only by its class: 1.75 MiB of columns by default, or about 40,000 hits of each shard. An expensive query can still wait behind one that waits for the store, as it does in its own class.
