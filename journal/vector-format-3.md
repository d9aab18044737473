# The vector index of format 3

## Why

Format 2 scanned a projection, and assumed that the dropped components of a row and a query are unrelated. Every geometry that broke the assumption got a patch: aligned tails, sparse and dense queries, second searches. The search ended with 134 constants, A43 stayed open, and the 768-dimensional benchmark took twice as long. Format 3 removes the assumption instead.

## Decisions

- **Bands that cover all dimensions.** The scan code has 128 signs of the principal axes and 64 of random axes outside them. The record has 3 bits of 128 axes, 1 bit of the next 128, and 128 signs of the rest. The estimate of each band is unbiased, and its variance follows from two norms, so no bound is calibrated.
- **The query relative to each centroid.** The error is proportional to the query's residual, not to the query. Under `dot` it is the part of the query that is orthogonal to the centroid.
- **Two copies (SOAR), with a projection only.** A copy costs 32 bytes, because the record is stored once.
- **Records in table order.** The shuffle writes them, so they skip the exchange, and a row's address gives its record without a table of positions (H70). The cost: a node that has not loaded a shard reads a block for each rescored row. A cold query of 300,000 x 32 reads 7.8 MB, 40% of the index, where format 2 read under a third.
- **One probing rule**, in rounds that grow by the square root of 2. It replaces the calibrated thresholds and their special cases.
- **Outliers get a copy under their group's centroid**, not a second model. A Mahalanobis test finds them.
- **Calibration plants neighbors** that share only their tail with a held-out row. 256 rows seldom contain a rare family, but planted ones show what a family would lose.

## Prototypes

Two prototypes, in NumPy and in Rust, preceded this design. With codes of the tail, recall near families among mpnet rows rose from 0.630 to 0.996, and at most 2% of the neighbors' errors exceeded two standard deviations. One real shard of 250 million rows extrapolated to 10.3 ms a query for 2 billion rows, at recall 0.967. On three geometries that it was not tuned to, the Rust prototype gave 0.98, 0.92 and 0.91. These attempts failed:

| Attempt | Result |
| --- | --- |
| The tail's norm as a bound | 400 refine codes on mpnet |
| No principal axes | 3.8 times the rescored rows |
| A 28-bit hash of the tail, for routing | Recall 0.940 at a tail cosine of 0.9 |
| Fixed probing; a rule by distance ratio | Questions 0.89 to 0.91; 25 to 55% more bytes |
| No minimum scan; no outlier copies; no planted neighbors | Brands 0.43; 0.68 on A36; families 0.92 |
| A graph of rows | Less gain for 128 bytes a row than a second copy for 37 |
| A level between partitions and leaves | A gain of 2% |

## Measurements

Recall@10 in the recall gate, after each change. "Brands" are real embeddings of short names, searched in 4 shards.

| Change | Before | After |
| --- | --- | --- |
| First version, 370 cases | | None below 0.950; mean 0.994 |
| More near rows in the rule (failed) | Brands 0.932 | 0.931 |
| A stricter share for outlier queries | Brands 0.932 | 0.952 |
| And outlier limits from quantiles | Brands 0.952; mpnet families 0.976; scattered neighbors 0.952 | 0.973; 0.995; 0.981 |
| A minimum of 4 times for outlier queries, measured with a tenth of the minimum scan | Brands 0.910 | 0.957 |
| The usual radius capped at the 90% quantile of the rows | Scattered neighbors at 10 to 20 times the size: 0.45 to 0.55 | 0.964 under `cosine`, 0.946 under `dot` |
| 6 near rows a hit instead of 4, and a share of 0.6 instead of 0.8 | Those two | 0.970; 0.976 |
| Planted neighbors widen by up to 16 times, not 4 | Families in 400,000 rows: 0.878 to 0.945 | 0.972 to 0.992 |

The default sizes of the gate hid the last two failures, because the minimum scan covers much of a small table. Partitions that hold only outliers have a large radius, and made outlier queries look ordinary.

The planted loss is 0.33 for the generated families, 0.064 for mpnet, 0.008 for MiniLM and 0.003 for the manifold. So only the first pays much: it scans 670,000 of 800,000 codes.

## Costs and open questions

- A query near a dense append, or in a table half of whose rows are 1,000 times as long, refines the whole cluster: 30 to 140 ms.
- A lower bound is 2.15 standard deviations below its estimate, so it loses up to 1.6% of the neighbors if all rows are equally near.
- The minimum scan makes small tables scan more than in format 2, such as 4,700 to 8,000 rows of 100,000 x 64 instead of under 2,000. Tests of the scanned fraction therefore use larger tables.

## Appends to an index of an earlier format

A new segment reused the model of the index's largest segment. That of format 2 is unusable, so every append trained and stored a model until the rebuild. It now takes the largest segment of the newest format.

One run each, on an index of 100,000 rows of 768 dimensions that 0.4.0 built. 0.4.0 is a release build, and the others use the development profile.

| | 0.4.0 | Largest segment | Largest of the newest format |
| --- | --: | --: | --: |
| Models after 50 appends of 20 rows | 1 | 51 | 2 |
| CPU of a query then, in ms | 0.49 | 0.63 | 0.53 |
| Median of 12 further appends of 5,000 rows, in ms | 101 | 248 | 135 |
| CPU of a query then, in ms | 0.52 | 1.10 | 1.06 |

The last row hardly changes: the new segments are searched apart from the old ones, and a query then scans over 80,000 codes instead of 8,500.
