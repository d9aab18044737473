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

## Through events

```sh
events() { python3 -m benchmarks.events --threads 2 --rate 500 "$@"; }
events all
events --dimension 768 --rows 500000 appends appends-without-workers imports
events --rows 5000000 filters
events --threads 4 text-on-disk
events --threads 4 --rows 1000000 --rate 1000 disk-cache
```

[Each event](../docs/benchmarks.md#events-on-one-machine) ran once on an idle virtual machine with 8 cores of AMD EPYC, four of them for three query nodes and their client. The table has 2 million rows of 64 dimensions, unless a command says otherwise. Without an event, p99 is 2.4 to 4.7 ms.

| Event | p99, ms | Worst second | Also |
| --- | --- | --: | --- |
| An append of 1.5 to 100% | 2.8-7.0 | 25 | 1.5% is acknowledged within 1 s |
| An import of 1.5 to 100% | 3.0-16 | 38 | |
| A rebuild with appends | 4.2-6.5 | 13 | |
| The same with a saturated store | 3.3 | 9 | Indexes add 30 to 130 ms to an append of 1,000 rows, or 80 to 210 ms on a shared machine |
| A store latency of 400 ms or 2 s | 3.3 | 5 | An append takes 7 to 8 times the latency |
| Filtered vector queries | 3.9-9.6 | 11 | 1.6 to 2.8 times the CPU of unfiltered ones. The search alone takes up to 7 times with rare compound filters. |
| Restarts, and halving or doubling the tier | 2.9-17 | 20 | |
| A node paused or killed, or no coordinator | 3.8-7.1 | 16 | |
| A node cut off | 12-53 | 104 | A commit is up to 6.4 s later |
| Expensive queries or stalled clients | 2.6-8.8 | 11 | Expensive queries may get 429 or time out |
| Returned text on `--cache-dir` | 4.6 | 6 | |
| Indexes of 3 times the memory cache, on `--cache-dir` | 14 | 23 | 22% of the rate in memory from a virtual disk, 80% from the page cache |
| The same, 6 times | 34 | 62 | 16% and 42% |

Apart from those expensive ones, no query failed.
