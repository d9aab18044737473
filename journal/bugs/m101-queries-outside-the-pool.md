# M101: queries allocate outside the pool

Found by independent tests by a model, and by [the run at full size](../fleet-full-size.md).

The pool counts every allocation, but a job learns of a shortage only when it asks. These paths never asked.

| Case | Cause | Fix | Peak before and after, of the limit, in MiB |
| --- | --- | --- | --- |
| A facet of many values on 8 nodes | The estimate omitted facets, so the result took the shared socket, whose buffers never shrink. | A result of over 1 MiB is announced. The query reserves it, and reads it in chunks. All sockets send frames of at most 64 KiB. A request is large by its real size. | 823, 575 of 640 |
| 950 long `LIKE` patterns | Each was compiled in the test of a row, which cannot fail. | They are compiled with the matcher, each after a check. | 2,723, 200 of 1,024 |
| A prefix of 4 million terms | The merged vocabulary doubled beside its inputs. | It is reserved once. | 753, 593 of 640 |
| A facet of long values | Four copies, and the body was encoded after the job. | Batches of 1 MiB, and the job reserves the body. | 1,098, 512 of 640 |
| The highlights of a long row | Each range became a JSON value of 100 bytes. | Ranges are merged as they are found, and written as text. | 874, 372 of 640 |

The nodes of the first case keep 7 to 16 MiB afterwards, where one kept up to 595. The prefix and the facet of long values now get 413; both had been answered above the limit.

The same mistake was in the decoding of peers' messages, the sort keys of `order_by`, the values of `collapse`, the dictionaries of columns, the positions of a phrase, the terms of deleted rows, and Arrow's metadata. JSON can be far larger than its column: a list of a million structs with one long name has 4 GB. Each now reserves its size.

## Fragmentation

Two nodes that served a shard from the store had peaked 6 and 10% above their limit. One machine shows a likely cause. After random reads had filled a cache of 2,048 MiB, the node had 470 MiB more resident than allocated, and 850 while its threads lived. The allowance was 208. Three large queries then took it to 3,137 of 3,072 MiB. The fleet was not run again.

| Option | Outcome |
| --- | --- |
| A larger allowance | Not built. It would take a quarter of the cache from nodes that load their shards into mappings, which do not fragment. |
| Purging in steps of 64 KiB instead of 2 MiB | Under the same load the peak was 1,945 MiB instead of 1,933. |
| **Charging the pool for what is measured** | Chosen |

The thread that purges the allocator also reads the resident size. What exceeds the allocations and the allowance in two consecutive samples lowers the pool's limit, and evicts cached content at once. The first version then answered 413 to a query that fits a fresh node. Such a job now repeats every 5 s, since idle threads exit with their heaps, and gets 429 at half its timeout.

## Buffers that outlived their query

In `test_near_limits.py`, a query that had fitted got 413 after the large requests: "it needs 210 MiB of memory or more, but --memory-limit leaves it 156 MiB". We suspected the charge for fragmentation. But in the 18 logged refusals of one run it was at most 32 MiB. Samples of the pool after each request showed the cause: 124 MiB stayed allocated after a phrase search of a row with 16 million words.

A thread keeps the buffers of a text search for its next one, and they never shrank. They belonged to no job, so the pool took them for permanent. They ended only with the thread, after 10 s without any job, and each thread could hold a set. A thread now frees the buffers that grow with the input if they exceed 1 MiB. A search that needs more allocates them again; that time was not measured.

`test_query_that_fitted_still_fits_after_a_phrase_search_of_a_long_row` got that 413 before the fix. The run with 156 MiB itself did not recur. The test first compared two single samples of the pool, either of which could include a job that was ending. It now polls for an absolute bound, and repeats its query meanwhile, so that no thread exits with its buffers.

**Tests.** `test_large_results_of_peers_leave_no_memory_in_use`, `test_prefix_of_many_terms_in_many_columns_stays_within_the_limit`, `test_highlights_of_a_row_with_millions_of_matches_stay_within_the_limit`, `test_large_queries_beside_a_fragmented_cache_stay_within_the_limit` and `test_near_limits.py`.

**Cost.** A message of over 64 KiB is copied once more, and a result of over 1 MiB that was not expected takes a round trip for each MiB. A JSON response with facets or highlights is measured before it is written. The messages of protocol `v6` changed. [The pool's journal](../memory-pool.md#checks) has the CPU time.

**Left.** Capacity that is allocated but not yet written hides as much fragmentation, and a sample is 20 ms old. Fragmentation of up to a quarter of a job's size counts as its own, so a request that nearly fills the pool can get 413 at one time and succeed at another.
