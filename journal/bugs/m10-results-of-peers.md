# M10: the results of peers were outside every budget

Found by an independent test by a model.

**Symptom.** 300 clients whose queries of four shards each returned 8 MB took a node to 1.6 times its limit.

**Cause.** A query asks its peers at once, and holds their results while its own task waits in a queue.

**Fix.** A query that may get over 1 MiB from other nodes first reserves that from an eighth of the queries' budget, and holds it until its response is encoded. The reservation queues and refuses as expensive jobs do. H33 splits that budget by size, and exempts the small results of cheap queries.

**Test.** `test_concurrent_queries_of_several_shards_stay_within_the_limit`.

**Cost.** Cold and expensive jobs each have 5/16 of the budget instead of 6/16. By default 21 MiB of small and 21 MiB of large results are in flight on a node; a query whose `limit` allows more runs alone among them. Not measured.
