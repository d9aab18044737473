# The cost of a warm vector query

## Problem

One node of 16 cores answered 25,634 queries a second on 10M x 64 rows, 1.98 times Faiss's rate. The
target is 2 times.

## Roofline

A query scans about 114,000 rows of 20 bytes, or 2.3 MB. A C program that reads random 21 KB pieces of
a 200 MB buffer, with prefetching, gets this from the machine (AMD EPYC, family 25, AVX2):

| Threads | 1 | 2 | 8 | 16 | 32 |
| --- | --: | --: | --: | --: | --: |
| GB/s | 18 | 33 | 80 | 78 | 80 |

The codes alone therefore limit a node to about 35,000 queries a second, however many cores it has.
The wrong guess was that HTTP and thread hand-offs were the cost to cut. At saturation the runtime's
threads take 14% of the CPU time, 4% of it in the kernel, and the query threads' wake-ups 0.3%.

| Share of CPU time | Before, on a loaded machine with AVX-512 | After, on the idle machine with AVX2 |
| --- | --: | --: |
| Scanning codes | 37% | 49% |
| Routing | 18% | about 11% |
| Reranking | 9% | about 9% |
| Cache lookups | 3.6% | 2.3% |
| HTTP and JSON | 19% | 14% |

## Changes

Closed-loop queries a second, three runs of 2 s on one node each. The variants ran one after another and
share the host's memory with other tenants; one variant measured twice gave 27,100 to 29,000 and 27,500
to 29,500. Differences below 10% are therefore not established.

| Variant | Queries a second | Kept |
| --- | --- | --- |
| One prefetch stream across lists and files, 3 KB ahead; rerank after each chunk | 25,900 to 27,500 | |
| **The same, reranking the candidates of several lists together, from 24** | 29,700 to 32,100 | Yes |
| 8 KB ahead | 27,500 to 29,900 | No |
| 16 KB ahead | 25,900 to 27,400 | No |
| 8 KB ahead, non-temporal, to keep centroids in the cache | 27,100 to 29,000 | No |
| 8 KB ahead, into L2 | 27,100 to 30,000 | No |
| 8 KB non-temporal, reranking from 64 | 25,200 to 27,100 | No |
| 8 KB non-temporal, with 16, 4 or 2 runtime threads instead of 8 | 26,600 to 28,400; 25,700 to 26,700; 24,200 to 26,400 | No |

All variants have two more changes, which were measured only in profiles:

- The router sorted all partitions that passed a loose bound. It now sorts 48, applies the rule at that
  rank, and doubles. With integer priorities and a distance test before a partition's summary is loaded,
  routing went from 18% to about 15% on the same machine.
- A round looks each file up once instead of twice: 3.6% to 2.1%.

Huge pages were already in use for 99% of each index file.

## Result: no gain

Sustained queries a second, commits `eb4a4fe` and `5392465` alternating on an idle machine:

| | Queries a second | CPU a query, us |
| --- | --- | --- |
| Before | 25,438; 26,017; 25,580 | 596; 574; 587 |
| After | 24,237; 25,683; 26,293 | 599; 580; 571 |

Beside the peers the node reached 25,893 a second and Faiss 13,972, so the ratio is 1.85 and the target
is still missed. Faiss's own rate was 12,916 in the earlier run.

The mistake was to tune without the old commit in the same run, and to take the best of eleven noisy
variants, 29,700 to 32,100, for a gain. At 26,000 a second the codes alone are three quarters of the
bandwidth, so time saved elsewhere probably turns into waiting for memory. Two things also changed
between the tuning and this run, and were not measured alone: the scan prefetches whole centroids, and
queries became futures (`query-scheduling.md`). The changes stay because the search of ranges and of
row positions is built on them.

On the ten generated sets of `benchmarks/run vector-quality`, recall is 0.966 to 0.977, and within 0.002
of what it was. `reused-drift` scans 48,643 rows instead of 46,024; training changed too, and the cause
was not isolated. The two sets of real embeddings were not run again.

## Not built

Only fewer bytes can raise the limit.

- **A centroid for each block of 64 rows,** with each list ordered so that its blocks are clusters. Going
  from 2 to 3 x sqrt(rows) partitions saved 20% of the rows, which suggests about half of the bytes. It
  needs a new section in the file, new calibration, and clustering in the build's partition stage.
- **Sharing a scan among queued queries.** It helps only at saturation, when there is a queue.
- **A lower recall.** 0.95 instead of 0.97 would scan clearly fewer rows, and leave no margin for
  queries that differ from the rows.
- **Routing under `dot`** still ranks every centroid. Skipping groups would change which partitions a
  stored calibration selects.
