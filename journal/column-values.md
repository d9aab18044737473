# Column values, key hashes and deletions by blocks

Figures are thread CPU microseconds of top-10 queries on 4M generated rows of 32 dimensions in 160 fragments, from
`cargo bench -p stagedex-search`. Each side is one run on a shared machine, not alternating. An unfiltered vector
query took 544 before and 442 after with the same code, so differences below 25% are noise.

## Problem

A sweep of 66 filters, at 0.5M and 4M rows, showed three peaks:

- A row that one test left undecided was read in all columns of the filter, indexed ones too. A string costs the decompression of its page.
- A list of string keys searched the key order of every fragment, and read every key with the same 8-byte code.
- With 4,000 fragments, each tested row looked up its fragment's deletions in the cache.

## Options

| Option | Result |
| --- | --- |
| Read only the columns of undecided tests | Built. Alone, it leaves a page read for each row of an unindexed column. Not timed alone. |
| A local scalar index for each short column | By arithmetic, 23 bytes a row for distinct floats. Not built. |
| Values for each fragment | 10,000 objects for each column of a shard, and as many dictionaries to merge. Not built. |
| **Values, key hashes and deletions for each block of about 1M rows** | Below. The hash of a fragment's file decides whether it ends a block, so an append or a compaction leaves most blocks unchanged. |

`section` has an index; `stock` and `brand` have none. The rows of `sku` are of a table with that string key, and mostly show the key hashes.

| Filter | Vector: before; after | Text | Hybrid | List |
| --- | --- | --- | --- | --- |
| `stock > 0` | 989; 481 | 505; 208 | 3,188; 1,203 | 78; 66 |
| A frequent `section AND stock > 0` | 2,605; 712 | 1,920; 298 | 20,353; 2,311 | 259; 126 |
| A rare `section AND stock > 0` | 8,688; 511 | 6,172; 751 | 30,260; 1,425 | 4,915; 335 |
| `brand <> x` | 3,763; 525 | 1,759; 228 | 297,473; 1,212 | 151; 70 |
| `brand LIKE '%x'` | 269,689; 7,931 | 152,267; 2,809 | 745,628; 53,759 | 1,074; 565 |
| `brand IS NULL`, no match | 9,557; 11,955 | 96; 146 | 8,223; 11,603 | 202,421; 4,418 |
| One `sku` | 36,801; 194 | 1,864; 1,115 | 36,385; 1,084 | 40,557; 127 |
| 20 of them | 118,147; 695 | 56,498; 4,244 | 152,495; 5,978 | 164,231; 746 |

Loading the table took 12.3 s of CPU instead of 10.4.

The deletion bit set was timed alone, on 4,040 fragments of 16 dimensions with 1% deleted, as a ratio to the
unfiltered vector query. Three rare categories went from 6.3, 2.8 and 1.6 to 4.3, 2.0 and 1.3. Frequent ones did not
gain: 2.0 to 2.2 before, and 2.1 to 2.3 after.

**The wrong guess** was one cost for every scan of loaded values. Lists and 8-byte floats were then scanned where
listing was cheaper, and two hybrid queries went from 7.5 to 12 ms. The estimate now follows the width of the codes.
The table above precedes that change.

## What still grows with the table

- A rare filter without an index must scan. `IS NULL` took 1.1 ns a row, where reading 2 bytes at 10 GB/s takes 0.2. A string of over 24 bytes has no loaded values, and takes about 100 ns.
- A test with an index costs about 1 microsecond for each part, and 3.5 with cold processor caches. A shard of 250M rows has 120 parts.
- A text search does not start from the few rows of a list of keys.
- A filtered listing reads every key that ties in its 8-byte code with the cutoff: 7 ms for keys with 128 long prefixes.
