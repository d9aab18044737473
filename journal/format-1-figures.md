# Figures of format 1

These are the performance pages of release 0.2.0 (`ddd0f73`), with its commands, its query tier and its generator, whose vocabulary had 200,000 words. [Format 2 benchmarks](format-2-benchmarks.md) compares that release with its successor.

## Build performance

A build of the vector, text (with positions) and scalar indexes of 10 million rows takes 4.8 s on 16
cores, from submission to commit.

All figures are from an otherwise idle virtual machine with 32 cores of AMD EPYC (CPU family 25) and
125 GiB, at default settings, through real processes and the file store on tmpfs. A row has a vector
and 68 words. Every run passed `verify`. `benchmarks/run CASE` does its own set-up.

### Against Lance, Faiss and tantivy

```sh
benchmarks/run 10m-64 10m-64-vector 10m-64-text 2m-768 10m-64-disk
```

pylance 15.0.0, faiss-cpu 1.16.1 and tantivy 0.27 use the same 16 cores and data. Faiss and tantivy
build in memory, without I/O, and tantivy's segments are not merged. Stagedex's time is the median
and range of three runs of commit `4b1a8d5`, each on a fresh cluster. The peers ran once, on the same
machine just before. The disk case, the 5M row and the later sections are from earlier commits.

| Case | Stagedex, s | Recall@10 | Lance | Faiss plus tantivy | Target |
| --- | --- | --: | --- | --- | --- |
| 10M x 64 | 4.80 (4.78-5.02) | 0.970 | 99.0 s, 20.6x | 67.5 s, 14.1x | 10x and 4x: met |
| The vector index alone | 2.81 (2.77-2.95) | 0.970 | 60.8 s, 21.6x | 50.6 s, 18.0x | 3x: met |
| The text index alone | 2.69 (2.55-2.79) | | 36.6 s, 13.6x | 16.9 s, 6.3x | 3x: met |
| 2M x 768, cosine | 4.99 (4.68-5.36) | 0.969 | 40.3 s, 8.1x | 13.9 s, 2.8x | 5x and 2.5x: met |
| 10M x 64, store on disk, warm page cache, one run | 5.18 | 0.970 | | | |

Commit `2a48e67` builds the vector index alone in 2.58 s (2.31-2.78, six runs), beside 2.76 s
(2.38-2.97) for `4b1a8d5`. No peer ran with those.

The peers' partition counts are fixed in `benchmarks/cases.py`, and Faiss trains on its default
sample; smaller samples would build faster. Vector index compares the rows that a
query scans.

### Table size

`benchmarks/run 5m-64 50m-64`, on 32 cores; one run of 5M and three of 50M:

| Rows | Seconds | Core-microseconds a row | Recall@10 | Target |
| --- | --: | --: | --: | --- |
| 5M x 64 | 2.33 | 11.4 | 0.978 | |
| 50M x 64 | 15.24 (13.76-15.43) | 9.1 | 0.979 | 40 s, and 1.3x the cost a row of 5M: met, at 0.80x |

Scaling covers several machines.

### Faults

`benchmarks/run faults` runs nine builds of 40M x 64 in turn, on 32 workers that share 16 cores. In
six of them, one worker is killed and another is paused until after the commit, each while it holds
a task of one stage. `calibrate` is the vector index's single last task, so there the second fault
hits its backup. The text and scalar indexes' last tasks only list files, and end too soon to be hit.

| Faults in | none | `sample` | `train` | `shuffle` | `partition` | `text` | `calibrate` |
| --- | --- | --: | --: | --: | --: | --: | --: |
| Seconds | 18.2, 20.6 | 19.8 | 19.1 | 18.5 | 18.5 | 19.6 | 18.3 |

The target is 1.15 times the fault-free time plus 1 s, which is 21.9 s for the faster of the two: met.
The first build, on cold processes and without faults, took 27.1 s and is not the reference. The
other workers take over a lost worker's cores here; separate machines would also lose its share.

### Memory

