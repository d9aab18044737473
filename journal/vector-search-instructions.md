# The instructions of a vector search

## Problem

In job-768, queries take over twice the workers' CPU time, and [the fix of A100](bugs/costs.md#060) added 9 to 16%. The target was half the CPU time of vector, filtered and hybrid searches, at the same recall. **It is missed: a search takes about 10 to 20% less time, or 2 to 12% for a limit of 100, in a quarter fewer instructions.**

## Where the time goes

`measure_shard` with thin LTO, on 8 million rows of `manifold` with 768 dimensions. A plain query has these means:

| Step | Work | MB | Share of the time afterwards |
| --- | --- | --: | --: |
| Route | The projection, and 4,300 of 8,500 centroids | 1.5 | 12% |
| Anchors | 507 centroids, 344 of them of opened partitions | 0.6 | 10% |
| Leaves | 20,600 codes | 0.7 | 12% |
| Scan | 82,000 rows | 2.6 | 30% |
| Rescore | 2,300 records, in 2.5 cache lines each | 0.4 | 20% |

A loop that only reads random prefetched ranges of 1 KB took 98 to 181 ns for each on the same machine, an AMD EPYC of family 26 at a load average of 140 to 200 on 32 cores. **So those 5.8 MB alone take 0.6 to 1.0 ms, of the 1.6 that the search took then.** Half of the old time is about the roofline, and would need all computing to overlap the loads. That is what stands in the way. A machine with fewer tenants may keep the route and the anchors in its cache.

Two threads of one core hide each other's stalls, but share its execution units, so instructions should matter more on a saturated machine than here. That is an inference.

## Instructions

Callgrind counted the AVX2 kernels, over 500 plain queries of 3 million rows. The figures are thousands of instructions a query, by function, without those that generate the example's refine codes. The later program had a switch in its prefetch loop, and preceded the last change of the rescoring batches.

| Change | Before | After |
| --- | --: | --: |
| `scan_tiles`: constant bands for 64 and for 384 to 1,024 dimensions; levels are multiplied without a shift in AVX2 too; unrolled prefetches | 3,968 | 2,776 |
| `score_tiles`: the same | 1,048 | 728 |
| `scan_ranges`: one pass makes the tiles, anchors, limits and samples | 917 | 667 |
| `score_records`: constant bands, and one product for three planes | 834 | 536 |
| `read_records`: a table of buckets finds the file, without a division | 523 | 288 |
| Centroid distances: unrolled, and without an origin of zeros | 564 | 284 |
| The best partitions and leaves: bisection with vector comparisons instead of `select_nth_unstable` | 894 | 467 |
| `quantize_query` with constant lengths, and its callers | 1,120 | 1,081 |
| **The whole search** | 13,600 | 10,200 |

Only the candidates that are likely to tighten the bound are sorted now. A row that its record has excluded is not rescored for its second copy, which saves 8% of the records.

Two changes do not show in that table. A tile with at most three selected records, or one with VNNI, is scored record by record. Such tiles are most of those under a filter of 1%, and of the leaves of appended segments. And a segment's directory keeps weak references to its loaded files: their lookups were 4.5% of a query node's profile, with 188 record files. **Neither was timed alone, nor was a query node or a table with appended segments timed afterwards.**

## Time

CPU milliseconds a query, three runs each. The two programs shared one core at the same time. Recall and scanned rows are the same. The shard is the same table searched as one of 64, with a minimum of 0.1%, and its time is that of all 64.

| Query | Recall | AVX-512, before | After | AVX2, before | After |
| --- | --: | --- | --- | --- | --- |
| Plain | 0.976 | 2.31; 2.04; 2.57 | 1.96; 1.68; 2.20 | 2.34; 2.08; 3.12 | 2.11; 1.86; 2.84 |
| A filter of 13% | 0.981 | 2.81; 2.96; 2.95 | 2.42; 2.46; 2.54 | 2.69; 3.07; 3.81 | 2.40; 2.65; 3.15 |
| 1% | 0.982 | 2.63; 2.84; 2.27 | 2.10; 2.21; 1.90 | 2.80; 2.95; 3.43 | 2.46; 2.36; 2.76 |
| 0.067% | 0.988 | 2.16; 2.60; 1.54 | 1.94; 2.13; 1.62 | 2.44; 2.67; 2.07 | 2.10; 2.06; 1.87 |
| A limit of 100, as in a hybrid query | 0.976 | 4.83; 4.92; 6.49 | 4.41; 4.35; 6.21 | 5.23; 4.71; 6.64 | 5.11; 4.42; 6.14 |
| A shard | 0.968 | 56; 61; 47 | 49; 55; 42 | 50; 49; 45 | 45; 45; 41 |

No index of more than 8 million rows was built. The recall gate's 1,213 measurements have a mean of 0.9942 before and after, and none fell by over 0.001.

## What failed

| Attempt | Result |
| --- | --- |
| A leaf's product times 1.25 or 1.5, for the tail that its code omits | 0.974 and 0.973 instead of 0.976, for the same bytes |
| A leaf's squared radius times 0.7; a leaf cosine of 0.2; 18% of the leaves | The same recall, within 2% of the bytes |
| Comparing fewer groups for the route (0.8 instead of 1.5) | 6% fewer bytes, at 0.975 |
| Non-temporal prefetches of the tiles | 1.72 against 1.71 ms |
| Deferring candidates until the bound is final | Not built: 87% of them pass the final bound too |
| Rescoring the sorted and the other candidates in separate batches | A cold node read the store up to 1.8 times as often, which the count gate found |

## Remaining

The scan's margin is 24% of the bound. With half of it, 420 distinct rows would be rescored instead of 1,690. By the error model, most of it comes from sampling 64 of the 640 dimensions outside the head. Fewer bytes at the same recall therefore need other codes or smaller leaves, and so another format.
