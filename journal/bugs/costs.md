# What the fixes cost

## 0.6.0

### The release

Release 0.5.0 (76a6d2c7) and 9294d0be ran job-64 and job-768 at 5,000 queries a second alternately, on a virtual machine with 32 cores of AMD EPYC, without AVX-512. The table has every run, in order. No query failed.

| Figure | job-64: 0.5.0 | 9294d0be | job-768: 0.5.0 | 9294d0be |
| --- | --- | --- | --- | --- |
| Commit, s | 20.0, 21.8, 16.1 | 19.3, 18.4, 16.8 | 27.6, 24.5, 27.3 | 25.8, 23.9, 23.8 |
| p99, ms | 20, 22, 19 | 22, 22, 24 | 30, 26, 48 | 55, 29, 64 |
| CPU of the query node for each query, ms | 2.41, 2.45, 2.30 | 2.60, 2.48, 2.46 | 3.62, 3.43, 3.56 | 3.57, 3.47, 3.43 |
| The workers' CPU, s | 240, 228, 208 | 231, 225, 218 | 227, 221, 227 | 231, 224, 220 |
| Recall@10 | 0.982 | 0.982 | 0.976 | 0.977 |

The fixes cost no time of the commit. A query of 64 dimensions takes 1 to 8% more CPU time, and one of 768 the same. **job-768's p99 is worse in each pair,** and misses its target of 50 ms twice; the commit misses its 15 s.

An hour earlier, 1aa90179 had a p99 of 34, 33 and 45 ms against 36, 33 and 60, and commits after 25.4, 23.5 and 27.3 s against 26.2, 24.5 and 26.6. So these runs do not settle whether the p99 has changed.

### Earlier commits

Release 0.5.0 (76a6d2c7) and 01af90f3 ran job-768 at 5,000 queries a second alternately, on a virtual machine with 32 cores of AMD EPYC. The table has every run, in order. No query failed, and recall was 0.976 to 0.977.

| Figure | 0.5.0 | 01af90f3 |
| --- | --- | --- |
| Commit, s | 29.8, 31.5, 23.9 | 37.7, 33.3, 29.6 |
| p99, ms | 38, 80, 54 | 300, 129, 46 |
| CPU of the query node for each query during the build, ms | 3.67, 3.79, 3.38 | 4.24, 4.13, 3.82 |

**The job is slower in each pair, by 5 to 27%.** The workers' CPU time is about equal, but a query takes 9 to 16% more. The likely cause is the fix of A100: measured alone on a busy machine, the index search takes 16% more CPU time, and up to 33% more under a filter.

An earlier comparison, of 2aff3351, had commits after 55.1, 35.3 and 25.0 s for 0.5.0, and 43.5, 33.1 and 31.4 s for the new code. Its host was contended in the first pair, in which the new code refused 4,637 queries with 429, and 0.5.0 none.

