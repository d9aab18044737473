# The independent check of 0.5.0

A model that wrote none of the code ran these checks, with its own clients and models. They ran on one shared 32-core machine, so no time here is a benchmark. Programs were release builds without LTO. `8a400e2d` is `110f125b` with later fixes of `replace`, hedging and routing, and with a change of the start-up probe that `4403117f` reverted.

## Findings

| Finding | How | State |
| --- | --- | --- |
| L86: an `upsert` import erased the stored values of an added column that only some objects lacked. A plain upsert of such an object was refused. | A scripted case | Fixed in `f3f1f21d`, and checked again |
| L87: a delayed request of a repair brings back an older head | Two simulation seeds, [below](#l87) | [Fixed later](bugs/l87-delayed-request-of-a-repair.md) |
| Calibration for sampled queries lowered their recall, from 0.989 to 0.954 and from 0.981 to 0.953. The wider minimum kept the stricter stopping rule from applying. | [Geometries](#vector-search) | Fixed in `7017adcb`: now 0.989 to 0.997, and 0.977 to 0.977 |
| Recall of 0.937 for queries unlike the rows, under a 1% filter | The same | Seen once on `110f125b`. [Those queries share their neighbors](vector-gate.md#two-low-figures-that-are-small-samples); over ten filters they have at least 0.969. |
| H31 is more frequent. Of 1,500 `bounded` queries in a store outage, 24 failed on one geometry, against 8 in 0.4.0. On three others it was 0 or 1, against 0 to 2. | One run of each, on `b3d1cb13` | Open, as H31 |

## Histories

The processes, timers and model are those of [the earlier check](history-check-writes.md), whose promises were all checked again: a file store, 3 coordinators, 3 query nodes and 2 workers, which are killed, terminated, paused and cut off under load. These promises are new.

| Promise | Check |
| --- | --- |
| `if_greater` in an `upsert` import | Rows and `row_count` equal the model. A row may be skipped for any value that its key had since the base version. |
| A `replace` with `if_greater` keeps later writes and deletes | Its version and its staged queries equal the rules of [the manual](../docs/input.md#modes). |
| An append in parts commits once, also if workers index it | Half of the commits are sent twice at once. |
| `staleness_ms` is true, and over 1 s only under a fault | The version is at least the last one acknowledged that long before the request. Two runs have 20 tables in use, so listings confirm the heads. |
| Faults of other processes fail no query | Each 503, 429 or missing response overlaps a fault of the store or of its own node, or of any query node if a coordinator forwarded it. Staged queries are exempt. |
| Cleanup removes all orphans and no used file | At the end every file of the latest versions exists, and the tables have no other object but metadata. |

| Run | Commit | Seconds | Row writes | Answered queries | Faults |
| --- | --- | --: | --: | --: | --: |
| 20 tables | `110f125b` | 200 | 6,343 | 20,092 | 72 |
| Many files, more faults of the leader | `110f125b` | 200 | 7,159 | 10,386 | 70 |
| Replacements with `if_greater`, many files | `8a400e2d` | 150 | 2,985 | 5,016 | 51 |
| The same, with sources that are newer than some writes | `8a400e2d` | 150 | 3,103 | 5,324 | 57 |
| 20 tables, a store latency of 30 ms | `8a400e2d` | 120 | 1,229 | 12,070 | 41 |

No answer differed from the model, and no process panicked. 109 of the 291 faults hit the leader. 116 builds, 76 replacements (43 with `if_greater`), 31 upserting imports and 125 appends in parts committed. 1,740 queries got a 503 or no response, each within the exemptions above. Seven runs on earlier builds were clean too.

Without faults, these matched a model on `110f125b`:

- `if_greater` on 14 column types, in upserts, updates, groups and imports.
- Upserts of 4.5 million rows with repeated keys, beside writers and purges.
- 25 random sequences of staged builds, staged replacements, writes and restores.
- 1,728 vector queries whose hits tie in one of 16 shards.
- 10,000 queries of random product text under five tokenizers.
- 98 orders of a `replace` with `if_greater` and another change, also on `8a400e2d`. Two were refused, both safely.

The storefront's fields matched [the earlier model](input-check.md) on `8a400e2d`, once its text had no emoji, which tokenizer version 4 counts as words.

## A large rebuild

On `110f125b`, 5 million rows of 32 dimensions with three indexes were rebuilt in 21,830 tasks on 300 one-thread worker processes, which shared 12 cores. Five workers were killed and four paused for 40 s, each just after it was seen with a task. The leader was killed halfway. 75,000 rows were appended during and after the build.

The build committed after 31 s, and a racing build of the same indexes ended in `conflict`. All 6,850 queries were answered, each from the indexes of one build. Text and filter results were exact, and every vector query found its nearest row. `verify` was clean.

## Earlier releases

The programs of `ddd0f73`, `1f884f6` and `f681eeb` each wrote two tables of 40,000 rows with three indexes, upserts and deletes. Each cluster was upgraded to `110f125b` by [the documented steps](../docs/deployment.md#across-protocols), under about 40 queries a second without retries, and two writers. That of `f681eeb` was repeated on `8a400e2d`.

No query failed: 0 of 1,059, 1,857, 1,191 and 1,115. The slowest write took 0.5 s. Three old versions of each table kept their rows and matches and passed `verify`, also after new writes, a purge, both kinds of restore and a cleanup.

Of the 209 reproductions of the bugs of 0.3.0, 203 report the right behaviour on `110f125b`. Two of the others show P8 and, by their symptom, H31. Four expect what has changed on purpose: no `sequence` in a response, a vector inferred from values alone, a stored unnamed pandas index, and a restore or drop of a damaged head without a repair.

## Simulations

The aim was 100,000 new seeds. 57,480 passed on `110f125b`, and two failed. A seed of the system or the tier takes about half a core-second, and one of a single build a fiftieth, so the first four rows are the better measure. Seeds are in 15 ranges between 4,000,000 and 5,300,000.

| Simulation | Passed seeds |
| --- | --: |
| System, under random faults | 5,360 |
| System, with staged builds | 5,360 |
| System, with leaders that fail at a seal | 4,080 |
| Query tier | 5,400 |
| Table | 8,040 |
| Repairs | 2,640 |
| One build under random faults | 26,600 |

### L87

Seeds 4051465 and 4154390 of `repairs_under_random_faults_lose_no_row_and_reuse_no_id` see the head's sequence or epoch decrease. In both, a lost head is repaired and then lost again, and a head is written although no leader has written a repair's manifest since. So the write is probably a delayed copy of the first repair's `If-None-Match` request, whose condition holds again; the log omits the request that fails the assertion.

Replaying that request against real processes gives [an older head](bugs/l37-older-head-put-back.md), and a `strong` query then misses a later commit. It takes two losses of an acknowledged object within the delay of one request. The test is `test_delayed_request_of_a_repair_does_not_hide_later_commits`.

## Soak

The soak test passed on `10303574`, which predates the last changes to merges, tokenizers, `replace` and the tier. A debug build of the test ran that commit's release program. It had 414,161 queries, 1,397 rounds of writes and 187 of builds. Each of 97 versions answered 10 minutes after it was superseded. Files of aborted and refused builds were gone within 5 minutes, and those of abandoned appends within 36.

| Mean MiB | Minutes 30 to 40 | 60 to 70 |
| --- | --: | --: |
| The larger query node | 4,743 | 4,845 |
| Leader | 499 | 549 |
| Store | 202 | 206 |

That is within the test's limit, but the leader still grew by 1.7 MiB a minute. Query nodes and the leader took 1.8 and 3 times the memory of [the earlier runs](soak.md); the cause was not examined.

## Fuzzing

The five libFuzzer targets ran for 420 s on about `b3d1cb13`, three of them for 270 s on `7dfd96e5`, and all for 300 s on `44dd4c88`. They found nothing. `text` had a part with word pairs as a further, uncommitted seed, and `input` includes CSV. The coverage of each was still growing.

| Target | `fragment` | `input` | `scalar` | `text` | `vector` |
| --- | --: | --: | --: | --: | --: |
| Executions | 2,313,423 | 717,426 | 427,965 | 677,917 | 315,970 |

The other new formats have no target. They got random mutations against real processes, without coverage guidance.

| Input | Commit | Mutations | Result |
| --- | --- | --: | --- |
| Delta logs, checkpoints and deletion vectors; Iceberg metadata and manifests | `110f125b` | 2,271 | No crash, panic or hang. Mutated metadata can be valid, so the imported rows were not compared. |
| Query bodies | `110f125b` | 28,795 | Only 200, 400, 404 and 409; no repeated or deleted row |
| Numbers in CSV | `110f125b` | 1,256 | Each kept its value, or was refused |
| Heads, manifests, chunks and the deletion log, with recomputed checksums | Earlier builds | 1,162 | Most were refused or changed no row. Forged inline offsets change the rows, and huge counts or shard indexes overflow, panic and fail the request. |

The last row needs a faulty writer or a forger, against which checksums promise nothing. Reads of manifests, chunks and the deletion log now refuse such sizes, deleted counts, offsets, log positions and shard indexes as `damaged_file`. The counters of a head are not checked, and the mutations were not run again.

## Vector search

Six new geometries, in ten tables of 200,000 to 3 million rows with 32 to 512 dimensions, were searched through 1 to 16 shards on `110f125b`: a hierarchy of categories, two modalities, random walks, counts, a product of circles, and sparse topic weights. Each had 150 queries of 2 to 4 kinds under 4 filters, before and after a rebuild that sampled them.

Recall@10 was at least 0.953 in every cell but one: 0.937 for diffuse queries of a million topic weights under a 1% filter, before calibration. Nine other builds of such rows, with 400,000 to a million of them and filters of 1% to 3%, gave 0.956 to 0.992.

## Not checked

Several machines, cloud stores, and faults at the default timers other than those of the large rebuild and the soak test.
