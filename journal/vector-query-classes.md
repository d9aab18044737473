# Distant and central queries

**Problem.** [Fair rounds](vector-fair-rounds.md) left two kinds of miss ([A100](bugs/a100-vector-recall.md)). In both, the rounds do converge, and the calibration says that this suffices. But the calibration is evidence only for queries like those that it measured, and the outlier test passed these. `search/query_class.rs` has the rules.

## Distant queries

15 of 600,000 built rows share an offset with the queries. About three of them are among a query's hits, in any of the nearest tenth of the partitions. 60% of the queries stopped at the minimum without one late find, so no stricter rule about the rounds can help them.

| Signal, for one seed | Ordinary queries, median | Affected queries | Separates |
| --- | --: | --: | --- |
| Outlier score over its limit | 0.61 | 0.75 | Hardly |
| Squared distance from the first centroid, over the squared radius | 1.07 | 1.26 | Hardly |
| That of the tenth hit, over the typical squared radius | 1.35 | 1.77 | A tenth of the former exceed three quarters of the latter |

| Option | Recall | kB of an ordinary query |
| --- | --: | --: |
| Before | 0.900 | 680 |
| A slow search goes on for as long again | 0.926 | 706 |
| A slow search also reads the outliers' lists | 0.923 | 681 |
| Every search reads them | 0.948 | 1,014 |
| Every search is twice as wide; four times | 0.936; 0.987 | 1,190; 2,219 |
| **A query with distant hits searches like an outlier** | 0.983 | 915 |

A build stores the ninth decile of the tenth hit's distance, of the held-out rows or of the sampled queries, whichever is larger. A query is distant if its hits exceed that after three rounds. Seeds 2 and 3 rose from 0.844 and 0.856 to 0.979 and 0.973, and 2.4 million rows from 0.900 to 0.964.

Two conditions limit the cost:

- The held-out rows need at most 1.3 times the fixed minimum. Their neighbors are then in dense clusters, and the calibration saw no search that had to leave one.
- A row of the last probed partitions could be a hit at a cosine of 0.65 between the residuals. Without this, the queries of wide but separate clusters were distant for no gain, and two tests of the scanned rows failed.

## Central queries

The `rescaled` descriptors and the `diffuse` proportions are not far from the centroids, as we had assumed. Their squared distance from the first is 0.28 to 0.5 of the squared radius, against 0.64 to 2 for ordinary queries. Their hits are the rows with short residuals, whichever partition those are in, so all such queries share the hits and each miss.

Below 0.6, the scan's margins are now 1.4 times as wide. If the hits are also 1.25 times as far as that centroid, the strict share applies. This needs no stored value.

| Case | Before | After | kB before, after |
| --- | --: | --: | --- |
| Descriptors, seed 24, one region | 0.900 | 1.000 | 791, 791 |
| Proportions, seed 13, the worst of ten categories | 0.936 | 0.989 | 3,637, 4,225 |

The first version classified each query before it chose its plan. A search that lists its few selected rows then ordered the partitions too, and read five times as much.

## Generated cases and cost

149 new seeds of the generator, from 7001 to 7150, ran on this search with 100 queries of each kind. None of their 1,972 measurements is under 0.95, the lowest is 0.955, and every query has a true hit. The release's check ran [400 further seeds](release-check-0-6.md#recall).

`measure_shard` with 8M x 768, as in job-768, calibrates 1.7 times the minimum. Both programs searched one index with 300 queries, on a busy machine.

| Rows that the filter keeps | Recall, MB, before and after | CPU ms before | After |
| --- | --- | --- | --- |
| All | 0.977; 5.4 | 2.36, 2.08, 2.94 | 2.38, 1.74, 2.75 |
| 13% | 0.981; 8.1 | 3.36, 3.57, 4.33 | 3.67, 3.69, 3.26 |
| 1% | 0.980; 8.8 | 3.69, 3.59, 3.77 | 3.54, 2.45, 3.13 |

The rows that it scans, rescores and refines are equal. The gate's fixed cases, which are small, ran on the first version. Their unfiltered ordinary queries read 2.3% more in the geometric mean of 408 measurements, and at most 42% more.

## Distant queries under a filter

A query was ordinary if ten selected rows, times the selectivity, were within the stored distance. Under a filter of a fifth that is two rows, and a filter that keeps the 15 rows can supply them. Below a twentieth, no query was distant. The rank is now at least that of a filter of one half.

Each filter keeps the 15 rows, and a share of the 600,000 others. Seed 2, which is the worst of three:

| Least selectivity of the rank | Recall at 20%; 6.7%; 4%; 2% | kB of an ordinary query |
| --- | --- | --- |
| None, as before | 0.949; 0.888; 0.852; 0.921 | 1,113; 1,212; 939; 1,151 |
| 0.4 | 0.981; 0.990; 0.987; 0.992 | 1,238; 1,771; 1,910; 1,957 |
| **0.5** | 0.984; 0.992; 0.987; 0.996 | 1,300; 1,860; 2,102; 2,023 |
| 1 | 0.990; 0.994; 0.992; 0.996 | 1,685; 2,380; 2,654; 2,262 |

With 8 shards, the lowest recall rose from 0.936 to 0.957, and with 8.4 million rows from 0.916 to 0.956. Multiplying a distant query's minimum by the filter's widening gained nothing, because the missed queries were never classified. A short search without the filter would classify as well as for unfiltered queries, and might cost less; it was not built.

**Cost.** On a table with dense clusters, an ordinary query under a selective filter reads up to 2.5 times as much. On the generator's seeds 9001 to 9045, 63 of 390 measurements with a filter read more, by 2.1% in the geometric mean of all and at most by 75%. No recall fell. Queries without a filter or deletions are unchanged, and so is a table like job-768's, whose calibration exceeds 1.3 times the minimum.

## Remaining

- An index of 0.5.0 has no stored distance until its rebuild.
- No query is distant if its shard has under a twentieth of the table's rows, or under a tenth with a selective filter. A shard's few near rows cannot show that, and the merge does not test it. With 32 shards, three seeds have 0.911 to 0.952 without a filter. The gate's `known_issue_few_built_rows_in_32_shards` expects that failure.
- Of 8.4 million rows, 210 such rows have 0.940 in 300 clusters. They have 0.947 in 4,200 clusters, which take a wider search even for ordinary queries. No query is distant if the calibration exceeds 1.3 times the minimum. Each figure is of one seed and 100 queries.
- Real questions are farther from the documents than held-out rows are. On a small table with dense clusters, most of them are distant until a rebuild has sampled them. That cost was not measured on real embeddings.
