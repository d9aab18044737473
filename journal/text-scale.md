# Text queries on large shards

**Problem.** A prototype searched 125 million generated rows as one shard, in parts of 625,000 rows. Two or three words took 2.3 ms, five to nine words 21 ms, and a phrase 5.9 ms with a p99 of 85. A part cost a short query 5 microseconds, and a long query spent 42% of its time on summing and scanning bounds.

## The prototype

| Change | Speed-up alone | Cost | Decision |
| --- | --- | --- | --- |
| Postings of frequent word pairs | Phrases 4.5; p99 10 | 16 bytes a row | |
| Fewer pairs | 3.1; p99 4.8; 1.7 on real text | 8 bytes | Built |
| Parts of 2.5 million rows | Short 1.37, long 1.02 | Tasks of 8 s | Built: parts grow once a segment has 50 |
| Sums in bytes, with bitmaps as masks | Long 1.33 | None | Built |
| The same, with 64 more bitmaps | Long 1.55 | 7.5 bytes | Not built |
| A threshold from a first shard | 1.2 to 1.3 | It serializes two searches | Rejected |
| Top-impact tiers with a proof of exactness | 0.6 to 0.7: slower | 18 bytes | Rejected |
| Shard-wide order by title length | Short 1.21, long 1.07 | A shuffle | Rejected |
| Rare lists on SSD | Not measured | 3,200 reads a word | Rejected |

[Deleted rows](text-deleted-rows.md) have their own entry.

## The product

`cargo bench -p stagedex-text -- --rows 7500000 --part-row-count 625000 --repeats 3`, with the three programs running at once on a shared machine. Times are the ranges of three means, in microseconds.

| | Before | Sums in bytes | And pairs |
| --- | --: | --: | --: |
| 1 word, stop words included | 567 to 721 | 3,614 to 4,996 | 3,410 to 4,221 |
| 2 or 3 words | 250 to 306 | 241 to 320 | 212 to 320 |
| 5 to 9 words | 1,810 to 2,063 | 1,350 to 1,830 | 1,410 to 1,823 |
| Phrase of 2 words | 952 to 1,090 | 928 to 1,226 | 339 to 426 |
| Its p99 | 23,451 to 25,296 | 22,569 to 26,638 | 1,228 to 1,485 |
| Phrase of 3 words | 808 to 1,032 | 880 to 1,063 | 394 to 470 |
| Its p99 | 10,484 to 15,092 | 11,787 to 12,752 | 5,706 to 6,922 |
| Build, for a row | 1.92 | 1.93 | 2.18 |
| Resident bytes a row | 94 | 94 | 104 |

**What failed.** The prototype ordered lists by the cost of their sums, which makes bitmaps essential. It had not timed single words, which became 6 times slower. At 3.75 million rows, the old order took 280 microseconds instead of 1,760 for one word, but 920 instead of 770 for five to nine. So only queries of at least five terms use the new order.

A real server with 8 million rows, alternating with the old one three times, used 1.2 times less CPU for five to nine words, 2.4 times less for phrases, and 7% more for two or three words. Larger parts and larger shards were not measured in the product.

Pairs are collected from the inverter's batches, instead of in a second token stream, which cost the prototype up to 1.5 microseconds a row. They have their own dictionary, so statistics and vocabulary scans never see them.

## Which segments get pairs

A profile of two builds of all indexes, on 2 million rows of 64 dimensions and a shared machine, put about 0.43 microseconds a row into pairs: 0.28 to collect them, 0.11 to write them, and an estimated 0.04 to check the files. That is 4.6% of the 9.3 that all processes spent, and twice what the text benchmark alone had shown.

Cost and gain both grow with the rows, so in CPU time pairs pay after about 5,000 phrases a build at any size. Size matters only for latency. Without pairs, the p99 of a phrase is 8 ms for each GiB of text, so it nears a budget of 100 ms at 10 GiB (extrapolated from 7.5 million rows). Smaller segments now get no pairs, and build as fast as before.
