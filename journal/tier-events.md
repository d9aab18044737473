# Queries through every event

**Targets.** No query fails, and each node stays under its memory limit. p99 stays within 1.5 times that without the event, plus 3 ms, and under 100 ms in the worst second. Some events have a target of their own.

[The figures of 0.3.0](format-2-figures.md#through-events) has the commands and the machines. The tables have 0.5 to 5 million rows, not the fleet's 50. Each figure is one run unless several are listed. The runs used `e60dafb` or one of the two commits before it, less unrelated changes to searches. No node exceeded its limit, and only the marked run failed queries.

| Event | p99 without; with, ms | Worst second | Own target, and figure | Result |
| --- | --- | --- | --- | --- |
| Appends of 1.5, 20 and 100%, 64 dimensions | 2.7; 2.8, 6.2, 5.7 | 11 | 1.5% within twice its upload plus 3 s: 0.9 s | Met |
| The same without workers | 3.5; 3.5, 5.9, 7.0 | 12 | 1.0 s | Met |
| The same, sent to a query node | 2.5; 3.5, 6.4, 6.1 | 11 | 0.8 s | Met |
| Appends, 768 dimensions | 3.8; 7.0, 6.1, 6.8 | 25 | 0.5 s | Met |
| The same without workers | 3.1; 3.7, 4.0, 6.1 | 10 | 0.4 s | Met |
| Imports, 64 dimensions. An import needs workers. | 2.7; 3.0, 3.2, 4.1 | 6 | | Met |
| Imports, 768 dimensions | 3.7; 3.7, 5.4, 16.1 | 38 | | **p99 missed** at 100% |
| 30 appends during a rebuild, saturated store | 2.5; 3.3 | 9 | At most 100 ms more than without indexes: 129 ms, and 67 and 32 in two earlier runs | **Missed** in one run of three |
| Rebuild at two thirds of the highest rate, three runs | 5.6, 7.1, 7.6; 87, 37, 542 | 174, 76, 1,003 | 0, 0 and **31,936 of 486,652 got 429** | **Missed** |
| Rebuild on nodes that are two thirds full | 3.0; 5.9 | 10 | | Met |
| Four rebuilds that fill the cache | 2.4; 4.2 to 6.5 | 13 | 2,631 of 3,141 MiB | Met |
| Rebuild with room for 1.25 times the indexes | 3.9; 3,362 | 3,548 | It may be slow | Met |
| One-row appends, store latency of 400 ms and 2 s | 3.8; 3.3, 3.2 | 5 | | Met |
| Rare, equality and range filters, 5M rows | 2.5; 4.3, 4.3, 3.9 | 5 | No store read; at most 3 times the CPU: 1.9, 1.8, 1.6 | Met |
| Compound filters | 2.5; 9.6 | 11 | 2.8 | **p99 missed** |
| One restart; rolling restart; halving; cold tier | 3.0; 4.5, 6.2, 4.0, 2.9 | 10 | | Met |
| Doubling | 3.0; 16.5 | 20 | | **p99 missed** |
| Indexes of 3 times the memory cache | 4.3; 13.8 | 23 | Half the rate in memory: 22%, or 80% from the page cache | **Missed** |
| The same, 6 times | 4.3; 34.2 | 62 | 16%, or 42% | **Missed** |
| The full mix, with text on disk | 3.8; 4.6 | 6 | No store read | Met |
| Four tables that fit only the tier | 2.7; 2.5 | 3 | No store read. The first 5 s after a restart read 19 MB. | Met |
| Beside frequent phrases, 1,300 `OR` terms, 300 `ILIKE` terms | 2.7; 4.3, 5.0, 5.1 | 10 | Only they get 429. 0.06 cores are busy after 24 timeouts. | Met |
| Beside paragraphs | 2.7; 8.8 | 11 | | **p99 missed** |
| 500 stalled uploads; 40 stalled readers | 3.1; 2.6, 6.7 | 11 | Another append takes 0.1 s | Met |
| Stalled readers, appends and a rebuild at once | 3.9; 21.1 | 38 | Only the memory limit: 2,292 of 2,347 MiB | Met |
| A node paused or killed, before an append or while it loads | 3.1; 6.4 to 7.1 | 16 | A commit is delayed by at most 12.5 s: 0.5 | Met |
| A node cut off, the same | 4.7; 12.3, 53.0 | 79, 104 | 6.4 s | **Latency missed** |
| No coordinator | 3.1; 3.8 | 5 | | Met |

## The misses

- **The busy rebuild.** [Fewer loads](loading-cpu.md#a-busy-tier) removed most of the overload. In the third run, at 7,026 queries a second, the tier stayed saturated for 45 s after the last append. It is [not fixed](#the-busy-rebuild).
- **Small appends** make no further round trip: with a store latency of 200 ms they took 860 ms, and 1,030 without indexes. Without latency they take 35 ms more. After the run with 129 ms, their loads got slots of their own. On 16 cores of a shared machine, the difference was then 80 ms (435 against 355), with no failed query and a p99 of 3.7 ms against 3.2. Under heavy load from other processes it was 151, 200 and 210 ms.
- **Local disk.** A vector query reads about 37 kB of scattered refine codes. Without the page cache, the rate at 3 times varied from 1,141 to 2,421 between runs on virtual disks. With it, text parts on disk cost most. No run used a local SSD.
- **Doubling.** The new nodes load at full speed on the cores of the old ones, which separate machines would not share.
- **A node cut off.** All traffic between nodes passes through the benchmark's Python proxy, beside the store's. Its share of the latency was not separated.

## The busy rebuild

These runs used eight cores of a loaded machine. In the four whose p99 without the event was 4 to 10 ms, no query failed, and p99 rose to 22 to 88 ms. In the four where it was 12 to 240 ms, other processes competed for the cores, and 2 to 38% failed. Three earlier runs of that kind failed 11 to 24%.

Two thirds of the highest rate leave room for queries that cost 1.5 times as much. At their peak, small segments take most of that. These are medians of five alternating runs of the standard mix, with clients that wait for their answers:

| Segments of each index | Appended rows | CPU of a query, µs | Factor |
| --: | --: | --: | --: |
| 1 | 0 | 448 | 1 |
| 5 | 16,500 | 515 | 1.15 |
| 11 | 19,500 | 601 | 1.34 |
| 32 | 30,000 | 800 | 1.79 |
| 2, after a merge | 30,000 | 502 | 1.12 |

- **Merges do run during a rebuild.** The 31 appends peak at 11 to 13 segments, and leave 3 to 5 until the commit.
- **Loading the rebuild** takes another tenth of the query nodes' cores.
- **Overload reinforces itself.** Merges then commit later, while appends continue: saturated runs reached 15 and 27 segments.
- The 45 s of saturation after the last append, on the idle machine, are not explained: 3 to 5 segments cost too little.

| Option | Segments after an append: mean; peak | Failed |
| --- | --- | --- |
| `auto_index` waits 1 s after its previous run, three runs | 7.3, 7.7, 7.2; 12, 13, 12 | 0, 0, 0 |
| That delay overlaps the previous run, two runs | 7.4, 7.4; 13, 11 | 2.2%, 2.3% |

The second option left as many segments, and was rejected. Its third run failed 29% of the queries without the event, and 57% with it.

**Slowing the writers was not built.** A busy node could withhold its readiness for an append while the table has several small segments. It would have to admit appends in order, or the delayed ones commit at once. It would also have to know whether a worker can merge, or every append waits for the whole timeout in vain.

## Faults of the first benchmark

| Fault | Effect |
| --- | --- |
| Each process had its own session, and Linux gives sessions equal shares | One node's loads competed equally with another's queries: a p99 of 81 ms instead of 19 |
| The table had one shard on every node | The loss of a node moved nothing |
| The page cache held all of `--cache-dir` | No read reached a disk |
| The baseline could start while columns were loading | Filters seemed to cost 0.3 times an unfiltered query |
| "Two thirds of their capacity" was taken as memory only | The only event that still fails was not run |
