# The cost of a vector search

The first [search of format 3](vector-format-3.md) was tuned on the gate's small tables, where the minimum scan hides both cost and loss. Larger tables showed two losses of recall, and that filters and shards were expensive.

## Method

`measure_shard` builds the product's index of generated rows, and stores no vector. With `--size-factor S` it is one shard of a table that is S times as large: a query costs one route and S searches, and a neighbor counts by its probability of being among the table's hits. That is an extrapolation. It excludes RPC and repeats, refine codes come from memory, and the minimum scan is given instead of calibrated.

```sh
measure() { cargo run --release --package stagedex-vector --example measure_shard -- "$@"; }
measure whole build --row-count 8000000
measure whole search --filters 0,1,2,3,4,5,6
measure shard build --row-count 31250000 --partition-count 131072 --query-count 400
measure shard search --size-factor 64 --scanned-fractions 0.0006
```

The machine was a shared Intel Xeon, on which one search of 5 MB took from 1.5 to 3.3 ms. So the tables have bytes, which repeat exactly. At the roofline of 10 GB/s a core, a megabyte takes 0.1 ms. The scan kernel ran at about 6 GB/s, and was a third of the time.

## Result

Recall@10; megabytes a query.

| Rows that the filter keeps | All | 13% | 3.3% | 1% | 0.27% | 0.067% | 0.013% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8M x 768, before | 0.975; 7.0 | 0.973; 10.1 | 0.976; 13.1 | 0.982; 14.4 | 0.991; 18.1 | 0.992; 5.5 | 0.993; 1.4 |
| After | 0.971; 5.0 | 0.979; 7.8 | 0.980; 7.5 | 0.978; 8.5 | 0.987; 7.3 | 0.988; 5.5 | 0.992; 2.7 |
| 20M x 64, before | 0.983; 6.0 | 0.981; 8.1 | 0.980; 5.3 | 0.986; 5.3 | 0.989; 4.9 | 0.995; 1.0 | 0.994; 0.2 |
| After | 0.980; 3.1 | 0.982; 5.7 | 0.984; 7.1 | 0.989; 4.9 | 0.985; 4.0 | 0.989; 5.4 | 0.994; 0.2 |
| 2B x 768 in 64 shards, after, extrapolated | 0.960; 178 | 0.977; 242 | 0.972; 218 | 0.972; 230 | 0.960; 195 | 0.979; 540 | 0.987; 158 |

"Before" has the first version of the rule for slow convergence. The slowest filter at 8M x 768 took 5.1 times as long as a plain query, and now takes 1.3 times. Three cells became worse. The index has 164 bytes a row.

In 64 shards a query took 74 to 117 ms, and read 1,056 refine codes. Before, it read 491 MB and 2,409 codes, at a recall of 0.982. A leaf of a small shard covers more space than one of a large shard, so the shard count is the main cost.

## A shard of 250 million rows

