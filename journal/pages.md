# Pages of approximate and fused rankings

## Problem

A page was the end of a search for `offset + limit` rows. A larger vector search finds rows that a smaller one missed, and a larger fusion changes scores. Both push rows of an earlier page onto a later one. On 63,639 package descriptions, 29 of 100 vector queries repeated a row in three pages of 24, and 97 of 100 hybrid ones in ten pages of 20.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A large fixed `candidate_count` | Every first page pays for it, and pages end there. |
| A cursor with the last distance | It needs new clients, skips each missed row for good, and does not fit fusion, whose scores change. |
| A cached ranking | The next page may go to another node. |
| One search for each earlier page | Page n takes n searches. |
| Windows that grow by a factor of 4 | Page n takes about 1 + log4(n) searches, and no state. |

Each window extends the list with the rows that it lacks. This needs only that a search is a deterministic function of the request and the version.

- Windows are multiples of `limit`, so a page comes from one window and is sorted. A hybrid query's first window has the whole pages among its first 100 rows.
- The receiving node runs each window as an ordinary query, so the shards' code did not change, and admission charges each window separately. One task for all windows would save round trips. But with a step that removes rows, such as a collapse, the number of windows is not known in advance.
- Such a step must test exhaustion before it removes rows, and list group values instead of addresses. A boost changes only the order inside a window.
- The factor was not tuned.

## Measurements

One million generated rows of 32 dimensions, one shard, the optimized development profile, on three cores of a busy machine. The times are the query node's mean CPU for 100 queries, in ms, in three alternating runs.

| | Before | After |
| --- | --- | --- |
| Vector queries with a repeat in 3 pages of 24 (at 10,000 rows) | 38 (40) | 0 (0) |
| Hybrid queries with a repeat in 10 pages of 20 (at 10,000 rows) | 14 (66) | 0 (0) |
| Vector, page 1 | 0.53, 0.49, 0.43 | 0.50, 0.48, 0.71 |
| Vector, page 2 | 0.57, 0.47, 0.38 | 1.05, 0.70, 1.12 |
| Vector, page 5 | 0.61, 0.54, 0.53 | 2.45, 1.37, 1.45 |
| Hybrid, page 1 | 0.94, 1.00, 1.22 | 1.27, 0.86, 1.13 |
| Hybrid, page 6 | 1.09, 0.96, 1.08 | 3.87, 3.06, 3.10 |

A first page sends the same single task as before, so its rows show the noise.
