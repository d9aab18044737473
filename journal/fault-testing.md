# Checking the promises from outside

## Problem

The tests of each crate were written with its code, against its own types. Nothing showed that a client of real processes gets what the documentation promises while those processes fail.

## Method

`stagedex-check` was written from the design, the interface and `docs/`, before reading the implementation, and depends on no Stagedex crate. It records each request and reply, replays the acknowledged commits in its own model, and compares every reply with the model. [The list](#the-list) has what it checks.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Repeat each write under its idempotency key until its outcome is known | Leave outcomes unknown and search for a linearization | Every version then has one known writer, so the check is a linear replay, and it tests the keys too. |
| Each row has a unique `row_id` that determines its other columns | Store whole rows | A history stays small, and a row that an upsert replaced is told from its successor. |
| A tenth of the queries have the largest `limit` | Top 10 only | A top-10 result almost never shows one lost or doubled row. |
| Each fault lists the nodes that it impairs; every other node must serve every query | Excuse all failures during any fault | Both bugs below are failures of a healthy node. |
| No grace period after a fault | Excuse a second or two | It would have hidden the second bug. |
| A write's first attempt has a timeout of 1 s, and a fifth of the writes are sent twice at once | Long timeouts | Repeats then race their own originals. |

`tests/histories` damages a correct history, at least once for each `Promise`, and expects the matching violation. [The scripts](../crates/stagedex-check/machines/README.md) of the longer runs are beside the crate.

## The list

| Promise or documented behaviour | `Promise` |
| --- | --- |
| **1.** A version has exactly the indexes of the builds committed up to it | `AtomicBuild` |
| **2.** An acknowledged commit is never lost or reordered | `DurableCommit`, `ExactRows` |
| Each version is one requested commit, with the right `operation`, or is `auto_index` | `SingleCommitPerVersion` |
| A build is refused exactly after a restore or a build of the same index | `ConflictRule` |
| A build or import has one final state, also when an abort races its commit | `SingleBuildOutcome` |
| An append that gets 429 has no effect | `ExactRows` |
| A repeat of an idempotency key returns the first result; another body gets 409 | `Idempotency` |
| **3.** A result has each matching row of its version once, or `limit` of them. This covers appends, transactions, imports, upserts, deletes, restores, repeated keys, integer and string keys, and a re-created name. Row counts add up. | `ExactRows` |
| Returned values: decimals, dates, booleans, lists, structs and nulls; written as JSON Lines, Parquet and Arrow; read as JSON and Arrow. A null is no vector hit, and follows SQL's logic in filters. | `ColumnValues`, `ExactRows` |
| Order and ties; distances under `l2`, `cosine` and `dot`, within 5% or exact; `l2` without an index | `Ranking` |
| Recall@10 of 0.95, with and without a filter, for `pq` and `rabitq` | `Recall` |
| BM25 of words and phrases, summed over the selected columns, with the statistics of the version's live rows; no better row is omitted | `TextScores` |
| Reciprocal rank fusion with k = 60 | `FusedScores` |
| `bounded`, `strong`, `min_version` and `version`; `staleness_ms` is truthful and at most half of `pin_ttl` | `Freshness` |
| **4.** A version is readable for `pin_ttl` after its use, and for the retention time | `PinnedVersion` |
| `verify` names exactly the damaged files, and the latest version's files exist. A query gets a right result or the name of a damaged file, and no error after the repair. | `IntactFiles` |
| Old versions, orphans, metadata and a dropped table's files go in time, on every store endpoint | `Cleanup` |
| No node finds a dropped table | `DroppedTable` |
| **5.** Every node that is up and reaches the store serves every query and `verify`, also over TLS. A full store fails only those with `version`, and a burst only gets 429. | `Availability` |
| A warm node serves bounded queries during a store outage | `OutageAvailability` |
| Every write and build ends after the last fault | `Progress` |
| Reads work with the read-only key; writes get 403 with it, and 401 with none or an unknown one | `Authorization` |
| Every error has the documented form, status and `retryable` | `DocumentedReply` |

Five checks are weaker than they sound.

- A BM25 score is checked to 0.01%. Until the fix of [A9](bugs/a9-deleted-rows-of-an-index.md), deleted rows widened that interval.
- A fused score's vector rank is checked only when the search is exact or returns every row.
- Nothing outside tells the archive from leaked metadata, so 4 objects and one more for each 64 transactions are allowed.
- While any node is impaired, a coordinator may serve a stale result that says so, because it may forward to that node. Until run 8, and in `random_faults.rs`, every node may.
- Only a table without a commit for 15 s counts as warm. On a busy table, a bounded query during an outage fails if it needs a fragment that the node has not read yet.

**Not checked under faults:** timestamps, binary columns and maps, other tokenizers, `nprobes`, `flat_scan_row_count`, attempt counts, the size limits, writes and builds on damaged files, the client commands and the Python client. The other test suites cover these, but were written together with the code. Bursts ran on one machine only. The timers are seconds, not the defaults, tables have at most 100,000 rows, and the store is always `stagedex store`.

## Runs on one machine

`random_faults.rs` runs 2 coordinators, 3 query nodes, 3 workers and the file store. It kills, pauses and cuts off the store, the leader and a query node in random order, and makes the store answer 500 after applying writes. Meanwhile it does the same to workers that the leader confirms to hold a task. A run takes 38 to 46 s. The machine was heavily loaded.

| Code | Seeds | Result |
| --- | --- | --- |
| Before or during the fix of bug 1 | 1 to 5 | No violation |
| With bug 1 fixed | 6 to 9 on 2 cores; 10 to 12 | No violation |
| With bug 1 fixed | 13 | 2 failed queries: bug 2 |
| With both fixed | 13 to 24 | No violation |

A seed fixes the order of faults and the clients' choices, not their interleaving, so the second pass of seed 13 is weak evidence. The regression test of each bug fails without its fix.

## Runs on 12 machines

One store, 2 coordinators, 3 query nodes, 5 workers and the checker, each on its own virtual machine, with dev-profile binaries. The timers were: lease 3 s, pin 8 s, cleanup 1 s, orphans 5 s, retention 4 s. Queries ran at 50 a second with a timeout of 5 s.

| Run | Faults | Versions | Results checked | Violations |
| --- | --- | --: | --: | --- |
| 1 | 8 partitions of 10 s, 4 of them one-way | 1,005 | 6,508 | 10 failed queries: bug 1 |
| 2 | Power loss on the store 4 times and on all servers once; clock skew up to 2 hours; full disk on a query node and on the store | 1,258 | 7,366 | 223 failed and 35 stale queries, all during clock skew: see below |
| 3 | All of the above with bug 1 fixed, and 2 + 1 power losses | 1,344 | 10,098 | None |

No run lost an acknowledged commit or returned a wrong row. Mean recall@10 was at least 0.988. Each power loss hit a store that was acknowledging about 8 commits a second, and dropped its unsynced writes. Commits resumed after 2.7 to 3.6 s, or up to 5.1 s when all servers had lost power, and after 3.0 to 4.3 s when the leader was cut off. With a full store disk, commits stopped, and the only queries that failed were 22 for an exact old version, which must write a pin. A full cache disk failed nothing. The three runs used 4.9 core-hours. They predate the fix of bug 2.

**A wrong assumption in run 2.** We listed no node as impaired by clock skew, since the protocol compares no clocks. But an S3 signature is refused when the clocks differ by over 15 minutes, so a query node that was 18 minutes, and later 2 hours, from the store was cut off from it. Its own 157 failures and the stale results, which reported their staleness, are the documented behaviour of such a node. The coordinators' 66 failures were bug 1, and are all that remain when that node is listed as impaired. Run 3 applies the same skews and lists the two nodes beyond 15 minutes as impaired for that time. During the phase in which the store's clock jumps back by 20 minutes and all nodes are within 15 minutes of it, none is excused. `docs/configuration.md` now states the limit.

## Bugs

1. **A coordinator waited on a query node that was cut off from the store.** It moved to the next node only after an error or a failed probe, but such a node answers probes and holds a `strong` query until its timeout. Now a query also starts on the next node after a quarter of its timeout. A fixed short delay was rejected, because it would run every legitimately slow query on all nodes. The one-machine test missed this: its faults are shorter than its query timeout. Regression test: `query_forwarding.rs`.
2. **After an outage, a query got an error from before it arrived.** Once its view was older than half of `pin_ttl`, the head watcher answered with the last refresh's error at once, even if the store was back. Two queries failed within 70 ms of the end of a 2.3 s outage. Now only a refresh that began after a query's arrival can fail it. During such an outage a query therefore fails after a few seconds, not at once. Regression test: `read_after_a_long_outage_does_not_get_an_error_from_before_it_arrived`.

## Independent review of changed fault tests

| Change | Verdict |
| --- | --- |
| a6b116e: the model counts retention from the manifest's write | Accepted with a caveat. It matches the design and drops 1 s of slack, but a delayed swap does shorten retention, and the model lost its only bound from the swap. The commit "Keep a reused table name from answering with the dropped table" adds one (1.5 x `pin_ttl`) and corrects `docs/guarantees.md`. |
| A seed for each run of `abort_that_races_commit_returns_the_winner` | Accepted. The delays and assertions are the same, and more runs are distinct. |
| Nodes beyond 15 minutes of skew count as impaired | Accepted. Recomputed from the offsets: exactly the two listed servers exceed the limit, and they are excused from 1 s before until 2 to 3 s after. Their results are still checked. One slack remains: while any node is impaired, every node may be stale up to half of `pin_ttl` if it reports so. |
| Changes during the speed work, up to abc046d | None touched the checker, `random_faults.rs` or an existing fault test. Imports added tests, and let the model accept the sweep of an import's lost attempts, as of a build's. |
| Changes from eb4a4fe to 1494cb5 | No limit, timing or seed changed. Most are renames and new tests. `drop_aborts_builds_and_starts_a_new_incarnation` and `commit_waits_for_its_hook_until_the_timeout` assert the same facts through other calls. The checker's own extension gave the `faults` suites titles of varying length, other rows and more checks. |
| 2adf898: `release_hold` judges a request together with its repeats | The test was wrong, and failed once under load. A record that is held for over 3 s is sent again, and the copies race when released: with a 4 s hold, the first lost in 2 of 4 runs. An independent review by a model found it as strict. |
| c136850: `bounded_reads_survive_an_outage_for_half_of_pin_ttl` lets a read wait 400 ms | Accepted. The old test asserted that no read waits in an outage, which no document promised, and which excludes a fresh result at the outage's end. The arrival times and all other assertions are the same, and a new test demands that freshness. |
| Other changes from 509ba36 to e2e42ad | No fault test's limit, timing, workload or seed changed; most are renames and new tests. `node_that_cannot_read_the_manifest_answers_a_peer_without_it` now picks the query's request from among others, and asserts the same. Outside the fault tests, b776f65 measures the recall of far filters on four times as many queries, against the same 0.95. |

## Comparison with the interface

By hand, on a local cluster: empty tables, string and extreme integer keys, null and zero vectors, drops, limits, status codes and exit statuses behaved as documented. Recall@10 was 0.975 to 1.0 for all three metrics, with and without filters (three data sets of 30,000 rows, 20 queries a case). With the store paused and `pin_ttl` at 8 s, bounded queries were served up to a `staleness_ms` of 3,559, and got 503 from 4.1 s.

A script made 842 further comparisons on 4ebe88a: each route on both coordinators and both query nodes, with each key, over two `--store-endpoints`; the response fields, status codes and exit statuses; `up` and `demo`. Flags and defaults were read from `--help`. One differed: `demo` failed while `STAGEDEX_API_KEY` was set, which is fixed. `gs://`, `az://`, `--instance-credentials`, a start without credentials and the 4 GiB limit were not compared.

**Bug 3: a reused name answered with the dropped table.** Version numbers restart at 1, so after a drop, a create and an append, another node satisfied `version` and `min_version` from its view of the old table. The fix, in the commit named above, delays the reply to such a create by the staleness bound of 1 s, and makes these reads wait for the store when the view is older. Reading the head for each such query was rejected, since it adds a store round trip to every one. A writer that uses the new table before its create is acknowledged can still see the old one for that second.

A build on a table without a schema committed whatever columns it named. If the first append lacked them, queries of that kind got a 400 and `auto_index` logged failures. The later of the two commits is now refused, by the planner's own checks. Dropping the index silently would have undone an acknowledged commit, and refusing the build would have broken setting up a table before its first load.

## Runs 4 and 5 on 12 machines: the store's clock

The faults of run 3 with seed 41, on abc046d plus the fix of bug 3: 1,282 versions and 10,408 results checked, with no wrong row, lost commit or failed query on a healthy node. The checker reported 29 `Cleanup` violations, which are 29 listings of one fact: version 961 outlived its expiry deadline.

An open transaction's keep-alive was stamped while the store's clock was 10 minutes ahead, about a second before that clock jumped back. Its age therefore counted as zero, the orphan timeout did not fire, and the transaction held its base version. The marker was found with a timestamp in the store's future; with the store's clock moved past it, the version expired within 18 s and `verify` passed. A backward step of the store's clock thus delays reclamation by the size of the step. The check was not loosened; [the fix](table-pins-and-cleanup.md) is b7032ad. Run 4 and 100,000 [simulation seeds](simulation.md#seeds) together used 18.3 core-hours.

Run 5 repeated the faults with seed 41 on 4ebe88a, with release binaries and the checker of run 4. The store's clock stepped back by 20 minutes five times, not once, and a transaction was abandoned just before and after each step. It had 1,671 versions, 13,145 results and **no violation**. The table was down to one version and no orphan 8.2 s after the load. It used 2.2 core-hours.

## The extended check on one machine

Three file stores behind `--store-endpoints`, 2 coordinators, 4 query nodes and 4 workers ran two deployments with keys: one whose caches hold everything, and one whose query nodes must shard. Four clients used the three metrics, both key types, imports, drops and an idle table. Processes were killed, terminated and paused for 4 to 6 minutes, unless stated. The machine's load average was 50 to 130 on 32 cores.

| Sharded table | Cache of a node | Results checked | Violations |
| --- | --- | --: | --- |
| 20,000 rows, growing | 1.5 MiB | 15,289 | 664 timeouts on the sharded table |
| 100,000 rows, replaced after 100 s | 10 MiB | 10,880 | 3 timeouts of queries for 100,000 rows on the sharded table |
| 60,000 rows, replaced after 60 s | 7 MiB | 15,144 | None |
| The same, with `--shuffle-listen` | 7 MiB | 14,737 | None |
| The same for 20 minutes, on 970becf | 7 MiB | 49,151 | None |
| The same, on 2adf898 | 7 MiB | 15,164 | None |

No result was wrong. The first cache was below the documented size, and the workload adds about seven tiny fragments a second, which nothing compacts. At 765 fragments, a query for all rows made 1,800 store requests each time, and the nodes fell behind for good. We attribute the second run's timeouts to the machine: the same query took 0.6 s at half the load. The size of the sharded table was chosen from these runs, so the check says nothing about an overloaded tier. In the second run, both worker processes of one host also vanished during a pause, without a log line. It recurred later with exit statuses logged: the kernel sends SIGHUP to a stopped process whose process group becomes orphaned. The scripts now start each process in its own session.

## Run 6 on 30 machines: no wrong result, 81 reports

The same two deployments and four clients ran on 0a53f97 for 20 minutes 40 seconds, with new seeds and rows, on 3 stores, 3 coordinators, 6 query nodes, 14 workers and 4 client machines. The timers were those of the 12-machine runs. Queries ran at 73 a second with a timeout of 5 s. The run used 29 core-hours.

| Faults | Count |
| --- | --: |
| Kills, terminations and pauses of worker processes; of query nodes; of leaders; of stores | 736; 82; 64; 10 |
| Partitions of 9 s, 5 of them one-way | 20 |
| Power losses, 6 of them on stores | 10 |
| Clock steps of 10 minutes ahead and 20 back; full disks | 20; 10 |

The checker compared 68,970 results of 86 tables, across 1,554 committed builds, 800 committed imports and 84 drops. No row, score or index was wrong, no commit was lost, no build failed, and cleanup was on time. All 480 bounded queries to warm nodes in a store outage were served. The lowest mean recall@10 was 0.974. On a healthy node the slowest query took 2.5 s, or 5.1 s on the sharded table, whose caches are too small for its fragments.

| Reports | What the record shows | Judgement |
| --- | --- | --- |
| 26 `Availability` | A refused or closed connection, 1 to 90 ms before the recorded kill or termination of that same node | The harness: the fault and the query were timed by different machines' clocks. |
| 53 `Availability` | A reset, within 67 ms, on the first queries to a node after its power loss. In all 11 pairs of client and node, no query was served before the last reset. | The harness: the client drains its pool of connections that the power loss never closed. |
| 2 `Freshness` | 1.2 and 1.6 s after all stores were back from a power loss, a bounded result was 1.5 s stale, and reported that | **The system, not fixed.** The bound of 1 s does not hold again at the moment that the store answers. The likely cause, which is unconfirmed, is the backoff of retries on connections that are dead in the same way. |

An independent review by a model recomputed these judgements from the records.

- **The 26 are confirmed.** Each node served no query between such a failure and its recorded fault, no process exited unexpectedly, and the largest lead differs by client: 1, 43, 60 and 90 ms.
- **The 53 are confirmed.** In each of the 11 pairs, the resets (1 to 14) were fewer than the client's earlier peak of concurrent queries to that node (9 to 21), which is the size of its pool.
- **The 2 were an undercount.** 34 results reported over 1 s of staleness after the store was back, following all six power losses of stores and one kill. The checker let a version stay stale after a fault, if its successor had been committed before the fault's end. That was a grace period. The fix is c136850.

## One clock for faults and requests

| Option | Result |
| --- | --- |
| Widen each fault by 100 ms | Rejected: a grace period, which would have hidden bug 2. |
| Ask the client's machine for the time before and after each fault | Used for signals, clock steps and full disks, which the scripts inject. |
| The same for partitions and power losses | Rejected: they come from outside, and a command around each would widen it by its own latency. |
| Observe them with UDP probes from the client, through each server and each store | Used. Partitions of 9 s were recorded as at most 9.13 s. Only lost probes count, so a slow machine excuses nothing. Nobody lists the impaired nodes any more, which was the mistake of run 2. |
| A new connection for each query | Rejected: it would hide a server that breaks idle connections. |
| Repeat a query once, within its timeout, after the reset of a reused connection | Used. The reset is recorded, and is itself a violation unless that node lost power since the connection's last use. |

A stale result is now permitted only if a fault overlaps the query itself. An injector waits up to 2 s for the leader to list a task for its worker, and records whether it did. An independent review by a model found them at least as strict.

## Run 7 on 19 machines: three more bugs

Three deployments and five clients ran on c136850 for 10 minutes, on 3 stores, 3 coordinators, 6 query nodes, 6 workers and one client machine. `one-machine.json` has the workload. There were 18 partitions of 9 s and 16 power losses, 4 of them inside a partition, besides the signals, clock steps and full disks of the scripts. 194 of 396 workers held a task when they were hit. The run used 7.5 core-hours.

The checker compared 33,682 results, across 421 committed builds, 323 imports, 47 drops and 54 damaged files. The lowest mean recall@10 was 0.974. No row, value or score was wrong, no commit was lost, and no result was stale outside a fault. All 308 bounded queries to warm nodes in a store outage were served. No report came from a clock or a pooled connection.

| Reports | What the record shows | Judgement |
| --- | --- | --- |
| 779 `IntactFiles`, `DocumentedReply` | A fragment of 1,025 to 4,096 rows with a boolean, list or struct column was "damaged" from its first read, without any fault. | **Bug 4**, fixed by 5e05543 in the reader; the stored files were intact. The first run with such columns found it. |
| 30 `Availability` | While one or two sharded nodes had lost only the store, queries to the healthy ones timed out. | **Bug 5**, fixed by a8362c1. They waited for those peers, which still answered pings. Bug 1 had the same form. |
| 10 `Availability` | Queries with cold caches timed out, although they started up to 7.2 s after the stores were back from a power loss. | **Bug 6**, fixed by 097bb14, which hedges stalled store reads. |
| 2 `Availability` | A query of 29 words for all 40,000 rows timed out without a fault. | Fixed; see [below](#large-results-from-a-cache-below-the-documented-size). |
| 5 `Availability` | A coordinator whose clock was 10 minutes behind refused the query nodes' certificate as not yet valid. | The harness: the certificate was younger than that. It is now valid from 2020. |
| 18 `Availability` | `verify` of the busiest table took over 7 s; served ones took up to 6.95 s. | The harness: the new rule had taken its timeout from the queries, and no document gives one. It is now 30 s. |

An independent review by a model accepted the last two changes. Four processes also printed a panic while they exited on SIGTERM, which 9d53a06 fixes.

## Run 8 on 19 machines: no wrong result, 9 timeouts

The same machines and workload ran on 7e05d73 for 10 minutes, with new seeds, another 18 partitions and 16 power losses, and the added rule that a healthy query node is fresh while others are impaired. 191 of 396 workers held a task. The run used 7.4 core-hours.

The checker compared 34,031 results, across 506 committed builds, 356 imports, 46 drops and 49 damaged files. None was wrong or stale, and the lowest mean recall@10 was 0.976. Bugs 4 to 6 and the panic did not recur, although three of the six query nodes lost the store at once. Four of the five clients had no violation. The fifth had 9 timeouts, so **the run has not passed**.

The slowest `verify` on a healthy node took 19.8 s. A coordinator does not hedge one, which is the likely cause; the record of that request was not kept.

### Large results from a cache below the documented size

All 9 are reads of every row of a table of 40,000 rows, on nodes with 1 MiB of memory and disk cache. The documentation gives about 2.1 MiB for that table. Eight are one text query of 29 words, three of them outside any fault.

| Guess | Test, on one machine | Result |
| --- | --- | --- |
| The query reads its index again for each word, since one sample read 63 MB | The query alone, without a disk cache | Wrong: at most 11 MB, in 0.1 s. Beside the workload it read 1 to 73 MB, in 0.1 to 4.8 s. |
| A node's misses run one after another | A floor of 16 MiB for concurrent loads; three seeds, with 20 ms of store latency | No gain, and not kept: medians of 714 to 734 ms against 716 to 770, and 5 violations each, nearly all 429. |
| Concurrent queries evict each other's blocks | The record of a later run | Not the only cause: two timeouts had no concurrent query. |
| The disk cache | The query alone, on one node | The cause: 0.47 s against 0.09 s, for the same 11 MB. [Each key had its own block](query-cache.md#one-block-for-each-key). |
| The cache is too small | 2,200 KiB; the same three seeds and latency | Medians of 93 to 109 ms, at most 220 ms, and no violation. |

The workload keeps 1 MiB. We ran that tier's client with three seeds and 20 ms of store latency, on dev builds:

| Code | Median of the query, ms | Violations |
| --- | --- | --- |
| Before | 827; 784; 721 | 1; 1; 1 |
| Each block read once | 241; 298; 255 | 0; 2; 0, both [a 429 without overload](query-scheduling.md#timeouts-without-overload) |
| That fixed too | 239; 275; 256 | None |

Neither fix has run on separate machines, and the 20-minute check has not been repeated since run 6.

## The same scripts on one machine

Each run had signals only, for 2 minutes unless stated, on a loaded machine.

| Configuration | Code | Violations |
| --- | --- | --- |
| `one-machine.json` | c136850; 5c2b500 | Bug 4 alone |
| | 7e05d73; 039574e, and again with 2,200 KiB | None |
| | e2e42ad, for 4 minutes: 15,135 results | 3 timeouts of the query above |
| `overload.json`, with bursts of 600 queries | c136850 | None, but only appends got 429 |
| With bursts of 2,500 | c136850 | None in 26,033 results; 528 queries and 95 appends got 429 |
| | e2e42ad | None in 13,472 results; 5 queries and 431 appends got 429 |
| The extended test of `random_faults.rs` | 156a92f; 7 seeds | None |

## Restores and drops of indexes

The random workload now also restores only the indexes, and drops indexes. The system simulation restores indexes too: 413 times in
its default seeds. One of the first eight runs on real processes timed out, because of the test itself: a
worker was cut off from the store just before a cut of the whole store ended, which opened every link again. A cut now stays
until its own end. Eight further runs passed.

A later run reported seven BM25 scores up to 0.5% outside their bounds, all after a drop of the text index. The checker still assumed
that index's statistics. A scan counts every row of the data files, so rows that the index had omitted count again. Omitting them would
make a node index a whole fragment again after each delete. The manual now states this, and without a text index the checker permits
every earlier deleted row, as it did before a first build. That history then passes.
