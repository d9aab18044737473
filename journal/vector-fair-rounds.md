# Fair rounds of a vector search

**Problem.** The [stopping rule](vector-search-cost.md) takes "the last rounds found nothing" for "nothing is left". That holds only if each round is a larger sample of the selected, live rows, in order of promise, and if the rows that it follows are independent finds. [A100](bugs/a100-vector-recall.md) broke each of these. No file changed, so indexes of 0.5.0 need no rebuild.

## Decisions

| Broken assumption | Rule | Code |
| --- | --- | --- |
| A round has selected rows | A round counts only if the opened rows and the scanned rows both have a fifth more selected rows. Otherwise it opens more partitions, or takes more leaves. | `rounds.rs` |
| The order is that of promise | Every fourth partition is the best by `d² + r² - 0.4 d r`. A leaf is also scanned if its score at a cosine of 0.1 is within the bound. | `partition_order.rs`, `leaf_queue.rs` |
| The near rows are independent | If they are under 16 groups of at least two rows on average, the rule must also hold for the best rows of the 16 nearest partitions, up to 1.5 times the bound. A group is a leaf, or the tight leaves of a partition. | `near_partitions.rs` |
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

