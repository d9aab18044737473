# The default index, and queries that span indexes

## Problem

With `english` indexes on `title` and on `brand` from one build, `shoe` missed the title "red shoes": a query used the first index by name, and `text_columns` with both scanned them without stemming. A drop moved queries to the next oldest index, even one of another embedding model.

## Drops

The commit checks the rule on the latest manifest. A check by the node that gets the request would let two concurrent drops each count on the other's index.

Comparing only the two oldest indexes of a type is wrong in both directions. The oldest index of `brand` has queries although one of `title` is older, and a vector index of another dimension takes none. So the check lists the classes of queries that fit the dropped index, by columns, positions, dimension and metric, and compares it with the successor of each class. A build that reuses a name for another type is a drop too.

The first version missed one class. If no other index has all columns of the dropped one, its queries are split among the indexes of each column, which may be older. A comparison of every query's results before and after each of 683 random drops found it.

The successor takes the `creation_version`, so no stored field is new, and restores bring back their defaults. A drop with `next_default` is a separate variant of `Change`, because the stored fingerprint of an idempotency key is a hash of that encoding.

## The best sums over several indexes

Each index sorts its documents by its own lengths, so the lists of two cannot be merged in one pass.

| Option | Assessment |
| --- | --- |
| Refuse | One index for each column is the only way to have a tokenizer for each. |
| Add up each index's best rows | It misses a row that is average in two columns. |
| Double each index's limit until the bounds meet | Not built: a brand's rows all tie, so memory grows with the table. |
| Divide the required sum among the indexes, list each one's rows with its share, and score them in the others | Chosen. A range of addresses with 65,536 listed rows is split, which bounds memory. |

The thresholds need exact statistics, so a first round collects them.

Scoring given rows first tested the row of every document, which took about 3 ms for a million rows, four times a query. A packed map from rows to documents, which the cache keeps if it has room, replaced that.

CPU of the query node for 300 queries of one to three Zipf-distributed words, in `title` and `body` of one million rows, in ms. The runs used the optimized development profile, on three cores of a busy machine.

| | Mean | Median | Maximum |
| --- | --- | --- | --- |
| One index with both columns and a sparse third | 0.39 to 0.48 | 0.35 to 0.43 | 2 |
| Two indexes, testing each document's row (two runs) | 14.4, 14.8 | 11.3, 11.2 | 77 |
| Two indexes, with the map | 9.6, 8.2, 9.2 | 3.6, 3.0, 3.3 | 62 |

At 10,000 rows, the mean is 0.8 to 1.0 ms instead of about 0.25.

The rest is the listing, at about 0.3 µs a row. A word that is common in both columns has many rows with half of the best sum, so that cost grows with the table. Only a common order of documents would remove it, as one index with a tokenizer for each column would have.