A worker's peak resident size stays under `--memory-limit`. These are for one worker with 32 threads
and 512 MiB:

| Table | Peak, MiB | Command |
| --- | --: | --- |
| 10M x 64 | 230 | `benchmarks/run memory-64` |
| 1M x 768 | 200 | `benchmarks/run memory-768` |
| Duplicate vectors, distinct words and rows of 14 MB | 176 | `cargo test -p stagedex --test integration end_to_end::memory` |
| Rows of 32 MB, the input limit, of distinct words | 361 | `stagedex bench --data DIR --indexes text --workers 1 --memory-limit 512MiB` |

Such a worker runs two text tasks at once, and takes 35 s for the first table. Two full-size tasks for
each thread need about 1 GiB a thread. A task goes to a worker on which it fits. If none is connected, it
runs alone on the largest and writes smaller files. The vector model and the training sample cannot
shrink: such a task waits three lease timeouts for a larger worker, and then fails the build with the
memory that it needs. A retry plans for the connected workers.

### Roofline

The table gives core-microseconds a row at 10M x 64. A stage's cost is its wall time on 16 cores in
the builds of one index above, so it includes the store and idle cores. The floors are estimates.
Transfers cost the client and the file store together 1.15 core-seconds a GB read and 1.4 a GB
written. Computation assumes int8 VNNI kernels, which this processor lacks, and 3 ns a token for each
of the text index's four passes.

| Stage | Cost | Floor: transfers | Floor: computation | Floor / cost | What limits it |
| --- | --: | --: | --: | --: | --- |
| `sample`, `train` | 0.6 | 0.05 | 0.5 | 90% | Serial steps |
| `shuffle` | 2.3 | 0.45 | 1.0 | 63% | Assignment and copies |
| `partition` | 0.8 | 0.3 | | 38% | Copies, and the search for calibration's neighbours |
| `calibrate` | 0.3 | | | | One task; text tasks overlap it in a whole build |
| `text` | 4.0 | 0.8 | 0.8 | 40% | Cache and TLB misses, and first use of pages |
| Whole job | 7.6 | 1.6 | 2.3 | 51% | |

At the production shape, with AVX2, the floor is about half of the
measured 47 core-microseconds a row. It assumes 64 int8 products a cycle at 3 GHz, which two hardware
threads of one core share.

| Work | Amount a row | Floor |
| --- | --- | --: |
| Assignment | 1.4 million products | 7.3 |
| Training | 0.9 million products | 4.5 |
| Transfers | 6.3 kB read and 2.6 kB written | 10.8 |
| Text | | 0.8 |
| Whole job | | 23.4 |

### Other operations

`benchmarks/run operations-10k operations-10m tiny-appends`, or `stagedex bench-operations`, on 16
cores. Times are in seconds, of one run, or of each of two.

| Operation | 10,000 rows | 10M rows | 200,000 rows in 10,000 appends |
| --- | --: | --: | --: |
| Append the table | 0.15 | 4.4, 3.1 | 5.5 (32 at once) |
| Build three indexes | 0.26 | 6.9, 4.6 | 1.2 |
| Append 1,000 rows | 0.016 | 0.011, 0.006 | 0.009 |
| `auto_index` of them, with its delay of 1 s | 1.02 | 1.03, 1.02 | 1.02 |
| Upsert 1,000 scattered keys | 0.023 | 0.14, 0.15 | 0.19 |
| Upsert 2% of the table | 0.009 | 0.54, 0.39 | 0.075 |
| Delete three keys | 0.010 | 0.081, 0.066 | 0.45 |
| Delete by an indexed column | 0.007 | 0.058, 0.045 | 0.26 |
| Delete by `LIKE` | 0.025 | 0.15, 0.14 | 0.55 |
| `verify` | 0.091 | 3.2, 2.4 | 0.77 |
| Cleanup after all of these | 0.008 | 0.27, 0.22 | 0.90 |
| Cleanup without garbage | 0.004 | 0.007, 0.006 | 0.21 |

