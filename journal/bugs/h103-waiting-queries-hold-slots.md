# H103: one kind of query failed the others

Found by an independent test by a model.

| Symptom | Cause | Fix | Its script now, in one run |
| --- | --- | --- | --- |
| In a store outage, 355 of 560 cached queries got 429. | A `bounded` query that needs the store could take the last eighth of the budget for requests, and hold it for 30 s. | A query that is admitted to that eighth runs only from the caches, on every node, and gets 429 otherwise. | 0 of 560 |
| In an outage, 74 to 104 of 150 cached `expensive` queries failed. | An expensive job kept its slot while it waited for the store. | It frees the slot for each wait. A second queue, of the same size, bounds the jobs that read the store. | 0 of 150 |
| Facets of one table failed 56 and 209 of 600 queries of another. | A flow was charged its estimate, and a merge of 600,000 facet entries was `cheap`. | The time used replaces the estimate when a job ends. A merge is estimated from its entries. | 0 of 600, with a median of 286 ms |
| A stalled cache disk delayed planning. | Planning reads no disk, but needs a cheap slot, and jobs held those while they waited. | [They free them](h127-slow-cache-disk.md). | Not run |

A job continues at once after its wait, and the queue starts no other until a slot is free again. Waiting for a slot would hold the job's memory for longer.

**Rejected, without building.** Running every expensive job first without the store, as cheap ones are: a scan whose last step reads an uncached column would run twice. Now only a job that finds the second queue full does.

**Tests.** In `test_waiting_queries.py`: `test_cached_query_is_answered_beside_uncached_ones_in_a_store_outage` and `test_cached_expensive_query_is_answered_while_others_wait_for_the_store`. tier: `tables_share_the_time_that_their_jobs_have_used` and `jobs_that_wait_leave_their_slots_to_others`.

**Cost.** A node whose budget is seven eighths full refuses uncached queries also while the store is healthy. Time in which a job waits no longer counts as utilization, but still as its node's slowness.

**Left.** An uncached query still waits for its whole `timeout_ms` in an outage, since the store may return.
