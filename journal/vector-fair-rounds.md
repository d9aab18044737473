# Fair rounds of a vector search

**Problem.** The [stopping rule](vector-search-cost.md) takes "the last rounds found nothing" for "nothing is left". That holds only if each round is a larger sample of the selected, live rows, in order of promise, and if the rows that it follows are independent finds. [A100](bugs/a100-vector-recall.md) broke each of these. No file changed, so indexes of 0.5.0 need no rebuild.

## Decisions

| Broken assumption | Rule | Code |
| --- | --- | --- |
| A round has selected rows | A round counts only if the opened rows and the scanned rows both have a fifth more selected rows. Otherwise it opens more partitions, or takes more leaves. | `rounds.rs` |
| The order is that of promise | Every fourth partition is the best by `d² + r² - 0.4 d r`. A leaf is also scanned if its score at a cosine of 0.1 is within the bound. | `partition_order.rs`, `leaf_queue.rs` |
| The near rows are independent | If they are under 16 groups, the rule must also hold for the best rows of the 16 nearest partitions, up to 1.5 times the bound. A group is a leaf, or the tight leaves of a partition. | `near_partitions.rs` |
| They are one population | If appended rows have ten times their share of the near rows, in scattered partitions, their lists are scanned on until four times the partitions add nothing. | `appended_rows.rs` |

Skipping the leaves without a selected row would need an exact test of every opened leaf, because a prefilter depends on the cache and must change no result. So the selected rows are counted from a systematic sample of about 50 to 100 for each doubling, which gets the exact test. A segment without a filter or a deleted row is not sampled.

## Options

"Documents" is the gate's `unseen_long_documents`. "Mixture" is `measure_shard` with 10 million rows of 64 dimensions, where 0.5.0 reads 3.0 MB.

| Option | Result |
| --- | --- |
| No second order of the partitions | Near-duplicate groups under a filter stay at 0.91 to 0.93. The other rules fix the tenants. |
| Both orders in equal turns | Diffuse topic weights fall to 0.946, and the mixture reads 3.5 MB. With one turn in four: 0.962 and 3.0 MB. |
| 12 near partitions, with the usual share | Documents 0.945. Counting any recent find as one more gives 0.980, and 16 partitions then 0.995. |
| Following partitions whenever the near rows are in under 16 | A diffuse cluster also spans few partitions: 5.1 MB for the mixture, and 3.7 times the rows in `tests/leaves.rs`. Grouping only tight leaves removes that, and documents have 0.984. |
| A limit of 1.3, 1.5 or 2 times the bound | The same recall. |
| Rescoring every row within that limit | 2,719 records for the mixture instead of 404. A row that cannot beat its own partition's best is now dropped by the scan kernel: 472. |
| One more find also for the 60 near rows | 13% more bytes at 768 dimensions, for 0.002. |
| No rule for near leaves | The same recall on four hard tables, for up to 17% more bytes. |
| No rule for appended rows | 15 or 50 selected rows of an appended source had 0.85 to 0.94. They are hits only through their common offset, so they are spread over the whole order, while the 60 near rows are mostly built rows that converge. With the rule: 0.997. |

## Generated cases

`stagedex-recall-gate --generate FIRST LAST` draws a geometry, an append, a deletion and three filters from each seed, with every metric, 1 to 8 shards, and 150,000 to 3 million rows of 8 to 768 dimensions. A measurement is one kind of query under one filter.

| Seeds | Search | Measurements | Under 0.95 | Lowest | Queries without a true hit |
| --- | --- | --: | --: | --: | --: |
| 1 to 24, 150 queries each | 0.5.0 | 288 | 9, in 4 seeds | 0.752 | 0.15% |
| 2001 to 2200, 200 queries each | This one | 2,523 | 0 | 0.956 | 0.002% |

Seeds 1 to 80 chose the constants. 136 seeds from 1001 then had no measurement under 0.95, but their lowest, 0.952, led to the rule for appended rows. Seeds from 2001 were first run on the final search.

## Cost

`measure_shard` in a release build, 400 queries, on an index of 0.5.0. Both programs shared one core of a busy machine. A time is the median of three runs, which differ by up to a quarter. Cells are recall; MB; CPU milliseconds.

| Rows that the filter keeps | 8M x 768, 0.5.0 | Now | 10M x 64, 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| All | 0.974; 5.3; 1.57 | 0.976; 5.4; 1.82 | 0.982; 3.0; 0.82 | 0.982; 3.0; 0.97 |
| 13% | 0.981; 8.1; 2.11 | 0.981; 8.1; 2.56 | 0.986; 5.4; 1.32 | 0.984; 5.1; 1.60 |
| 3.3% | 0.983; 8.0; 2.39 | 0.984; 8.1; 3.18 | 0.986; 6.7; 1.59 | 0.985; 6.3; 1.74 |
| 1% | 0.980; 8.9; 2.16 | 0.981; 8.9; 2.36 | 0.988; 4.3; 1.13 | 0.987; 4.1; 1.34 |
| 0.27% | 0.991; 7.7; 1.97 | 0.990; 7.6; 2.40 | 0.992; 3.7; 1.22 | 0.991; 3.5; 1.62 |
| 0.067% | 0.988; 5.3; 1.72 | 0.988; 5.1; 1.63 | 0.994; 3.3; 1.52 | 0.994; 3.3; 2.06 |
| 0.013% | 0.991; 2.6; 0.66 | 0.991; 2.5; 0.68 | 0.996; 0.1; 0.18 | 0.996; 0.1; 0.19 |