An upsert of scattered keys reads the whole key column, so its time grows with the table. Fragments
are never compacted, so each tiny append adds requests to every later scan.

## Query performance

The figures are from commit `9712d7c`, unless a section names another, on an idle virtual machine with
32 cores (AMD EPYC, family 25) and the store on tmpfs. The table has 10 million rows of 64 dimensions
unless a row says otherwise, and its three indexes take 3.0 GiB.

Load is open-loop over HTTP, latency counts from each query's scheduled time, and every answer is
checked. There is no result cache, and the filter cache is off. **The mix** is 70% vector, 15% text,
10% filtered vector and 5% hybrid queries, 1,000 of each kind, with Zipf popularity.

### Highest rate beside the peers

```sh
benchmarks/run 10m-64-queries 1m-768-queries
```

One query node has 16 cores, and the load generator has others. A rate counts if no query fails and
p99 is at most 25 ms for 3 s. The peers run in process on 16 cores, closed-loop, once each. All figures
are from one run of commit `5392465`, which takes 10 minutes after the builds.

| Queries | Stagedex, three rounds | Recall@10 | Faiss or merged tantivy | Lance | Target | Result |
| --- | --- | --: | --: | --: | --- | --- |
| Vector, 10M x 64 | 25,377; 25,893; 26,871 | 0.967 | 13,972 | 1,816 | 2x Faiss, 10x Lance | **1.85x, missed**; 14x, met |
| Vector, 1M x 768 | 29,746; 30,198; 30,809 | 0.966 | 13,351 | 2,050 | 2x Faiss, 10x Lance | 2.26x and 15x, met |
| Text, top 10 | 15,262; 15,302; 15,640 | | 8,871 | 1,472 | 1x tantivy, 3x Lance | 1.72x and 10x, met |

Faiss and Lance are tuned to a recall of 0.950 to 0.952; Stagedex runs at its defaults. Memory bandwidth
limits the 10M x 64 case: a query scans 2.3 MB of codes and the machine reads 80 GB/s, which allows
about 35,000 queries a second. The scan takes half of the CPU time, and HTTP 14%.

### The mix at 5,000 queries a second

```sh
stagedex bench-queries --rows 10000000 --data-dir /dev/shm --recall-queries 0 --duration 3s \
  --append-percent 1.5 NODES CASES
```

`NODES` is `--query-cores 16` for one node, and `--query-cores 24 --query-nodes 4 --cache-size 3GiB` for a
sharded tier of four. Each row is one run, and meets its target.

| Case | Target | One node | Four nodes |
| --- | --- | --- | --- |
| `rebuild`, from submission until 60 s after the commit | No failure; p99 at most 25 ms and 1.5x idle | No failure; 11.2 ms against 9.9 idle; 17 in the worst second | No failure; 14.9 ms against 10.9 idle; 66 in the worst second |
| `tasks` | CPU a query within 1.5x | 923 us after 342 tasks, the fewest that the planner made; 916 us after 20,337 | Not run |
| `overload`, at twice the closed-loop rate | 429s, steady goodput, bounded memory | 17,730 answers a second against 15,801; 9% more peak memory | 18,334 against 15,300; 8% more peak memory |

A node queues a burst for up to 1 s, and then refuses queries while the oldest has waited 50 ms. At the
start of the overload, p99 therefore reached 551 ms on one node and 1,037 ms on four, and only 9,381 and
3,157 of the queries that arrived in one second were answered. The goodput above includes that queue.
Scaling has a rebuild of 50M rows on separate machines, where p99 misses its target.

#### Loss of a node

The case `node-loss` ran three times on the four nodes at commit `b5c39cb`, and once on twelve in replica sets
(`--query-nodes 12 --cache-size 3584MiB`) at `59d5bce`. The target is no failed query, and a p99 of at most 100 ms in
the worst second. No query failed. Nodes take about 40 ms to notice a silent peer.

