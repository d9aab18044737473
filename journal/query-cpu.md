# A query's CPU time outside the vector index

**Problem.** In job-768, queries take over twice the workers' CPU time, and a commit in 15 s needs about half of that. The guess was that text search, JSON and thread hand-overs are a large part.

**They are not.** One query node with 3 threads served 2 million rows of 768 dimensions, with 1.5% appended, at 500 queries a second of the standard mix. The program was `3f6c21e6` with thin LTO.
The machine has AVX-512 and had a load average of about 190, so the shares are more reliable than the times. This is one profile with call stacks, and one without for the lines marked *.

| Part of 4.9 ms | Share |
| --- | --: |
| **Calls of the vector index** | **78%** |
| Of the whole, their allocations | 5% |
| Of the whole, their calls of the cache and of the filter | 3% and 2% |
| **The runtime's threads** | **15%** |
| Of the whole, the kernel: sockets and wake-ups* | 5% |
| Of the whole, parsing JSON | 0.9% |
| Of the whole, encoding the response | 0.5% |
| **The rest of the searching threads** | **6.6%** |
| Of the whole, the kernel* | 3% |
| Of the whole, the text crate* | about 1% |

| Kind | Searching threads, ms | Runtime's threads, ms | Share of the mix's time |
| --- | --: | --: | --: |
| Vector | 4.1 | 0.9 | 69% |
| Filtered | 6.6 | 1.0 | 15% |
| Hybrid | 9.7 | 1.1 | 12% |
| Text | 0.4 | 0.7 | 3% |

A hybrid query is costly because its vector search returns 100 rows; the text crate is 3% of it. With 8 million rows the text's share is greater, but was not measured.

So removing everything outside the vector index would save 22%, and no function of it takes 1%. The runtime's profile is flat, which suggests cache misses after each search; the machine has no counters to confirm that.

## Tried

81% of the allocator's fast path was the load of the next free block: mimalloc reuses a freed block last, and by then a search has evicted it. A prototype kept each thread's last freed blocks, up to 4 KiB for each size of at most 1 KiB.

| Measurement, without LTO | Result |
| --- | --- |
| The allocator's share, in three alternate runs | From 5.2, 5.8 and 5.4% to 3.0, 2.6 and 3.0% |
| CPU time in those runs | 11, 11 and 23% less, but the vector kernels' samples fell as much |
| CPU time, switched in one process after every 100 queries; the median of 40 pairs, twice | 0.99 and 0.98 of before, with a standard error of 0.02 |

The second row was the machine's noise. At most 2% is not worth an allocator of our own whose blocks the memory limit cannot see, so it was not kept.

## Not tried

- A parser of its own for the vector could save at most 0.9%.
- Finding a file's extent once for a batch of ranges could save at most 1.5%, and less with many fragments, since each has its own refine codes.
- Searching on the runtime's threads was [rejected before](fleet-loading.md), as were [fewer of those threads](vector-search-speed.md).
