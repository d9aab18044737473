# BM25 statistics of deleted rows

**Problem.** BM25 counts only live rows, so each query intersected its lists with the deleted rows of each part, and each commit made queries map those rows to documents again. In a prototype on a shard of 125 million generated rows, 1% of deleted rows made a query 6 to 12 times slower.

| Option | Result |
| --- | --- |
| Cache the deleted count of each long list, for each part | Prototype: 1.1 to 1.3 times no deletions, but 30 core-seconds a shard whenever all parts change |
| Cache a count for each queried term, and update it lazily | Not built. After a large delete, the first query of every term pays in full. |
| One table of the deleted rows' terms | Prototype: within 9% of no deletions. **Chosen.** |

**Design.** A query node keeps one table for each segment, and loads it before the commit like any other resource. A version's table is that of an earlier version plus a layer for the newly deleted rows; layers merge geometrically. A few rows are read and tokenized. For many rows, or a fragment that the version lacks, all lists of their parts are scanned instead. A query of a version that is not loaded adds a small layer itself, and otherwise intersects lists as before. The roofline of a query is one hash lookup for each term, column and layer.

## Measured

A real server with 8 million generated rows in one shard, on four cores of a shared machine. Each figure is the query node's CPU time for one query of `stagedex-bench traffic`, in microseconds, over 2 s. The two columns of the new code alternated in the first six rows; the other figures are from separate runs.

| Query | Deleted | New, none deleted | New, with deletions | Old, with deletions |
| --- | --- | --- | --- | --- |
| 2 or 3 words | 1% | 992, 1017, 1008 | 1087, 1112, 858 | 1850, 1787, 1863 |
| 5 to 9 words | 1% | 2967, 3250, 2767 | 2817, 3117, 2733 | |
| Phrase | 1% | 1038, 1212, 1212 | 1013, 1338, 1000 | |
| 2 or 3 words | 10% | 917, 863, 854 | 863, 892, 883 | |
| 5 to 9 words | 10% | 3183, 2267, 2383 | 3150, 2333, 2133 | |
| Phrase | 10% | 775, 913, 700 | 788, 888, 987 | |
| 2 or 3 words | 1%, and 14 deletes of 10 rows a second | | 667, 683, 592 | 5600, 5150, 5550 |

**The cost moved to the commit.**

| Delete | Old, s | New, s |
| --- | --: | --: |
| 10 rows | 0.015 | 0.017 |
| 1,000 rows | 0.072 | 0.118 |
| 1% | 0.027 | 5.3 |
| 10% | | 9.8 |

The scan of lists was expected to take 0.1 microseconds for each row of a part, and takes 0.7 to 1.2, on one thread for each segment. **Extrapolation:** deleting 1% of a shard of 125 million rows at once needs 80 s of counting. Scanning parts in parallel was not tried.
