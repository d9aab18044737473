# The count gate

## The problem

The fix of [A8](bugs/a8-pages-depend-on-the-cache.md) made every node search as a cold one does, without the
prefilter. Queries of 0.4.0 became several times as expensive, and no test noticed, because no test may
depend on time.

## The design

The test `count_gate` starts a real cluster, and builds three indexes in two shards, on 200,000 `manifold` rows of
64 dimensions and on 40,000 of 768. It counts the work of twelve kinds of query and four kinds of write, on the
fresh table and after appending 1.5% and deleting 1%. It then counts the queries' store reads on a node with
a cache of 1 KiB. It takes about a minute.

| Operation | Counts |
| --- | --- |
| A query on a loaded node, as the mean of 100 | Bytes read; rows scanned, refined and tested; store reads; the recall of vector queries |
| A query on a cold node, as the mean of 3 | Store reads |
| A write of 100 rows | The coordinator's store reads, store writes and written bytes |

`limits.txt`, beside the test, has the 332 limits, and `make update-count-limits` rewrites it. A limit is 1.2 times
the count plus a small constant, or the recall minus 0.025. A count far below its limit fails too. Otherwise
a speed-up would leave limits that hide the next regression.

## It catches that regression

The limits were generated with `is_repeatable: false` in `plan.rs`, which selects the plan from before that fix.
With the flag set again, 46 counts exceeded them, among them these of the fresh tables:

| Dimensions, query | Counter | Limit before | Count in 0.4.0 |
| --- | --- | --- | --- |
| 64, unfiltered | Refined rows | 300 | 731 |
| | Tested rows | 128 | 525 |
| 64, a filter of 1% | Scanned rows | 2,163 | 19,207 |
| | Tested rows | 104 | 6,655 |
| 768, unfiltered | Tested rows | 236 | 355 |
| 768, a filter of 30% | Scanned rows | 6,412 | 17,483 |

For unfiltered queries, bytes read and scanned rows stayed within their limits, and those were the only counters
that a profile had. It therefore gained `refined_row_count` and `tested_row_count`.

## Making the counts independent of the load

- **The fleet is fixed,** because its threads and memory decide the build's plan.
- **Requests that timers cause are not counted:** polls of the head, keep-alives, listings, and a hedged repeat of a
  read. `store_requests_total` cannot tell those apart, so the requests come from the log of a proxy.
- **A restore undoes each write.** The first version kept the writes, and its cold counts differed by up to a quarter
  between runs. It had enough segments for `auto_index` to merge them while the test stopped the cluster. With the
  restores, and an uncounted first query on the cold node, they differ by at most three reads.

Eight copies then ran at once on four cores of a busy machine, four of them on one core, where they took
nearly seven times as long. All passed. No limit that they computed for a loaded node differed by over 1%. One write differed
by two reads. The cause of the remaining differences in store reads was not found; the constant of their limits is three.

## What it does not see

Work that no counter covers: a slower kernel, the decoding of a text index's resident postings, and builds.
Nor does it see costs that begin only at millions of rows, or only on difficult data. The
[recall gate](vector-gate.md) prints the latter.

## What it found

At 768 dimensions, appending 1.5% and deleting 1% takes a vector query of 0.4.0 from 1.25 to 2.9 MB.