An idle AMD EPYC built one real shard with 131,072 partitions in about 10 minutes, and searched it as one of 8, with the rule [for families](#families-make-the-rule-stop-by-chance). The times are an extrapolation to 2 billion rows, from three runs of 300 queries.

```sh
measure shard build --row-count 250000000 --query-count 300 --partition-count 131072 --scratch-directory /dev/shm/scratch
measure shard search --size-factor 8 --scanned-fractions 0.0002,0.0004
```

| Minimum scan | Query | Recall | ms | MB | Refine reads |
| --- | --- | --: | --- | --: | --: |
| 0.02% | Plain | 0.969 | 17.2; 17.7; 20.5 | 53 | 226 |
| 0.04% | Plain | 0.982 | 24.6; 25.1; 28.0 | 81 | 231 |
| | A filter of 13% | 0.982 | 34.7; 36.0; 39.7 | 126 | 204 |
| | 3.3% | 0.973 | 37.6; 40.7; 39.9 | 112 | 172 |
| | 1% | 0.983 | 35.2; 36.1; 37.2 | 122 | 169 |
| | 0.27% | 0.981 | 28.1; 29.8; 29.7 | 86 | 158 |
| | 0.067% | 0.974 | 54.7; 58.4; 57.9 | 172 | 151 |
| | 0.013% | 0.994 | 78.3; 79.2; 84.0 | 129 | 147 |
| | A limit of 100 | 0.983 | 35.8; 38.6; 36.6 | 89 | 784 |

The targets of 12 ms, 40 MB and 200 reads are missed, as are those of filters: the worst costs 3.2 times a plain query. The shard's own calibration was 0.035%, and that of 8 million rows 0.36%. That trend gives about 0.01% for 2 billion rows, which was not run; recall falls with it. A search reads 3 GB/s, a third of the roofline, and no function but the scan takes over 7% of it.

## Each change alone

| Change | Before | After |
| --- | --- | --- |
| A shard searches for the number of hits that chance gives it in under 0.5% of the queries: 4 of 10 in 64 shards | 122,630 rescored; 2,397 refined | 72,700; 1,081, at equal recall |
| The rule allows a shard a larger recent share (0.2 instead of 0.08), because its 60 nearest rows are the table's 3,840 | 428 MB; 0.992 | 267 MB; 0.984 |
| Slow convergence starts at 12 times the calibrated work instead of 2.5, at 20M x 64 | 199,000 codes; 0.983 | 104,000; 0.981 |
| Twice the share of the leaves under a filter of 13%, at a recent share of 0.16 | 4.7 MB; 0.950 | 6.4 MB; 0.970 |
| Whole lists under a filter of 1%, at that share | 5.0 MB; 0.933 | 5.5 MB; 0.963 |
| Listed rows are rescored in order of their partitions, under 0.067% | 5,600 rescored; 0.992 | 2,318; 0.988 |

Anchors now encode their rescore bands on first use, and row lookups interpolate. Their gains were within the timing noise.

## Two losses of recall

**Diffuse queries**, which are about equally far from all of 4 million sparse rows, had 0.882, where format 2 had 0.989. Each doubling found a few percent of the nearest rows, for many doublings. A search that needs several times the expected work now counts a longer window, against a stricter share. The share alone gave 0.927, and windows of 3 and 4 rounds 0.953 and 0.961. The gate's new case of 2 million rows then had 0.950, and has 0.959 with 5 rounds. It scans half of the table, and is the gate's lowest figure. Other leaf cosines (0.92), and more or fewer partitions for each scanned leaf (0.68 to 0.90), did not help.

**A row missed itself** in up to 42 of 400 queries, because its leaf's mean was far. The two nearest partitions are now scanned whole. Adding those leaves to each round's count, instead of starting from them, made the first doublings too small: a filter that keeps a remote region fell to 0.92.

## Families make the rule stop by chance

300,000 rows of 32 dimensions in families of 20 gave 0.943 for queries between the families, and 0.927 at 64 dimensions. Held-out rows find their own family at once, so the minimum is the fixed one, and the rule alone decides. Its 60 near rows were about a dozen independent observations, and a doubling often found none of them. Wider bounds changed nothing (0.945; 0.933), so the loss was in probing.

| Rule | 32 dimensions | 64 | 1.8M rows of 32 | MB for ordinary queries, 8M x 768; 20M x 64 |
| --- | --: | --: | --: | --- |
| Before | 0.947 | 0.931 | 0.950 | 5.0; 3.1 |
| The near rows of one leaf count as one | 0.956 | 0.952 | 0.952 | 5.4; 3.3 |
| The last two doublings must also find under three times the share | 0.956 | 0.947 | 0.950 | 5.1; 3.2 |
| **Both** | 0.964 | 0.968 | 0.961 | 5.5; 3.5 |
| Slow convergence starts at half of the work | 0.964 | 0.969 | 0.944 | |

Builds differ by about 0.005. With both, three seeds gave 0.956 to 0.971 on these two cases. The rule now follows twice the limit plus 40 rows, instead of six times the limit: for a limit of 100 that reads 9.3 MB instead of 13.0, at 0.977 instead of 0.987. The table under "Result" is from before these changes.
## The slowest searches

On the fleet, 3 of 5,000 queries a second scanned 60 to 400 times the usual rows. Means had hidden them. These figures are megabytes for one search, over 2,000 to 20,000 queries of `manifold`. The shard has 14 million rows and 65,536 partitions, and is searched as one of 9.

| Cause | Change | Table | Before | After |
| --- | --- | --- | --- | --- |
| A search repeated all of its work if its last hit was beyond the bound, often by 0.1%. That was 5.6% of a shard's searches, and so 40% of the queries. | It tolerates half a standard deviation, and 1% repeat. | Shard: mean; p90 | 3.17; 4.8 | 3.04; 3.6 |
| 9% of the searches outran the route. Each of those shards then compared 7 MB of centroids. | The route covers three times the expected work, for 0.2 to 0.5 ms more on one node. | Query: 9 shards; 72; 72 with a filter of 0.27% | 28; 118; 300 | 23; 89; 160 |
| The rule for diffuse queries also held those in sparse regions, which had converged at 8 times the usual work, until 32 to 90 times. | It applies only if 30% of the near rows were found after the expected work. | 4M x 768: mean; p99; p99.9 | 5.6; 47; 107 | 4.9; 22; 38 |

The third change left the gate's diffuse case at 0.973 and 0.982 for two seeds, against 0.975 and 0.983. Without the strict share for the other slow searches, p99 was 11, but that case fell to 0.961. An extrapolation of the loss from the decay of the finds gave it 0.92 to 0.94, because they come in bursts. The slowest 0.1% of a shard's searches still read 4% of its bytes, and up to 430 MB. A fixed limit would remove them, but would silently lower the recall of users whose queries are all diffuse.

Scoring two bit planes with one product and without shifts saved 1 to 2% of the CPU time, although it halves the scan's vector instructions: the scan waits for memory. Masks only for lists with a prefilter saved 2 to 3%. Prefetching into the second cache level changed under 1.5%. The old and new programs shared one core for these three.
## Slow searches that counted as ordinary

A model's independent check found two more losses for diffuse queries. Both came from an expected work that was too high, so that the strict rule started too late.

- A rebuild that sampled such queries raised the minimum, and **lowered** their recall from 0.98 to 0.95. The expected work now ignores that widening.
- Under a filter of 1%, 3 million rows of proportions gave 0.937 in that check, and 0.947 in the gate's new case. Now only the root of a filter's widening counts, which gives 0.968. The cost is up to 25% more bytes for filters of 0.27 to 3% on 4M x 768, and nothing measurable on 10M x 64 or on the shard. Ignoring the filter gave 0.989, for up to 65% more.

## What failed

| Attempt | Result |
| --- | --- |
| A recent share of 0.16 for every query | 15% fewer bytes at 0.968, but filters fell to 0.93 |
| A share that falls smoothly with the work | No gain at equal recall |
| A quarter of the calibrated minimum, because queries of small clusters need less | 20M x 64 read 2.4 MB instead of 3.5, at 0.977. But families whose members are scattered fell to 0.85. |
| Ending early once a partition is farther, relative to the last hit, than that of 99.8% of the measured neighbors | 2.9 MB, but those families fell to 0.87: in many dimensions the hit's distance varies more than the partitions' |
| 200 near rows instead of 60 | The same |
| No calibrated minimum | 0.966 at 177,000 codes, against 0.975 at 118,000 |
| Leaf cosines of 0.2 to 0.6 | 0.957 to 0.960 |
| A quarter of the partitions for a table of many shards | About the same bytes at equal recall |
| One hit for each of 64 shards | 0.928. Two suffice for recall, but the merge could not tell chance from a concentrated shard. |

## Remaining

- A filter between 0.02% and 0.2% outruns the route in a model of 131,072 partitions, which is the likely cause of the 540 MB. Postings in index order were not built.
- A limit of 100, as in a hybrid query, reads twice the bytes, rescores 11,800 rows and takes over three times as long.
- AVX2 has not been timed.
