# Text matches that tie

**Problem.** A row that ties with the last hit may still displace it by its key, so the search scored every such row and read its key: about 350 ns each.
Titles, brands and tags of equal length give millions of them. At 2.2 billion rows, a word of every row timed out.

## Design

Bounds are rounded, so they cannot tell a tie from a slightly better row. The lists can. A **class** is the documents of a part with the same clauses, frequencies and norms.

1. The search counts the scored documents of each class. Once they have cost as much as finding the class would, it finds the class by intersecting bitmaps of its lists and of its runs of norms. So a query without ties pays nothing, and one with ties at most about twice the least.
2. The class leaves the search by bounds, which continues with the other documents. If few remain, they become a list.
3. The class is searched in order of its keys. The smallest key of each 256 documents is computed at the first need and cached, so no file changes. The search ends at the first block whose smallest key the hits exclude.

With exact statistics, the last hit gives that key. With estimated ones it is the last of `limit` hits of the same class and factor, which precede the omitted rows under any statistics.

| Alternative, rejected by arithmetic and not built | Why |
| --- | --- |
| Compare each tied row's key before it is scored | A candidate's bound does not prove that it only ties. It also takes about 5 ns for each row, or 1 s for a shard of 180 million. |
| Skip parts and granules by their smallest key | One better row keeps its whole granule, of up to 16,384 documents. Descending keys skip nothing. |
| Store the smallest keys in the part | It needs a new format and a rebuild. Computing them takes 4 to 20 ns a row, once. |

## Result

Milliseconds of a query node's CPU time over HTTP, on 5 million rows of three words, of which 1% are deleted. Every response was equal before and after.
Each figure is one series on a machine with a load average above 100. The program before had thin LTO, and the later ones had none.

| Before; now | Ascending keys | Descending | Shuffled | Shuffled strings |
| --- | --- | --- | --- | --- |
| A word of every row | 1,970; 4.0 | 2,000; 3.0 | 1,610; 2.7 | 1,970; 9.0 |
| That and a word of 3 rows | 1,900; 3.7 | 1,690; 3.5 | 1,690; 3.8 | 1,630; 9.0 |
| Two words of half of the rows each | 1,700; 5.5 | 1,560; 5.2 | 1,440; 6.7 | 1,620; 13 |
| `and` of two words of every row | 2,150; 4.2 | 1,770; 3.3 | 1,830; 4.5 | 2,320; 7.5 |
| Their phrase | 2,290; 4.0 | 1,980; 3.2 | 1,580; 3.5 | 2,460; 5.2 |
| A filter of 1% | 94; 4.5 | 115; 3.8 | 114; 5.7 | 128; 7.2 |
| `offset` 990 | 1,200; 6.8 | 1,600; 8.0 | 1,430; 16 | 2,170; **45** |
| A boost by a filter | 1,000; 6.0 | 950; 8.0 | 990; 6.2 | 1,550; 18 |
| A boost by a column | 720; **190** | 710; **360** | 630; **250** | 850; **250** |
| `and` with a word of 3 rows | 97; 0.7 | 23; 0.7 | 85; 0.2 | 31; 1.0 |

The first query of a part computes its blocks: 10, 50, 30 and 120 ms for the first row. A cache without spare memory repeats that for each query.

| Step, each added to the one before | The word, ascending | The filter, ascending | `offset` 990, strings |
| --- | --: | --: | --: |
| Classes, with blocks of 1,024 | 6 to 13 | 54 to 170 | 250 to 300 |
| A window of sums ends at 16,384 candidates; classes are found after a quarter as many rows; blocks of 256; string keys are compared in place | 4.0 | 4.5 | 45 |

We had expected the filter to be slow because of its tests. It was the windows: one of 3 million documents listed them all before any was scored.

The sets still take time for each 64 rows. On 60 million rows with shuffled keys, in one series, the word took 30 ms (240 at first), the two words 89, the filter 79, `offset` 990 took 181, and the rare `and` 2.
By extrapolation, the word takes about 90 ms on a shard of 180 million.

Ordinary queries on 2 million generated rows ran alternately, without LTO. These are microseconds of search.

| | Before | Now |
| --- | --- | --- |
| 2 or 3 words | 396, 405, 461, 437 | 463, 416, 423, 379 |
| 7 words, 1,000 queries | 851, 928, 904, 985 | 1,162, 1,035, 957, 1,283 |
| 7 words, 3,000 queries | 1,144, 1,259 | 1,202, 1,308 |

So 7 words were slower in every pair, by 4 to 5% in the longer runs. The functions for ties were 0.03% of that profile, and the cause was not found.

## A rare `and`

The matches of the required words were a bitmap, which only filtered the candidates of the sums. With fewer than `limit` matches there is no threshold, so every row of the common word became one.
Matches of at most 1 in 256 documents are now a list, which provides the candidates, and no bitmap is allocated. Denser ones mask the sums. Counts and `text_match` still fill a bitmap for each part that has a match.

## What remains

- **Parts that are not loaded** score every tie. The search in key order would need several sequential reads for each part. With a cache too small for the 60 million rows, one of these queries exceeded 100 s.
- **Several text indexes** in one query list every row that reaches its share of the sum.
- **A boost that differs among tied rows** takes about 40 ns for each, unless `limit` rows have the greatest possible factor. No index has the greatest value of a block.
- A phrase with a repeated word, such as `very very`, has no class if its rows have that word more often than the phrase.
