# Text search

Timings are one thread's CPU time for top-10 queries over two columns, on a heavily loaded 32-core EPYC machine, from `cargo bench -p stagedex-text -- --rows 10000000 --tantivy --repeats 3`.

## Problem

A query over 48 parts must cost less than over one merged tantivy segment, with equal scores. The search is MaxScore over windows of documents, with one threshold for all parts. Scores are summed as `f64`, and ties go to the smaller key, so results are identical for every split.

## Result on 10M rows

Means in microseconds of three alternating runs:

| Query | Ours | tantivy |
| --- | --- | --- |
| 2 or 3 words, without the 100 most frequent | 915, 754, 839 | 1,864, 1,298, 1,265 |
| 1 word | 2,236, 1,558, 1,402 | 4,080, 2,659, 2,826 |
| 5 to 9 words, stop words included | 16,183, 10,940, 10,830 | 39,415, 37,824, 38,914 |
| Phrase of 2 words, stop words included | 4,775, 3,039, 3,087 | 48,717, 58,753, 49,877 |

## Changes

Means in microseconds on 4M rows. Repeats differ by up to 40%, so only the first two gains are certain.

| Change | Before | After |
| --- | --- | --- |
| Norms inside each block. Reading them from one array was 54% of the search loop, a cache miss for nearly every posting. It costs 15% more bytes. Prefetching the next block and a linear scan inside a block came with it. | 659 (2 or 3 words) | 398 to 569 |
| Phrases: search the rarer column first, bound the next by exact scores and by the smallest frequency, and keep a running offset into the positions | 17,091 (phrase) | 2,636 |
| Sorted merges of essential lists, without branches, instead of a dense accumulator and a sort | 373, 528, 562 | 426, 483, 537 |
| A merge with branches, and explicit SIMD to find a document in a block (the compiler had left it scalar) | 426, 483 | 428, 405 |

The sort was 20% of the profile, but removing it gained nothing measurable: the branch-free merge is bound by latency and cost as much. The merges stay because phrases share them. The first estimate was 300 microseconds on 10M rows; it ignored how much cold memory costs here.

## Not tried

- Block bounds of optional clauses for each window. Probing those clauses is the largest remaining cost.

Keys were 7% of a short query. They are now read only for the rows that remain at the end; see `query-cold-reads.md`.
