# Where a vector search waits for memory

## Problem

The [time breakdown](time-breakdown.md) has query nodes that compute, and a search that reads 2 to 4 GB/s. Its profile looked flat, and [earlier tuning](vector-search-cost.md) had counted bytes and not time.

## The limit

A loop read random ranges of 2 GiB of huge pages, on one core of a virtual machine on a shared AMD EPYC.

| Bytes of a range | 64 | 128 | 384 | 1,024 |
| --- | --: | --: | --: | --: |
| One at a time, ns | 292 | 329 | 361 | 406 |
| Prefetched 16 ranges ahead | 14 | 28 | 57 | 113 |

So a core gets about 9 GB/s, and one miss that nothing hides costs as much as 2.6 KB. A shard's search reads 2.2 MB, and cannot take under 0.25 ms. It took 0.9.

## Method

`measure_shard` with thin LTO, on three tables: 16M x 768 with 36,000 partitions as one of 11 shards, and the whole tables 8M x 768 and 20M x 64. The programs of one comparison shared a core at the same time, because two cores of this machine differ by up to 50%. Every change kept the recall and the counts of scanned, rescored and refined rows.

| Milliseconds a query, in one comparison | 11 shards | 8M x 768 | 20M x 64 |
| --- | --: | --: | --: |
| Before | 9.80 | 1.45 | 0.70 |
| Records are scored in batches, residuals are encoded without a buffer, and lists are found in three passes | 9.36 | 1.36 | 0.68 |
| **And the first line of 32 tiles, or of all records, is prefetched in a loop of its own** | 8.30 | 1.25 | 0.61 |

Three further comparisons of the first and the last row gave 9 to 17%, 10 to 17% and 6% less. Filters gained 7 to 14%.

The second change is the larger one. We infer that a prefetch waits for its address translation, which takes two page tables on a virtual machine, and that translations overlap only within the processor's window of instructions. A tile takes about 250, so each leaf waited alone. The machine has no performance counters to confirm that.

A search of a rebuilt index also prefetches the bits that say which rows were omitted. They took 7% of a fleet's node. These tables omit no row, so that gain is not in the figures.

## A saturated machine gains nothing

`feab545c` and `9b4bdad1` ran the [one-machine jobs](../docs/build-performance.md) alternately, both at 5,000 queries a second, on an idle AMD EPYC without AVX-512. No query failed.

| Job | Commit, s | p99, ms | The node's CPU a query, ms |
| --- | --- | --- | --- |
| 20M x 64, before | 20.2; 21.7; 19.3 | 19; 20; 21 | 2.45; 2.53; 2.52 |
| After | 18.1; 22.9; 19.5 | 20; 23; 22 | 2.43; 2.55; 2.55 |
| 8M x 768, before | 28.6; 31.9; 31.6 | 63; 46; 71 | 3.70; 3.92; 3.87 |
| After | 32.2; 29.1; 29.9 | 34; 36; 43 | 3.88; 3.77; 3.77 |

The later program also has other thread priorities and routing, which may explain its p99. Its CPU time is the same. One search of the same bytes took 1.2 ms on a quiet core of our own machine, and 2.3 ms when that machine was busy, with or without a server around it. So we infer that two threads share a physical core, and already hide each other's stalls. Only fewer instructions or fewer rows would help then. We did not separate that from the other processor.

## What failed

| Attempt | Result |
| --- | --- |
| Prefetching each record as it is located, to overlap the two | The prefetches took 44 ns a record instead of 20, which led to the change above |
| The same loop of first lines for centroids and filter codes; prefetching the route's matrices | No gain; the route became 10% slower |
| Scanning whole lists of fewer partitions, since opening a list of a small shard costs more than scanning it | It seemed to save 40%, but those runs were on different cores. On one core: 9.87 against 10.02 ms with 10 leaves a list, and 13.2 against 12.1 with 28. |
| Joining adjacent leaves into one range; a hash set instead of a bitmap for the rows that were found | No change; 3% less, 2% less and 3% more |
| For a limit of 100, a stopping rule that follows twice the shard's hits instead of the limit | 17 to 22% less time in 11 shards, but recall fell from 0.980 to 0.967, and in 72 shards to 0.932 |
| Profiles of a build with `lto = "off"` | Iterators are not inlined, and fill the profile |

## What remains

The scan kernel is a quarter of a search, and runs at the limit. The rest is many steps of under 5% each, which compute while the memory system is idle. A server adds about 5% to find its open files in the cache, with four contended counters for each of up to 350 files. Holding them together would have to keep their memory charged, and was not built.
