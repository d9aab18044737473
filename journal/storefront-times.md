# The slowest storefront queries at 20 million rows

## The problem

Each feature was timed on 100,000 and 20 million rows with string keys in random order;
`docs/storefront.md` has the method. On the small table all took under 3 ms. On the large one, a plain query took 2 ms, and four took 50 to 400
times as long: a count under `id <> 'x'`, `NOT text_match`, facets and `order_by`.

## Changes

These are milliseconds of the node's mean CPU time through HTTP. Old and new ran alternately, three times each, on the same index
and the same queries: 10 for the first two rows and 200 for the last. The machine was heavily loaded. Each change affects only its row.

| Query | Before | After |
| --- | --- | --- |
| Two words, `id <> 'x'` and a count | 672, 863, 635 | 43, 26, 28 |
| Two words and `NOT text_match(title, 'library')` | 104, 121, 99 | 26, 19, 21 |
| Two words | 1.85, 1.75, 1.45 | 1.80, 1.40, 1.75 |

**Excluded keys.** The key range of every fragment contains `x`, so each tested row read its key, until reading all keys
was cheaper. The filter now runs `key IN (...)` first, through the key hashes, and excludes the rows that it finds. A
fragment without such a row passes whole. A list of more than one key for 4,096 rows, at least 64, is still tested
by row, because a search for ten rows would otherwise pay for all of its keys. Negating the lookup lazily was
rejected without being built: a scan would read the whole key column of each fragment with a candidate.

**`text_match`.** Over half of the profile turned matches into addresses and appended those to compressed bitmaps. A part in which more
than one row in 64 matches now passes its bitmap of rows.

## Not fixed

| Query | Where the time goes | What would remove it |
| --- | --- | --- |
| Facets, about 120 ms | 44% counts the values of the matches, and about 35% maps documents to rows and addresses | Column values in document order |
| `order_by`, about 100 ms | 31% compares values, and about 45% is the same mapping | The same, with a bound for each block |
| `NOT text_match`, about 25 ms | It still maps each match of the excluded word to its row | Applying it to the documents of the searched index |

A count without a filter maps nothing, and takes 4 ms for the same matches. That is the floor for all three.

## Word pairs through a cluster

Only a shard with 10 GiB of text has word pairs, so no process test had any. A lower threshold for tests would have
tested another configuration. `test_word_pairs.py` instead imports 10 GiB of spaces as dictionary-encoded Parquet, in a test of 25 s. It
checks that the index grows at the threshold, and that phrases give the rows and scores of a table without pairs.