| p99 in the worst second, ms | Four nodes | Twelve nodes | Result |
| --- | --- | --: | --- |
| Killed | 12; 9; 10 | 9 | Met |
| Paused | 39; 43; 43 | 10 | Met |
| Paused, with queries sent through a coordinator | **103**; 80; **105** | 80 | **Missed on four nodes** |

Partitions of 17 s were measured three times each, on four machines of 8 cores, at commit `1494cb5`. The
other three nodes got the whole load and failed no query. The table covers the partition and about 2 s on each
side. The first second of one run, before its fault, reached 114 ms.

| Fault | p99 in the worst second, ms | Result |
| --- | --- | --- |
| Cut off from all machines | 68; 51; 54 | Met |
| Cut off from the store, without appends | 48; 34; 31 | Met |

### 50 million rows on one node

The node has 16 pinned cores and 15 GiB of indexes, and the table has 2,000 fragments. The figures are from three
runs of commit `bb0e377`. The mix arrives at 2,500 queries a second, and each kind alone at its share of that. No
query failed.

```sh
# After the steps of scaling.md on one machine, with --no-filter-cache --cache-size 40GiB on the query node
stagedex bench-queries --url URL --rows 50000000 --recall-queries 0 --rate 2500 --duration 3s \
  --append-percent 1.5 kinds steady appends
```

| Queries | p99, ms | p99 in the worst second | CPU a query, ms |
| --- | --- | --- | --- |
| Vector | 2.3 to 2.5 | 2.4 to 3.0 | 0.6 to 0.7 |
| Text | 7.1 to 7.8 | 7.8 to 8.0 | 3.3 to 3.6 |
| Filtered vector | 9.7 to 10.7 | 10.8 to 11.6 | 2.7 to 3.0 |
| Hybrid | 7.5 to 9.5 | 7.9 to 9.7 | 4.1 to 4.2 |
| The mix | 7.2 to 8.1 | 7.6 to 8.5 | 1.5 to 1.6 |
| The mix, with 30 appends of 25,000 rows in 12 s and `auto_index` | 10.5 to 11.2 | 12.9 to 14.1 | 2.3 to 2.4 |
| The same again, with `store --latency 100ms` | 13.3 to 14.3 | 15.4 to 17.6 | 2.8 to 3.0 |

A long text search uses idle cores, so its latency is higher on a busy node. Query nodes index an append of 1 to
256 MiB before its commit, for up to 3 s; the median append above took 0.2 s without the store latency. Each
segment of appended rows adds to the cost of a vector query until a merge or a rebuild.

### 50 million rows on separate machines

The indexes take 16.1 GB, and the query nodes are virtual machines of 8 cores and
32 GiB. The load is the mix at 5,000 queries a second, and 1.5% of the rows are appended during the rebuild.

```sh
# After the steps of scaling.md, with STAGEDEX_NO_FILTER_CACHE=true on the query nodes
build --task-row-count 25000 --query-hosts q0,q1,... --after-commit 20
```

| Nodes | `--cache-size` | Shards: vector, text | Loaded by a node | Idle p50, p99, ms | Rebuild p50, p99, ms | CPU a query, idle |
| --: | --- | --- | --: | --- | --- | --: |
| 16 | 20 GiB | 1, 5 | 7.7 GB | 4.1, 20 | 5.4, **39** | 3.3 ms |
| 12 | 16 GiB, the default | 3, 6 | 3.8 GB | 14, **32 to 44** | 18, **81** | 5.8 ms |

No query failed. **The target of 25 ms is missed during a rebuild.** The round trips of text queries set p99,
and loading doubles it. Each row is one run, with added logging. The first is of commit `8aa2400`, and ignored
the replicas' response times for half of the time; the second is of `9d53a06`, which always did, and ended 8 s
after the commit. With only 32 and 24 workers, the builds took 82 and 65 s. Scaling has the
rebuild on a large fleet.

### Four and eight nodes

Each node has `--cache-size 1GiB`, a third of the indexes. The target is that both tiers are warm, and that
eight nodes give 1.7 times the rate of four. Eight nodes hold both replicas, so a query asks four nodes in
either tier. An open-loop rate counts if no query fails and p99 is at most 100 ms.