An independent test by a model found two larger costs of that fix. After six small appends of longer rows, a `dot` query reads 4.8 times the bytes of 0.5.0 for the same recall, probably in `wide_lists.rs`; the median of 994 measurements is 1.09 times. With 90% of the rows deleted, or an unindexed `LIKE`, a search tests about 9 times the rows, in about twice the CPU time. The first is [now 2.2 times](../vector-fair-rounds.md#the-cost-of-wide-lists) on a similar table, and [a search takes 10 to 20% less time](../vector-search-instructions.md). Each bug's file has its other costs.

Two later comparisons ran on machines without AVX-512. No query failed, and recall was as before.

| Figure | 0.5.0 | 81900cda | 0.5.0 | b4a587eb |
| --- | --- | --- | --- | --- |
| Commit, s | 30.0, 25.9, 27.1 | 31.4, 24.1, 47.4 | 40.3, 22.0, 34.8 | 38.7, 37.3, 27.8 |
| p99, ms | 46, 49, 36 | 78, 90, 311 | 94, 34, 54 | 843, 114, 54 |
| CPU for each query, ms | 3.66, 3.56, 3.58 | 4.06, 3.63, 4.58 | 4.17, 3.23, 4.03 | 4.25, 4.19, 3.79 |
| The workers' CPU, s | 245, 222, 224 | 228, 206, 265 | 272, 202, 258 | 268, 266, 238 |

b4a587eb has [the faster vector search](../vector-search-instructions.md). Its commits lie within 0.5.0's range, and follow the speed of the host, which the workers' CPU time shows. At equal workers' CPU time a query costs about the same again. **The p99 is worse in five of these six pairs,** and the targets of 15 s and 50 ms are missed. The machine is saturated, so the cost of a query stands in the way.

Further comparisons, all without AVX-512 and without a failed query:

| Figure | 0.5.0 | c5e11b64 | 24fbec46 | ac7a88a8 |
| --- | --- | --- | --- | --- |
| Commit, s | 46.7, 36.2, 31.4 | 35.8, 34.8, 30.5 | 30.7, 30.0, 24.7 | 27.7, 28.0, 27.1 |
| p99, ms | 68, 40, 56 | 314, 57, 65 | 30, 43, 82 | 32, 72, 28 |
| CPU for each query, ms | 4.28, 4.02, 3.85 | 4.10, 4.07, 3.83 | 3.76, 3.82, 3.53 | 3.71, 3.69, 3.65 |

24fbec46 has the Rust of c5e11b64, so the p99 of one program spans 30 to 314 ms between hosts. ac7a88a8 adds the fixes of H100, H104, H105, H109, H110 and L118.

0915b98d adds those of A4, A100, H31, H103, H127, M101 and M103. The host was contended in the runs of 24fbec46 only, whose cores waited 6 to 20 s against 2, so the comparison favours the new code.

| Figure | 24fbec46 | 0915b98d |
| --- | --- | --- |
| Commit, s | 39.9, 37.2, 36.5 | 33.3, 30.7, 34.1 |
| p99, ms | 60, 241, 103 | 43, 52, 90 |
| CPU for each query, ms | 4.18, 4.16, 4.15 | 3.95, 3.89, 4.06 |
| The query node's peak memory, GiB | 14.2, 14.3, 14.3 | 25.9, 25.9, 26.0 |

The memory is that of the original vectors, whose loading [was then undone](a4-near-duplicates.md#a-fix-that-was-undone), with the fix of A4.

ee1712b2 has that undone, and the fixes of M102 and P100. Its runs lie within those of 0.5.0, and both follow the time that the host withheld.

| Figure | 0.5.0 | ee1712b2 |
| --- | --- | --- |
| Commit, s | 45.7, 32.6, 26.7 | 35.1, 25.4, 32.3 |
| p99, ms | 165, 41, 32 | 70, 33, 78 |
| CPU for each query, ms | 4.20, 3.88, 3.59 | 4.04, 3.62, 3.96 |
| The query node's peak memory, GiB | 14.3, 14.3, 14.3 | 14.3, 14.4, 14.3 |
| The cores' wait for the host, s | 37.9, 1.4, 0.7 | 8.9, 0.3, 6.2 |

## 0.4.0

Release 0.3.0 (1f884f6) and 8d0a136 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores of AMD EPYC, with the file store on tmpfs. The figures are medians and ranges, and cover all fixes up to that commit together.

| Case | 0.3.0 | 8d0a136 |
| --- | --- | --- |
| First build of 5 million x 64, s | 2.96 (2.93-3.25) | 3.16 (3.01-3.19) |
| Its rebuild, s | 2.91 (2.89-4.04) | 3.10 (2.91-3.38) |
| Recall@10 of that index | 0.974 | 0.968 |
| p99 of its queries, ms | 3.59 (3.57-4.31) | 6.43 (6.32-6.70) |
| First build of 1 million x 768, cosine, s | 2.28 (2.23-2.41) | 2.92 (2.79-2.99) |
| Its rebuild, s | 1.60 (1.52-1.60) | 2.23 (2.18-2.35) |
| Recall@10 of that index | 0.979 | 0.987 |
| p99 of its queries, ms | 4.43 (3.43-4.88) | 16.82 (14.57-18.48) |
| CPU a query, 500,000 x 64, microseconds | 418 (416-436) | 595 (570-666) |
| Its p99, ms | 1.74 (1.73-1.92) | 2.87 (2.79-3.39) |
| Recall in that run | 0.958 | 0.989 |
| CPU a query, 500,000 x 768, `manifold`, cosine, microseconds | 880 (862-910) | 1,400 (1,166-1,562) |
| Its p99, ms | 3.86 (3.79-3.91) | 7.68 (6.45-9.32) |
| Recall in that run | 0.948 | 0.988 |

Builds are `stagedex-bench build --builds 2`, and queries `stagedex-bench queries --rate 2000 --duration 4s steady`.

Small writes were timed in the same way at 7294f43, which lacks the later fixes. Each figure is the median of 21 requests to a coordinator, for a table without an index, on disk, with a store latency of 20 ms.

| Case | 0.3.0 | 7294f43 |
| --- | --- | --- |
| Append of two rows, ms | 116 (116-118) | 160 (159-160) |
| Upsert of two rows, ms | 315 (313-320) | 398 (396-401) |

The builds of long vectors are 28 to 39% slower, and small writes 27 to 37%. The likely causes are the read of every file before its commit ([builds](l7-unchecked-build-files.md), [writes](l8-unchecked-write-objects.md)) and the [test of the projection](a23-sparse-vectors.md). Queries take 42 to 59% more CPU time; that was 32 to 43% at fec773b, and 12 to 21% at 4810bbb. At 7294f43 they took no more than 0.3.0, so the likely causes are [one result on every node](a8-pages-depend-on-the-cache.md) and the fixes of recall. No fix was timed alone. The builds of 64 dimensions are within the spread of the runs.

Not measured: a fleet, a cloud store, imports, appends in parts, vector queries that take a second round, and nodes without huge pages.
