# The main job and the writes of 2.2 billion rows, on 400 workers

## Questions for separate machines

Written before the cluster started. The gains of [the build's placement](fleet-critical-path.md) and of [more shards](loading-shards.md) come from models, since one machine has neither 400 cores nor a link for each node.

1. Does a rebuild of 50 million rows of 64 dimensions commit within 20 s, at a p99 of 50 ms under 5,000 queries a second? Release 0.5.0 runs alternately on the same machines.
2. What do 8 shards cost a query there?
3. At 2.2 billion short rows, do 256 clients commit 500 one-row upserts a second with a p99 of 2 s, also during a rebuild (H111)? Is a word of every row answered (H112)?

The fleet is that of the earlier figures: 100 machines of 4 cores with four one-thread workers each, 48 stores of 2 cores, and 24 query nodes, 3 coordinators and a client of 8. The limit is 280 core-hours.

## The main job

**Both targets are missed.** Each run is `run scenario --task-row-count 7500` at 5,000 queries a second, with 6 workers killed and 6 paused for 40 s, 1.5% of the rows appended, a racing build and cleanup. The queries end 8 s after the commit. Both programs have thin LTO, and ran side by side on their own stores, one idle while the other was measured. The table has every run, in order.

| Run | Program | Shards | Existing rows' tasks; all tasks; commit, s | p99 before; during, ms | CPU a query, ms | Failed queries |
| --- | --- | --: | --- | --- | --: | --- |
| 1 | 0.5.0 | 4 | 23.1; 35.1; 38.5 | 56; 55 | 11.2 | 0 |
| | `b4a587eb` | 8 | 13.9; 25.9; 27.0 | 63; 82 | 13.5 | 0 |
| 2 | 0.5.0 | 4 | 17.1; 22.7; 32.1 | 54; 80 | 13.2 | 0 |
| | `b4a587eb` | 8 | 20.2; 21.8; 44.0 | 128; 509 | 14.2 | 0 |
| 3 | 0.5.0 | 4 | 40.0; 42.6; 58.2 | 193; 174 | 12.2 | 0 |
| | `b4a587eb` | 8 | 19.1; 21.4; 58.4 | 409; 672 | 14.9 | 0 |
| 4 | `b4a587eb` | 4 | 17.2; 21.1; 37.0 | 1,620; 2,665 | 13.7 | **1,539 of 229,510** |
| | 0.5.0 | 4 | 38.9; 40.2; 56.3 | 267; 57 | 11.7 | 0 |
| 5 | `b4a587eb` | 4 | 17.6; 18.6; 39.5 | 178; 110 | 12.3 | 0 |

No answer was wrong, and recall was 0.973 to 0.980. After run 4, `verify` of the new program's table was clean, and no orphan remained. The first builds, without queries, committed after 29.0 s with 0.5.0 and 14.2 s with 8 shards.

The runs are not all alike:

- 0.5.0 had `--memory-limit 19GiB`, and chose 4 shards. With more memory it had chosen 2, and taken 49 s.
- The new program had 11 GiB until run 4. For 4 shards the dry run called that `insufficient`, and the run began while a node still had 7 GB of the changed layout to load. So it compares nothing, but it shows that [such a tier still refuses queries](rebuild-under-load.md). Run 5 had 19 GiB, and no partner.
- Run 1 uploaded the appended rows in parts of 7,500 instead of 25,000, which took 19 and 23 s, and delayed both last tasks.
- The hosts grew busier. In run 2, six query nodes lost 2 to 4.8 of their 8 cores.

**The build is faster, and depends less on the slowest store.** The tasks of the existing rows ended after 14 to 20 s, against 17 to 40. That is the gain of [all changes to the build](fleet-critical-path.md) together.

**Eight shards were a mistake, and [that rule](loading-shards.md) is removed.** With three owners a shard, the loss of one node's cores saturates the other two. Their queries queue, and their loading yields to those queries: in run 2, six nodes loaded about 60 MB/s. The commit came sooner only on calm hosts, and the p99 was worse in every pair, even before the build. **The new program's p99 was not better in any pair.** The shards explain runs 1 to 3 plausibly, but no pair with equal shards and memory excludes a regression of [the rule for ejection](bugs/h118-ejection-removes-capacity.md).

Run 5 has today's rules. `breakdown benchmarks/fleet/results/400-workers.jsonl.xz --name new-5` prints its phases. It took 8 times the limit of about 5 s.

| Phase (tasks) | Start, s | 50% | 90% | Last | Why last |
| --- | --: | --: | --: | --: | --- |
| text (7,121) | 0.2 | 3.3 | 5.7 | 10.7 | Store reads |
| train (92) | 1.3 | 4.0 | 4.2 | 4.9 | Started late |
| text_merge (88) | 1.3 | 9.8 | 12.7 | 15.4 | Started late; store reads |
| shuffle (7,077) | 4.9 | 9.8 | 13.4 | 13.9 | Store reads |
| partition (344) | 11.8 | 15.2 | 15.4 | 16.1 | Started late |
| Appended rows (434) | 5.1 | 17.7 | 18.0 | 18.6 | The last append committed at about 17 s |

| What stands in the way | Measurement |
| --- | --- |
| Loading: 21 s from the last task to the commit | A node had about 2.6 of its 3.5 GB left at the last task, and loaded 100 to 200 MB/s beside its queries. Its link allows 300, or 12 s for all of it. |
| The p99 of 50 ms | The idle tier missed it in all nine runs. While it loaded, the slowest 1% spent 34 ms in transit and 31 to 49 computing. After the commit the p99 was 31 to 44 ms. |
| The appends | The client needs 10 s or more to upload them while the stores are busy, so no commit comes before about 19 s. |

## 2.2 billion short rows

The table has 16 dimensions, three words and ordered integer keys, in 20,000 files and 12 shards. Each figure is one run of `b4a587eb`; those of 0.5.0 are from an earlier fleet of the same size, where 1% of the rows were deleted.

| Step | 0.5.0 | Now |
| --- | --- | --- |
| First build: last task; commit | 97 s; 149 s | 92 s; 137 s |
| A word of every row | Timed out | The right rows, in 0.34 to 0.53 s |
| One-row upserts | 7 a second, from 16 clients | **661 a second** from 256 clients for 20 s; p99 0.78 s, slowest 2.5 s |

All 12,142 written keys read back right, and the row count was unchanged. A group had all 256 writes, and took 110 to 165 ms to evaluate, and 20 to 75 each to upload, load and commit. So the clients' number limited the rate. Only 48 workers remained by then, and no other queries ran.

**Not measured:** upserts during a rebuild, or after deletes. The cluster had used its 280 core-hours.
