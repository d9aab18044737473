# What the fixes of 0.4.0 cost

Release 0.3.0 (1f884f6) and 7294f43 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores of AMD EPYC, with the file store on tmpfs. The figures are medians and ranges, and cover all fixes up to that commit together.

| Case | 0.3.0 | 7294f43 |
| --- | --- | --- |
| First build of 5 million x 64, s | 2.91 (2.45-3.59) | 2.81 (2.76-2.91) |
| Its rebuild, s | 2.61 (2.40-3.70) | 2.63 (2.55-2.63) |
| Recall@10 of that index | 0.974 | 0.967 |
| First build of 1 million x 768, cosine, s | 2.10 (2.00-2.17) | 2.46 (2.38-2.60) |
| Its rebuild, s | 1.47 (1.43-1.48) | 1.97 (1.80-2.09) |
| Recall@10 of that index | 0.979 | 0.977 |
| CPU a query, 500,000 x 64, microseconds | 403 (383-455) | 414 (402-472) |
| Recall in that run | 0.958 | 0.988 |
| CPU a query, 500,000 x 768, `manifold`, cosine, microseconds | 905 (869-905) | 879 (778-977) |
| Recall in that run | 0.949 | 0.981 |
| Append of two rows, store latency 20 ms, ms | 116 (116-118) | 160 (159-160) |
| Upsert of two rows, the same store, ms | 315 (313-320) | 398 (396-401) |

Builds are `stagedex-bench build --builds 2`, and queries `stagedex-bench queries --rate 2000 --duration 4s steady`. Each figure of a write is the median of 21 requests to a coordinator, for a table without an index, on disk.

The builds of long vectors are 17% and 34% slower, and small writes 27 to 37%. The likely cause of both is the read of every file before its commit ([builds](l7-unchecked-build-files.md), [writes](l8-unchecked-write-objects.md)); no fix was timed alone. The times of the other cases are within the spread of the runs.

Not measured: a fleet, a cloud store, imports, appends in parts, and vector queries that take a second round.
