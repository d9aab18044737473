# Figures of release 0.5.0

[Build performance](../docs/build-performance.md) has the commands. Figures are in the order of the runs.

## The main job against `f681eeb`

`f681eeb` and `a90afd71` ran alternately, each driven by its own `stagedex-bench`, on a virtual machine with 32 cores of AMD EPYC. Its host was busy: the cores waited for it 8 to 13% of the time.

| Job | Quantity | `f681eeb` | `a90afd71` |
| --- | --- | --- | --- |
| 20M x 64, 5,000 queries a second | Commit, s | 41.3; 33.1; 34.0 | 35.5; 37.4; 39.3 |
| | p50, ms | 55.5; 151.2; 130.2 | 11.8; 13.3; 15.2 |
| | p99, ms | 596; 613; 599 | 66; 71; 76 |
| | Failed queries | 8,782; 9,621; 8,821 | 0; 0; 0 |
| | Recall@10 | 0.973; 0.972; 0.974 | 0.982; 0.982; 0.982 |
| | p50 without a build, ms | 3.53; 3.24; 3.43 | 3.54; 3.52; 3.89 |
| | p99 without a build, ms | 23.5; 27.9; 24.5 | 13.5; 15.9; 16.2 |
| 8M x 768, 2,000 queries a second | Commit, s | 30.6; 30.1; 32.7 | 26.1; 23.5; 26.0 |
| | p50, ms | 595; 587; 601 | 14.7; 11.8; 13.9 |
| | p99, ms | 13,810; 12,179; 14,550 | 60; 46; 51 |
| | Failed queries | 13,858; 15,248; 13,439 | 0; 0; 0 |
| | Recall@10 | 0.975; 0.975; 0.975 | 0.977; 0.976; 0.977 |
| | p50 without a build, ms | 18.5; 15.7; 18.1 | 7.1; 5.9; 6.8 |
| | p99 without a build, ms | 112; 106; 104 | 22.1; 18.5; 20.5 |

The gain is in the queries. At 64 dimensions the median commit is 10% later, within the range of `f681eeb`. At 768 it is 15% earlier.

## 8M x 768 at 5,000 queries a second

These ran alternately. On `1192e676`, recall@10 was 0.977 and no query failed.

| Revision | Commit, s | p99, ms |
| --- | --- | --- |
| `b3d1cb13` | 31.4; 30.9; 32.8 | 61; 31; 30 |
| `1192e676` | 37.2; 24.5; 31.5 | 126; 31; 97 |

## Earlier revisions

The manual quoted these before, from an idle machine of 32 cores. They did not run alternately with `a90afd71`, so no measurement separates the effect of the host from that of the code.

| Table | Queries a second | Commit, s | p99, ms |
| --- | --: | --- | --- |
| 20M x 64 | 5,000 | 15.8; 16.1; 21.4 | 19; 20; 20 |
| 8M x 768 | 2,000 | 14.3; 12.8; 12.8 | 27; 28; 25 |
| 8M x 768 | 5,000 | 42.9; 30.1; 30.1 | 165; 35; 82 |

## First builds against the peers

`2bd7f88a` ran on another machine than [0.3.0](format-2-figures.md#against-lance-faiss-and-tantivy) did. Every side took longer here, so compare the ratios. They fell at 768 dimensions, where recall@10 rose from 0.972 to 0.987.

| Table | Side | With 0.3.0 | With `2bd7f88a` |
| --- | --- | --- | --- |
| 10M x 64 | Stagedex, median | 5.68 s | 10.54 s |
| | Faiss plus tantivy | 59.7 s, 10.5x | 105.0 s, 10.0x |
| 2M x 768 | Stagedex, median | 3.68 s | 8.22 s |
| | Faiss plus tantivy | 17.0 s, 4.6x | 28.4 s, 3.5x |
| | Lance | 37.2 s, 10.1x | 59.4 s, 7.2x |

At 2M x 768, the queries without a build had a p99 of 164, 123 and 127 ms, at a p50 of 3 to 6 ms. The cause was not investigated.

Not measured: Lance at 10M x 64, and query rates beside the peers.