```sh
# Separate machines, whose query nodes have --no-filter-cache
stagedex bench-queries --url URL,URL,... --api-key KEY --rows 10000000 --recall-queries 0 \
  --load-cores 8 --clients 100 --max-p99 100ms --duration 3s mix mix mix
# One machine, with N = 4 or 8
stagedex bench-queries --query-nodes $N --query-cores $((3 * N)) --cache-size 1GiB --rows 10000000 \
  --data-dir /dev/shm --recall-queries 0 --clients 64 --max-p99 100ms --duration 3s mix
```

| Nodes | Load | Four nodes: median and range | Eight nodes | Ratio |
| --- | --- | --- | --- | --- |
| Machines of 4 cores, two runs, commit `1494cb5` | Open-loop | 3,912 (3,861 to 3,962) | 6,985 (6,801 to 7,168) | 1.79, met |
| | Closed-loop | 5,234 (4,890 to 5,578) | 8,693 (7,218 to 10,168) | **1.66, missed** |
| 3 pinned cores each of one machine, two runs, commit `59d5bce` | Open-loop | 7,517 (7,243 to 7,791) | 12,762 (12,151 to 13,372) | 1.70, at the target |
| | Closed-loop | 7,573 (7,311 to 7,834) | 13,039 (12,464 to 13,613) | 1.72, met |

The separate machines were virtual, of unequal speed, and spent about a third of a core each on a tunnel
with a round trip of 3 ms. Both runs on eight nodes came before those on four, and the first
closed-loop run on eight refused 236 queries with 429. On one machine, a query
costs 1.7 ms of CPU with eight nodes and 1.5 ms with four, probably because they share memory bandwidth
and physical cores.

The tiers are nearly warm: on the separate machines, a run read 0 to 17 MiB from the store, and on one
machine 0 to 34 MiB. Four nodes have
little cache to spare.

### Filters

Filters are from three runs of commit `5e5ec99`, and cold queries from three of commit `5392465`:

```sh
stagedex bench-queries --rows 10000000 --data-dir /dev/shm --query-cores 16 --load-cores 6 \
  --store-latency 30ms --recall-queries 30 --duration 2s cold filters
```

Filters have four closed-loop clients. The correlated column is the vector's first component. Every
query returned 10 rows, and the target of recall@10 0.95 is met.

| Rows kept | Independent: recall, CPU a query | Correlated: recall, CPU a query |
| --- | --- | --- |
| 50% | 0.977, 0.6 to 0.7 ms | 0.993, 0.9 to 1.0 ms |
| 1% | 0.997, 1.6 to 2.0 ms | 0.990, 4.5 to 5.5 ms |
| 0.001% | 1.000, 0.6 to 0.7 ms | 1.000, 0.6 to 0.7 ms |

The plan is chosen by cost. On this table, an exact scan wins below about 7,000 matching rows. A selective
test of one indexed column visits only the rows that may match, also in a sharded index. After any other
selective filter, a node that holds a whole vector index keeps 4 more bytes a row in its cache to do the same.

### Cold queries

This is the first query of a node that has just started, with an empty cache and 30 ms of store latency.
It reads only the ranges that it needs, and verifies them, while the node loads whole files behind it.
A query that names its version starts no such warm-up.

| Query | Latency, ms | Without the warm-up, ms | Read by the query, MiB | Dependent round trips |
| --- | --- | --- | --: | --: |
| Vector | 262; 272; 308 | 263; 264; 271 | 24 | 6 |
| Filtered vector, returning a column | 446; 477; 484 | 474; 488; 511 | 73 | 10 |
| Text | 448; 479; 487 | 425; 445; 457 | 58 | 9 |
| Hybrid | 428; 435; 453 | 380; 389; 398 | 82 | 9 |

The round trips were counted with other queries of each kind, from their latency with a delay of 900 ms.
The vector model is read whole, and a text query makes two requests for each term, column and index
file. In a tier, a node that has just started leaves its files to the other replica until it has loaded
them.

