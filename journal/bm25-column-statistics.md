# BM25 statistics of each column

## Problem

As in tantivy, every column's row count was the table's. A `part_number` in 10 of 1,000 rows had the average length 0.01, so its one token counted as a text of 100 times the average. The only row with the queried part number ranked 335th of 335. The oracles had the same definition, and could not notice. Lucene counts the rows that have a token in the column.

## Where the counts come from

| Data | Source | Rejected |
| --- | --- | --- |
| A part of format 2 or 3 | Opening it already visits its runs of equal norms. A norm above 0 means a token. | A stored count needs a rebuild. |
| Deleted rows | The cached pass that subtracts their lengths | |
| A loaded part of format 1 | Its conversion computes the norms. | |
| An unloaded part of format 1 | One pass over a column's lists, which ends once every row has occurred. The count is cached. | `min(rows, tokens)` needs no read, but is wrong for sparse columns of several tokens. |
| Other shards, for the first estimate | A new field of the frequency table. For an older table, the local fraction of rows with tokens. | All rows would misjudge the average length, and cause second rounds. |

Files store only norms and frequencies, so the pruning bounds hold for any statistics. The bounds track two columns, which were those of the greatest average length. That would now select a long but rare column, so they are those with the most tokens, which is the earlier choice.

## A wrong assumption

The change was expected to leave the arithmetic alone. But two of 64 differential scenarios then got 0.00058561 for 0.00058573. Without the empty rows, a term was in every counted row, and `ln(1 + x)` in `f32` had lost most digits of x. By arithmetic, it is 0 above about 8 million such rows. `ln_1p` fixed both, at the same tolerance.

## Speed

Mean CPU of the query node for 1,000 queries of one to three words in three columns, in ms. The three alternating runs used the optimized development profile, on three cores of a busy machine. Unloaded parts of format 1 were not timed.

| Rows | Before | After |
| --- | --- | --- |
| 10,000 | 0.29, 0.28, 0.36 | 0.38, 0.24, 0.33 |
| 1 million | 0.38, 0.45, 0.45 | 0.39, 0.35, 0.47 |
