# What the fixes of 0.4.0 cost

Release 0.3.0 (1f884f6) and 4810bbb ran alternately, three times each, on an otherwise idle virtual machine with 32 cores of AMD EPYC, with the file store on tmpfs. The figures are medians and ranges, and cover all fixes up to that commit together.

| Case | 0.3.0 | 4810bbb |
| --- | --- | --- |
| First build of 5 million x 64, s | 2.58 (2.42-3.49) | 2.98 (2.72-3.03) |
| Its rebuild, s | 2.62 (2.41-3.38) | 2.79 (2.61-3.08) |
| Recall@10 of that index | 0.974 | 0.968 |
| First build of 1 million x 768, cosine, s | 2.00 (1.89-2.09) | 2.89 (2.85-3.70) |
| Its rebuild, s | 1.46 (1.38-1.63) | 2.07 (1.98-2.23) |
| Recall@10 of that index | 0.979 | 0.978 |

Queries were timed in the same way at fec773b.

| Case | 0.3.0 | fec773b |
| --- | --- | --- |
| CPU a query, 500,000 x 64, microseconds | 428 (420-462) | 563 (556-614) |
| Its p99, ms | 1.78 (1.75-1.97) | 2.79 (2.72-3.02) |
| Recall in that run | 0.959 | 0.989 |
| CPU a query, 500,000 x 768, `manifold`, cosine, microseconds | 835 (822-891) | 1,194 (1,179-1,261) |
| Its p99, ms | 3.62 (3.56-3.78) | 6.62 (6.58-7.13) |
| Recall in that run | 0.948 | 0.988 |
| p99 after the build of 1 million x 768, ms | 4.17 (3.70-4.21) | 14.77 (13.15-18.28) |
| Recall@10 of that index | 0.979 | 0.987 |

Builds are `stagedex-bench build --builds 2`, and queries `stagedex-bench queries --rate 2000 --duration 4s steady`.

Small writes were timed in the same way at 7294f43, which lacks the later fixes. Each figure is the median of 21 requests to a coordinator, for a table without an index, on disk, with a store latency of 20 ms.

| Case | 0.3.0 | 7294f43 |
| --- | --- | --- |
| Append of two rows, ms | 116 (116-118) | 160 (159-160) |
| Upsert of two rows, ms | 315 (313-320) | 398 (396-401) |

The builds of long vectors are 42 to 45% slower, and small writes 27 to 37%. The likely causes are the read of every file before its commit ([builds](l7-unchecked-build-files.md), [writes](l8-unchecked-write-objects.md)) and the [test of the projection](a23-sparse-vectors.md). Queries take 32 to 43% more CPU time, and took 12 to 21% more at 4810bbb. At 7294f43 they took no more than 0.3.0, so the likely causes are [one result on every node](a8-pages-depend-on-the-cache.md) and the fixes of recall. No fix was timed alone. The builds of 64 dimensions are within the spread of the runs.

Not measured: a fleet, a cloud store, imports, appends in parts, vector queries that take a second round, and nodes without huge pages.