The bytes stay, but the aim of 10% more time is missed: 16% without a filter, and up to a third with one. No function has most of it. The largest parts are the work for each leaf in `scan_ranges`, the prefilter's tests of the sample, the candidates beyond the bound, and the second order of the partitions. This is the index's own time; a whole job was not measured.

The sample also raises the tested rows of the [count gate](count-gate.md) wherever a filter or a deletion applies. These ten limits were regenerated; every other count stayed within its limit, which was kept.

| Tested rows | 64 dimensions, before | Now | 768 dimensions, before | Now |
| --- | --: | --: | --: | --: |
| `fresh/vector_filter_30%` | 384 | 1,267 | 393 | 933 |
| `changed/vector` | 422 | 1,246 | 421 | 978 |
| `changed/vector_100_titles` | 1,268 | 2,234 | 1,295 | 1,850 |
| `changed/vector_filter_30%` | 380 | 1,267 | 394 | 944 |
| `changed/hybrid` | 1,462 | 2,427 | 1,366 | 1,919 |

## Rows that the rounds rank too late

An independent test by a model then found four tables below the target. A trace that scanned on after the stopping rule showed where each missed hit was.

| Table | Where the hits were | Rule | 0.5.0 | Before | After |
| --- | --- | --- | --: | --: | --: |
| `dot`, two appends of a dense source | In opened leaves. About 1,200 near leaves had used up a plan of 822. | Near leaves do not count towards the plan (`rounds.rs`). | 0.987 | 0.915 | 0.990 |
| 30 small appends of one source (the gate's case) | In opened leaves of the small segments, which mix clusters. | If small segments have most of the near rows, all their opened leaves are scanned (`appended_rows.rs`). | | 0.913 | 0.984 |
| `dot`, appended documents with an offset | In unopened lists that are far wider than their partitions. | The wide lists whose rows need a smaller cosine than those of the median probed partition are opened (`wide_lists.rs`). | 0.969 | 0.977; 5 of 400 without a hit | 0.994; 0 |
| `dot`, dense topics among long rows, a 10% filter | In unopened wide partitions. The order assumes a cosine of 0.3, and a hit needs more. | The same. | 0.921 | 0.930 | 0.988 |

Rejected: the rule for wide lists alone gives the first table 0.942. For the tester's small appends (0.933 in the gate), scanning only the partitions that have near rows gives 0.957, and only the lists of up to four leaves 0.974, instead of 0.983.

On 53 measurements of ordinary `dot` cases of the gate, the bytes rose by at most 1.2%. The four tables read 1.5, 1.3, 1.8 and 1.2 times as much, and one of an independent test [4.8 times](bugs/costs.md#060). Under `dot`, each search also passes over the directories of its segments, and compares the query with each wide centroid; that was not measured on millions of rows.

## Few near rows

Seed 3018 had 0.930 to 0.944 under a random filter of 1%: 2.3 million near-duplicate chunks of 32 dimensions. The rule follows 60 near rows, but counts only those that pass the scan. Codes of 4 bits are precise, so little more than the ten hits pass. The filter also leaves most documents one row, so those were not "groups of at least two", and the rule judged from about ten finds.

The near partitions now count whenever the near rows are under 16 groups, of any length. The seed has 0.983 to 0.989 under that filter, for 1.4 to 1.5 times the bytes. 6 million rows of the mixture, whole or as one of 16 shards, and 8M x 768 as one of 64, read within 2% of the same bytes. The gate's largest rises are 1.5 times, for `mixed_long_rows` under its filter (0.989 to 0.994), and 1.4 for `between_families_of_20` (0.980 to 0.985). The gate's `seed_3018` is the test.

## The cost of wide lists

The rule compared the query with a whole centroid for each wide list, and every list of an append of longer rows is wide. It now compares each partition once, and only in the routing space. These are the kB of `append_six_longer_64_dot`, whose recall is the same in each column:

| Rows | Without the rule | For each list | For each partition |
| --- | --: | --: | --: |
| 100,000 | 247 | 402 | 308 |
| 1 million | 533 | 2,811 | 1,154 |

The order has these distances already, in 8 bits, but a shard that gets a route does not, and a route must change no result. The gate's `wide_lists_read_few_bytes` is the test.

## Remaining

- A few built rows of another source, and queries that share their neighbors, have [rules of their own](vector-query-classes.md).
- With 90% of the rows deleted, or an unindexed filter, the samples test about 9 times the rows of 0.5.0. Half of the sample kept the recall of three hard cases, but its error made ordinary filters of 0.27 to 13% read 4 to 6% more bytes at 8M x 768, so it was rejected.
