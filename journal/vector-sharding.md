# Vector search across shards

**Problem.** With 250M x 768 in 24 row shards, [a vector query took 88 ms of CPU](fleet-format-2.md), or 3.7 ms on each shard. 5,000 queries a second on 24 nodes of 8 cores need about 20 ms in all, and 0.6 ms of search on a shard.

Times are thread CPU time of `experiments/vector-sharding` at `f681eeb`, with 500 queries on eight busy threads of a quiet 8-core machine. They exclude the network and the query node's cache, and a filter is an exact bit set. Each is of one or two runs; one binary varied by up to 30%, so rows and bytes say more.

## One shard of the real size

10.4M rows of the manifold with the model of 250M, which has 47,433 partitions, reproduce it. Such a shard cannot calibrate for its table. It got the table's threshold less 1.4, where whole tables of 24 shards calibrate to 1.5 to 1.7 less.

```sh
vector-sharding build one --row-count 10416666 --dimension 768 --manifold --partition-count 47433
vector-sharding measure one --table-shard-count 24 --workloads 1:10,1:100,0.01:10 --parameters \
  shard_count=24,shard/partition_score=3.4,shard/scan_deviations=1.0,shard/extension_deviations=1.0
```

| A shard's ms; MB | No filter | Limit 100 | 10% of rows | 1% | 0.1% |
| --- | --- | --- | --- | --- | --- |
| Before | 3.0; 26.3 | 5.5; 40.3 | 4.7; 38.1 | 6.1; 44.4 | 6.3; 40.9 |
| Routed once | 0.85 to 1.1; 4.9 | 2.1; 10.6 | 1.7; 9.6 | 2.5; 10.9 | 4.1; 13.9 |
| **And [a lower minimum probe count](vector-probing.md#the-minimum-probe-count-in-shards)** | 0.58; 3.7 | 1.4; 8.4 | 1.4; 8.4 | 1.2; 7.1 | 1.3; 5.4 |
| The route, once a query, ms | 0.94 | 1.6 | 2.0 | 1.9 | 2.0 |

That is **15 ms a query** by arithmetic, and meets the 0.6 ms. The shard then finds its own nearest row, on average the table's 24th, in 0.946 of the queries, against 0.956 before. A threshold of 3.8 gives 0.968 for 0.76 ms, or 19 ms a query. Whole tables of 24 shards have a recall@10 of 0.971 and 0.976.

| Change | Own gain |
| --- | --- |
| The receiving node orders the partitions, and sends their distances | The second row above |
| Long vectors are routed by their projections, and the next partitions reordered by whole distances | 3.4 to 2.6 MB on one node at 2M x 768, at the same recall |
| A route has 3 bytes a partition instead of 8, and no projected query | 14.4 to 5.1 KB, at the same recall |
| The probing rule follows a shard's share of a large limit | 4.65M to 3.73M rows for a limit of 100 at 36M x 64 in 24 shards; recall 0.990 to 0.987 |
| Lists are paired so that they fill whole blocks | 7% fewer bytes with 220-row lists. It is not in the tables. |

The order of the partitions is a function of the model and the query alone, and a route is its start. So a shard can always compute or continue it, and no result depends on the node that received the query.

**Wrong guesses.** A query's own margins do not predict how far shards probe: for 95% of the searches they gave routes of 935 to 1,361 partitions, and a fixed length 970. Calibration now stores a length. Ordering lists by best fit saved only 3%, because a block that is not exactly full makes the next list span one more.

**What limits it.** The scan is now about two thirds of a shard's time, at 46 GB/s for eight cores. By arithmetic, more partitions would not help, because a list has only four blocks. Under a filter, a lone row costs its whole block. `dot` has no route, because its order depends on the radii of each shard's lists.

## The alternative: shards of neighboring partitions

`vector-sharding regroup` divides the partitions by balanced 2-means, and builds each part's rows with the same model and the product's tasks. Lists are then whole, and have sublists. A query asks the owners of its 40 nearest partitions, or of more under a filter, in one round trip. 15, 40 and 100 partitions and two thresholds were tried; the table has the cheapest setting near the row shards' recall, with thresholds 0.8 below the calibrated ones.

| Table | Shards | Of | Shards asked | Skew | Recall; ms, no filter | 10% of rows | 0.3% |
| --- | --: | --- | --- | --: | --- | --- | --- |
| 50M x 64, mixture | 1 | | 1 | | 0.972; 0.28 | 0.973; 0.62 | 0.985; 0.79 |
| | 4 | Rows | 4 | 1.01 | 0.970; 0.70 | 0.977; 1.27 | 0.991; 2.16 |
| | | Partitions | 2.5 to 3.1 | 1.11 | 0.965; 0.40 | 0.974; 1.06 | 0.985; 1.66 |
| | 8 | Rows | 8 | 1.04 | 0.976; 0.84 | 0.981; 1.53 | 0.990; 2.35 |
| | | Partitions | 3.9 to 5.4 | 1.16 | 0.969; 0.70 | 0.979; 1.65 | 0.990; 3.03 |
| | 24 | Rows | 24 | 1.08 | 0.971; 1.76 | 0.983; 3.14 | 0.989; 6.52 |
| | | Partitions | 7.0 to 11.9 | 1.36 | 0.972; 1.17 | 0.980; 3.40 | 0.992; 7.22 |
| 10.4M x 768, manifold | 1 | | 1 | | 0.967; 1.25 | 0.978; 2.79 | 0.986; 3.21 |
| | 6 | Rows | 6 | 1.02 | 0.975; 1.95 | 0.983; 3.83 | 0.991; 3.15 |
| | | Partitions | 4.1 to 5.7 | 1.13 | 0.973; 2.07 | 0.986; 4.94 | 0.992; 4.70 |
| | 24 | Rows | 24 | 1.05 | 0.976; 3.13 | 0.985; 4.77 | 0.990; 6.31 |
| | | Partitions | 9.7 to 19.4 | 1.28 | 0.971; 4.21 | 0.985; 9.34 | 0.992; 10.92 |

Times are of all shards, without the route's 0.04 to 0.2 ms. Shards asked range from no filter to the rarest. Skew is the busiest shard's time over the mean, for unfiltered queries that are distributed like the rows. The second table has the 5,270-row partitions of 250M, but only 1,976 of them, so a larger table would ask fewer shards.

| | Row shards | Shards of partitions |
| --- | --- | --- |
| Round trips | 1 | 1, or 2 if refine codes stay with their fragments |
| Bytes a row to load for a rebuild, at 768 | 143 | 919, or 143 with the second round trip |
| Filters, deletions and appended rows | Local | Copied to every shard, which the experiment does not charge |

**Row shards stay.** Shards of partitions need 30 to 70% of the requests without a filter, and at 64 dimensions then take up to 43% less search time. They lose at 768 and under most filters, before their skew. The reason is that a shard at the edge of a query's neighborhood knows no bound, and searches for ten hits of its own. Passing a bound on could approach the time of one shard, for a further round trip; that was not built.

## Small segments

Forty appended segments made a search of 2M x 64 up to four times as slow. Each one's metadata was decoded for every query, twice, and each probed partition was looked up in every directory. A snapshot now decodes it once, and a directory has a bit set of its partitions.

| µs, best of five on a loaded machine | No segment | 40 of about 20 rows | Of 420 | Of 4,020 |
| --- | --: | --: | --: | --: |
| Before, two runs | 117, 142 | 202, 214 | 255, 343 | 437, 503 |
| After | 117 | 135 | 210 | 433 |

**The last case is not fixed.** Its 8% more rows are in lists of one or two, each of which takes cache misses of its own. Only a merge removes those.