### Sizing a query fleet

`N` is the number of nodes, and `S` the size of the vector and text indexes. `M` is the cache's memory, 15/16 of
`--cache-size`. The rules follow from the cache's budgets, and the runs above test only some of them.

| Resource | Rule |
| --- | --- |
| Cache, unsharded | Every node holds all indexes if they fit in `7/8 x M`, or in `M / 2` in a tier of eight or more nodes. Prefer this, since it halves the CPU time of a query and needs no round trip. |
| Cache, replica sets | With one vector and one text index, an index of up to `0.3 x M` is whole on every node, and a larger one has a shard for each `M / 8`. A query asks the fastest replica of each shard. This needs two nodes for each shard; further nodes add replicas. |
| Cache, fewer nodes | `1.35 x S / N` holds one replica, and every query asks all nodes. `3 x S / N` holds both: a query asks half of the nodes, and the loss of a node reads no index file from the store. Use an even `N`. |
| Scalar indexes | They are not sharded. Add 8 bytes a row for each, on every node, and 1 for each row of the vector files that the node holds. |
| Rebuilds | Nodes load the new files as the build accepts them: all replicas in replica sets, and otherwise one. Then `3 x S / N` stays warm, and `4 x S / N` also keeps both old replicas. An unsharded node needs twice its cache. |
| Commit | It waits for the loading for up to 40 s, plus 1 s for each 10 GB, so a larger cache gives faster queries and a later commit. While queries run and a ping takes over 1 ms, a node loads 25 MB/s for each core, and at least 100 MB/s, until the commit has waited 35 s. |
| Returned columns | Add the size of the columns, divided by `N` if they are sharded. A page is read from the store on its first use. A column of up to `M / 16` is loaded whole once queries have returned 1,000 of its rows, and one for each fragment. |
| Memory | The cache takes at most three quarters of the memory less 2 GiB. With `--cache-dir`, or below 8 GiB, it takes at most half. |
| Cores | Plan for 50% load. At 10M x 64 rows the mix needs 0.9 ms a query on one node, and 1.4 to 2.7 ms on a tier. At 50M rows it needs 3 to 6 ms in replica sets. |
| Network | A search of a sharded index makes two sequential round trips, rarely up to five, and waits for the slowest node in each. Keep the tier in one zone. |

#### Two billion rows of 768 dimensions

**This is an extrapolation** by a factor of 200 or more; it has not run. For 5,000 queries a second of the
mix at a p99 of 100 ms, start with **48 nodes of 32 cores and 256 GiB**, and `--cache-size 190GiB`.

| Quantity | Estimate | Rests on |
| --- | --- | --- |
| `S` | 2.2 TB | Measured bytes a row: 902 for vectors, and 210 for 68 words of text |
| Cache of a node | 171 of 191 GB | Three replicas of 46 GB through a rebuild, and 16 GB for each of two versions of a scalar index |
| Vector search | 67 ms of CPU | An assumed 200 of 65,536 partitions, at the 11 ns a row measured on 1M x 768. Measured: 50 partitions at 1M x 768, and 120 at 10M x 64. |
| Filtered search | 270 ms | An assumed four times a vector search; 10M x 64 rows gave 5.5 |
| Text search | 200 ms | 1 ms at 10M rows, in proportion to the rows |
| The mix | 117 ms, or 590 of 1,536 cores | The shares of the mix |
| Time on each node | 3 to 11 ms on average | One thread on each of a group's 24 nodes. A query of ten times the mean cost would exceed 100 ms. |
| Memory bandwidth | At least 56 GB/s a node | 104 bytes for each scanned row |
| Loading a new index | 32 s, partly during the build | 16 streams a node at an assumed 90 MB/s, from a store that gives 70 GB/s. At the paced rate it is 58 s. |

The CPU times omit the requests between nodes, which added 0.3 ms a query for each further machine at 50M
rows. The number of probed partitions depends on the data, and is the least certain input. Returning
columns from the cache needs their size in addition: 0.8 TB for all text.
