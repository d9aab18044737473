# The cost of a build in format 3

**Problem.** A rebuild of 8 million rows of 768 dimensions took 33 to 37 core-microseconds a row, against 24 to 30 in 0.3.0. All figures below are from a shared Intel machine with AVX-512 VNNI, on which one program's CPU time varied by up to 60%.

## Roofline of the shuffle

One core does 260 to 325 G int8 multiply-adds a second. For a row of 768 dimensions and 3,700 partitions, by arithmetic:

| Product | Before, thousands | Now |
| --- | --: | --: |
| Projection on 448 axes | 344 | 344 |
| 256 held-out rows | 197 | 66 |
| 128 sampled queries | | 33 |
| Assignment, through up to 8 groups | 213 | 213 |
| Whitening for the outlier test | 66 | 37 |
| Microseconds at 300 G/s | 2.7 | 2.3 |

A profile of a rebuild of 1.5 million rows had 24 microseconds a row in the workers, the store and the network threads. The matrix kernel took 4.4, quantization 1.0, bit planes 0.8, decoding 0.6 and the candidates' insertion 0.6. No other function of the vector index took over 0.5. At 64 dimensions, text and its decompression took about 3.4 of 10.4, and transfers 1.6.

## Changes to the shuffle

- The neighbor search bounds a product by that in the routing space, plus the product of the norms outside it. A tile of rows for which that passes over a sixteenth of the pairs is multiplied whole, so the worst case multiplies a third more than before.
- A row is quantized once for that search and for its assignment.
- Bit planes come from comparison masks, and candidates are inserted without a dependency chain.
- One kernel computes all eight SOAR losses, while the next row's centroids are prefetched.

`measure_index`, seconds of the shuffle in a first build, alternately. Recall and calibration were identical. The changes were not timed one at a time.

| Rows | Before | After |
| --- | --- | --- |
| 600,000 x 768 | 7.08, 5.16, 6.66 | 6.25, 4.26, 5.08 |
| 2 million x 64 | 2.23, 3.33, 3.45 | 2.12, 3.33, 3.46 |

The guess that 64 dimensions would gain too was wrong. Multiplying the refine code directly would save one quantization, but its values overflow the 16-bit sums of AVX2; it was not tried.

## After the last task

| Step | Change |
| --- | --- |
| The workers read every final file | They read index files in batches of 64 MiB as those are accepted. Rewritten and imported rows are still read last, since no later build can repair them. |
| Each round before the commit requested every file's size, also while writers waited | Not within a minute of its last check |
| A query node computed a column's filter codes for a whole segment on one thread | Up to 8 threads. All columns and indexes together take about 0.4 microseconds a row. |

## At 2 billion rows in 64 shards

- A model's memory was estimated as 6 bytes a dimension, which capped the default at 115,307 partitions. With a projection a partition takes 1,784 bytes, so 262,144 fit in the same 512 MiB. If training then rejects the projection, it makes only the partitions that fit.
- Each shard's last task read the lists of all shards: 8.6 million, for which it reserved 1.1 GB. It now reads its own, and two totals of the others.
- A worker of 3 GiB would have read a model of 262,144 partitions again for every task. Its cache is now a ninth of its limit.
