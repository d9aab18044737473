# Filters of ranked searches

Figures are CPU time of the query nodes for each query on 10M x 64 rows, without the filter cache.
Each is one run on a loaded 32-core machine, where repeats differ by about 20%, unless it says otherwise.

## Problem

A tenth of the query mix filters on `category`, whose values keep 0.3% to 13% of the rows. Those
queries took 8.4 ms against 1 ms for the others, and set the mix's p99. On four nodes, evaluating the
filter was a third of all CPU time of the mix, because each node did it again in each round.

## Options

| Change | Case | Before, us | After, us |
| --- | --- | --: | --: |
| Set bits straight from the index (`bit_sets.rs`), without Roaring sets in between | Filtered queries, one node | 8,369 | 5,948 |
| Test a row's rank in the index's order of values (`ranks.rs`), and list no matches | The mix, one node | 1,325 | 1,316 |
| The same, with merged rounds (`query-peer-transport.md`), which alone gain nothing measurable | The mix, four nodes | 5,804 and 6,430 | 3,279 and 3,776 |

Ranks cost 4 bytes a row, and make the cost of a filter independent of its matches. On one node they
gained nothing for the mix: a search at 0.4% selectivity tests tens of thousands of rows, and each
test is now a cache miss in 40 MB instead of 1.25 MB. `RowMask::contains` went from 10% to 24% of the
profile. A single node therefore uses ranks only above 1 match in 64 rows, and a sharded search above
1 in 2,048. Filters with several tests still use bit sets.

## Row positions

A filter that keeps 1% of the rows, far from the query, took 26 ms. Every nearer row is a candidate, so
the search scanned and tested a large part of the index. A node now maps each row's address to its
position in the index (`row_positions.rs`, 4 bytes a row, computed on a thread after the first such
query). A search translates the matches to a bit set of positions, skips lists without a match, and
reranks the matches of sparse lists without scanning their codes.

| Rule for translating | Effect, on a loaded machine |
| --- | --- |
| Whenever at most 1 row in 64 matches | 1.5% of the rows: 4.4 to 8.7 ms. 0.4%: no change. 0.12%: 11.3 to 5.7 ms. |
| When a round has 12 times as many rows as match | 1.5%: no change. 0.12%: 11.5 to 6.5 ms. Correlated 1% of 6M rows: 19.9 to 11.0 ms. |
| **The same, or 2 times as many while the search has no bound** | Correlated 1%: 8.5 ms |

The wrong guess was 8 ns for translating a match. It takes about 40, because each is a cache miss.

On an idle machine, with commits `eb4a4fe` and `5392465` alternating, the correlated 1% went from 25.9,
22.1 and 23.7 ms to 10.8, 8.7 and 8.6 ms, and the independent 1% from 4.4, 4.5 and 4.3 ms to 4.7, 4.0 and
3.7 ms. A sharded index has no positions, and the plan's estimate still ignores correlation.

## Buckets in the order of the vector files

On 50M rows in 2,000 fragments we expected text to set the p99 of the mix. Filtered queries did: 15 ms of CPU
each, against 5 for text. Half of that listed 160,000 to 750,000 matches and translated them to positions, which
grows with the table, although a search visits only a few thousand of them.

A node now keeps one byte for each row of each partition file: the bucket of the row's value, of 255 with about
equal sizes. The rows that pass a test are in a range of buckets. A search compares 64 bytes at a time, computes
the distances of the rows in that range, and tests the exact filter only for those that are near enough. It reads
no codes and lists no matches. The bytes belong to a file, so shards have them too.

| Option for the byte or bytes | Result |
| --- | --- |
| The row's rank, 4 bytes | A test has one range for each part of the scalar index, which SIMD cannot compare. Not built. |
| Its quantile within its part, 2 bytes | Parts disagree on a value's quantile, by a little for random values and entirely for timestamps. Not built. |
| **A bucket whose boundaries are values sampled from all parts** | Up to 0.8% of the rows are preselected in vain |

A filtered query went from 15.1 to 4.5 ms in single runs on a loaded machine, in which an unfiltered one took 1.1
and 1.8 ms; `query-tail-latency.md` has the runs on an idle one. That includes a cheaper mask: one shared object for
each scalar segment, where each fragment had an allocation and an entry in a tree. Of 4,000 hits, 2 changed, and
no query's last hit was farther.

On 10M rows and an idle machine, three runs gave 1.6 to 2.0 ms for the independent 1%, and 4.5 to 5.5 ms for the
correlated 1%, with recalls of 0.997 and 0.990. They did not alternate with the runs of the previous section.

Buckets need a filter of one test whose range holds at most a sixteenth of the rows, and a scalar segment that has
all rows of the vector segment. Other filters use the bit sets and the row positions.

## The plan's constants

The plan compares the index's estimate with an exact scan of the matches, at 1.5 us for each row. That
constant was a guess. Measured on a warm node, with 15 queries a cell:

| Matches | Exact scan, us | Chosen plan, us |
| --: | --: | --- |
| 1,336 | 4,188 | 3,266, exact |
| 3,331 | 8,314 | 8,953, exact |
| 6,680 | 13,619 | 13,930 |
| 13,359 | 20,597 | 12,100, index |
| 33,398 | 34,741 | 10,541, index |
| 102,762 | 77,918 | 6,428, index |

A row costs 1.5 to 2.5 us around the crossover, and both plans cost about the same there, so the
constant stays. It was not measured at 768 dimensions, or with pages that are not cached.

## On an idle machine

One run before and one after ranks, on one node of 16 cores. The vector index changed in between too.

| Rows kept | Before, us | After, us |
| --- | --: | --: |
| 50%, independent of the vectors | 12,513 | 940 |
| 1%, which uses bit sets both times | 4,941 | 5,034 |
