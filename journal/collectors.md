# Counts, facets, sorting and collapsing

A count, a facet or a sort needed a download of every match. A plan now has a source, collectors and a fetch.
The alternatives below were rejected by arithmetic, and not built.

| Decision | Alternative |
| --- | --- |
| Collectors read the [values of blocks](column-values.md) | The ordinals of scalar parts exist only for indexed columns and covered rows. |
| Shards return the count of every value | Their most frequent values alone give wrong totals. |
| A sort reads keys only before its cutoff, and the smallest ones at it | Reading the key of every tied row costs a page for each string key. |
| A vector's matches are collected after the merge | The nearest rows of each shard are not those of the table. |
| Each window of `collapse` excludes the values that it has listed | Growing alone would rank all matches of a column with few values. |
| `text_match` lists its rows before the search | Tokenizing each tested row reads its page. The list's cost grows with the rows that have the tokens. |

These are milliseconds on generated rows in one shard: the mean CPU time of the query node, and the median
latency through HTTP and Python. They are one run on four cores of a shared machine. `facets` is a count, a facet of
1,000 strings and one of ranges; `all` has neither text nor filter.

```text
100000 rows; setup 3 s
text                   cpu     0.26 http     0.44 python     0.36 matches 0
text+count             cpu     0.15 http     0.22 python     0.39 matches 1453
text+facets            cpu     0.52 http     0.71 python     0.51 matches 1460
text+sort              cpu     0.27 http     0.42 python     0.48 matches 0
text+collapse          cpu     0.26 http     0.31 python     0.45 matches 0
text+NOT text_match    cpu     0.25 http     0.33 python     0.39 matches 0
filter                 cpu     0.14 http     0.20 python     0.30 matches 0
filter+count           cpu     0.15 http     0.22 python     0.32 matches 1322
filter+facets          cpu     0.28 http     0.35 python     0.46 matches 1313
filter+sort            cpu     0.16 http     0.22 python     0.29 matches 0
all+facets             cpu     0.84 http     0.91 python     0.96 matches 100000
all+sort price         cpu     0.88 http     0.93 python     0.92 matches 0
all+sort id desc       cpu     1.10 http     1.14 python     1.18 matches 0
10000000 rows; setup 14 s
text                   cpu     0.52 http     0.58 python     0.65 matches 0
text+count             cpu     0.69 http     0.73 python     0.81 matches 122851
text+facets            cpu    10.20 http     8.31 python     8.38 matches 146617
text+sort              cpu     5.89 http     5.19 python     4.82 matches 0
text+collapse          cpu     0.75 http     0.85 python     0.79 matches 0
text+NOT text_match    cpu     5.43 http     4.35 python     4.77 matches 0
filter                 cpu     0.17 http     0.24 python     0.33 matches 0
filter+count           cpu     4.35 http     3.32 python     3.08 matches 124267
filter+facets          cpu     9.00 http     6.38 python     5.61 matches 131655
filter+sort            cpu     6.02 http     4.68 python     4.87 matches 0
all+facets             cpu    49.72 http    49.62 python    49.44 matches 10000000
all+sort price         cpu    20.27 http    20.21 python    19.89 matches 0
all+sort id desc       cpu     1.31 http     1.40 python     1.59 matches 0
```

On 2 million rows of real words, a profile then showed over half of a sort's time in the test of each text match: finding its fragment, an absent filter, and deletion. Deciding a fragment at once, and appending to the bitmaps of `text_match` instead of inserting, changed the CPU time of facets from 14.2 to 8.4 ms, of a sort from 12.1 to 7.4, and of `NOT text_match` from 24.9 to 10.4. Each is one run on a shared machine. A match still costs a random read to map its document to its row, which values in document order would avoid.

`vector_key` first excluded its row by the filter `key <> value`. With random string keys, the shard that had the key then listed all of its other rows: 20 ms at 1 million rows in 4 shards, against 1.4 for a plain vector. Excluding the address that the lookup found takes 2.0 ms against 1.3, in a development build.
