# Figures of release 0.3.0

The manual of 0.3.0 and 0.4.0 quoted these. [Format 2 on one machine](format-2-benchmarks.md) has every run, and the targets.

## Method of the builds

The figures are from an otherwise idle virtual machine with 32 cores of AMD EPYC (family 25), at default settings. Eight workers, the coordinator, a query node and the file store, on tmpfs, share 16 cores. A row of `benchmarks/generate_dataset.py` has a float32 vector from a mixture of Gaussian clusters, and 68 words from a vocabulary of 200,000. Times are the median and range of three runs, each on a fresh cluster. Every run passed `verify`.

## First build and rebuild

```sh
benchmarks/run 10m-64 2m-768 --prepare-only
data=/dev/shm/stagedex-benchmarks
build() { taskset -c 0-15 target/release/stagedex-bench build --data-dir /dev/shm --builds 2 "$@"; }
build --data $data/10000000x64
build --data $data/2000000x768 --metric cosine
```

| Table | Build | Commit, s | Last task, s | Bytes read | Bytes written | Core-microseconds |
| --- | --- | --- | --: | --: | --: | --: |
| 10M x 64 | First | 5.68 (5.08-5.86) | 5.07 | 609 | 324 | 6.3 |
| | Rebuild | 5.32 (5.29-5.57) | 4.72 | 606 | 324 | 5.8 |
| 2M x 768 | First | 3.68 (3.53-3.93) | 3.55 | 4,267 | 1,343 | 18.0 |
| | Rebuild | 2.40 (2.32-2.72) | 2.27 | 1,711 | 567 | 13.0 |

The last three columns are the workers' totals for each row. Between the last task and the commit, the query node finishes loading the new indexes. Recall@10 after the rebuild is 0.974 and 0.972.

## Against Lance, Faiss and tantivy

```sh
benchmarks/run 10m-64 2m-768
```

pylance 15.0.0, faiss-cpu 1.16.1 and tantivy 0.27 ran once each, on the same 16 cores and data, just before the first builds above. Faiss and tantivy build in memory, without I/O or a scalar index, and tantivy's segments are not merged.

| Table | Stagedex | Lance: vector, text and scalar | Faiss plus tantivy |
| --- | --: | --- | --- |
| 10M x 64 | 5.68 s | 55.5 + 25.1 + 1.4 s, 14.4x | 42.0 + 17.7 s, 10.5x |
| 2M x 768, cosine | 3.68 s | 31.4 + 5.5 + 0.3 s, 10.1x | 13.5 + 3.5 s, 4.6x |

The peers' partition counts are fixed in `benchmarks/cases.py`, and Faiss trains on its default sample; smaller samples would build faster.

## Roofline

The table divides the CPU time of the rebuilds above, in core-microseconds a row.

| Process | 10M x 64 | 2M x 768 |
| --- | --: | --: |
| Workers | 5.8 | 13.0 |
| File store | 1.0 | 2.4 |
| Query node, loading | 0.6 | 0.6 |
| Available: 16 cores until the commit | 8.5 | 19.2 |

The cores are 86% and 83% busy, so CPU limits a build on one machine.

## Highest query rates

```sh
benchmarks/run 10m-64-queries --prepare-only
target/release/stagedex-bench queries --data /dev/shm/stagedex-benchmarks/10000000x64 \
  --data-dir /dev/shm --query-cores 16 --load-cores 8 --clients 256 --duration 3s vector text
benchmarks/run 10m-768-queries --sides stagedex
```

These ran at default settings on otherwise idle virtual machines with 32 cores of AMD EPYC and 125 GB. The rows are generated as for the builds: clustered vectors, and text from a vocabulary of 200,000 words.

Each kind repeats a fixed set of equally frequent queries, which return ten ids, and all data is in memory. A rate counts if no query fails and p99 is at most 25 ms for 3 s. The table has the median and range over three fresh clusters, with one round on each, or three at 768 dimensions.

| Queries | Queries a second | CPU a query, microseconds | p99, ms | Recall@10 |
| --- | --- | --- | --- | --: |
| Vector, 64 dimensions | 30,105 (27,070-31,454) | 489 (474-549) | 11.7 (10.1-12.9) | 0.973 |
| Vector, 768 dimensions, cosine | 15,318 (12,793-17,150) | 982 (872-1,104) | 15.7 (12.1-22.6) | 0.971 |
| Text, 2 or 3 words | 26,440 (21,343-26,524) | 565 (562-658) | 8.1 (7.8-12.2) | |

At 64 dimensions, the node's peak memory is 5.1 GiB, with the indexes and the table's columns.

## Queries against Faiss and tantivy

```sh
benchmarks/run 10m-64-queries 10m-768-queries --sides faiss tantivy
```

The peers ran once each, in process and closed-loop, on 16 cores of the same machines and on the same data. Faiss 1.16.1 is tuned to a recall@10 of 0.95, which is lower than Stagedex's.

| Queries a second | Stagedex, over HTTP | Peer | Ratio |
| --- | --: | --- | --: |
| Vector, 64 dimensions | 30,105 | 10,818: Faiss `IVF4096,PQ32x4fs,RFlat` | 2.8 |
| Vector, 768 dimensions | 15,318 | 4,467: Faiss `IVF8192_HNSW32,RaBitQfs,Refine(SQ8)` | 3.4 |
| Text | 26,440 | 9,596: one merged index of tantivy 0.27 | 2.8 |

Rates vary between machines of one kind: on another, Faiss answered 14,014 a second at 64 dimensions.
