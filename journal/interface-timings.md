# Timing each feature through Python, the command line and HTTP

## The problem

The first comparison ran a dev build on a loaded machine, and covered neither JSON Lines, imports,
`verify` nor most kinds of query. `make bench-interfaces` now times 22 cases on two table sizes and
checks each row count. `docs/python.md` has the current table.

In release, most cases differed between the interfaces only by the command line's start. The gaps were
all in text formats.

## Changes

A 32-core AMD EPYC that ran nothing else; old and new alternated three times, and every run is listed.
The rows of the results have a title and, unless noted, 64 floats.

| Case, ms | Old | New | Ratio of medians |
| --- | --- | --- | --: |
| 100,000 rows as JSON, HTTP | 1,408, 1,348, 1,216 | 336, 194, 153 | 6.9 |
| The same, CLI | 2,937, 2,607, 2,071 | 900, 372, 328 | 7.0 |
| The same as the CLI's text | 3,290, 3,160, 2,859 | 1,080, 1,285, 934 | 2.9 |
| The same as Arrow, HTTP | 142, 138, 122 | 92, 89, 75 | 1.6 |
| The same by `to_list` | 1,203, 1,016, 814 | 477, 522, 481 | 2.1 |
| 100,000 titles as JSON, CLI | 199, 177, 174 | 42, 42, 40 | 4.2 |
| Append 200,000 rows of JSON Lines, HTTP | 2,020, 2,112, 1,963 | 934, 894, 849 | 2.3 |
| A text query of 10 rows, CLI | 16, 12, 11 | 10, 10, 9.0 | 1.2 |
| `add` of 200,000 dicts, unchanged | 626, 612, 591 | 722, 730, 642 | 0.85 |

The last row ran the same client code both times, so it shows how far a single cell can be trusted.

| Change | Its own gain |
| --- | --- |
| The node wrote each value as text, parsed that into a tree and printed the tree. It now copies the text, allocates the body once, and does not parse its own output again. | Not timed apart from the next. Together they are the HTTP row. |
| Chunks of 2,048 hits are read and encoded in parallel. | The Arrow row, which has no other change |
| `query --json` parsed the response twice and printed it again. It now prints the body. | The CLI's time above HTTP's fell from 1,260 to 180 ms. |
| The CLI's text keeps values as raw JSON, since it cuts most of them short. | Its time above HTTP's JSON fell from 1,810 to 890 ms. |
| `to_list` suspends the garbage collector. | Its time above `to_arrow`'s fell from 885 to 400 ms. |
| Client commands start one runtime thread instead of 16. | About 2 ms, which is within the range of the runs |
| JSON Lines are parsed in chunks of 1 MiB on up to eight threads. | Its row |

## JSON Lines

| Option | Verdict |
| --- | --- |
| Split the body into parts, as for Parquet | Parts of 80 MiB give this body three threads, and smaller fragments. Inference stays serial. Not built. |
| Parse without `serde_json::Value` | A second set of type checks and messages. Not built. |
| Parse chunks in parallel, behind the same iterator (chosen) | Fragments, row order and line numbers are unchanged. |

Inference is a fold over all rows. Instead of merging the types of chunks, each chunk is tested against
the types so far, and only one that would change them or fail is parsed again in order. So errors name
the same row as before. Receiving, splitting lines and encoding are still serial, and a first append
still parses twice; it remains three times slower than Arrow.

## Not fixed

- Dicts take three times as long as Arrow. Of the conversion's CPU time, about 45% is unboxing the
  vectors' floats, 20% fetching the values and 8% collecting the keys. Converting in slices of 4,096
  rows, or straight to float32, gained nothing.
- Building `to_list`'s vectors through numpy was no faster than pyarrow 27. I had expected the
  conversion to be the cost; it was the collector.
- The CLI's text spends its time in two scans of the JSON and in aligning the lines.

The comparisons of this section are of CPU time on a loaded machine.

## Changes of rows, columns and indexes

Twelve further cases ran twice on an otherwise idle 8-core AMD EPYC. None differed between the interfaces by more than
the runs did, apart from the command line's start. `docs/python.md` has ten of them. The other two were the worst gaps,
beside their nearest relatives at 200,000 rows:

| Case | All interfaces, s | Relative, s | Cause |
| --- | --- | --- | --- |
| Update of every row | 2.3 to 2.8 | Upsert: 0.9 to 2.1 | Threads were assigned by parts of the input, and keys with one small column are a single part. |
| Restore of indexes across a purge | 2.1 to 2.7 | Purge: 1.2 to 1.4 | The indexes were built one after another. |

An update now divides its work by the size of the stored rows, and a restore builds the segments of all indexes together.
At 500,000 rows, alternately on six cores of a loaded machine:

| s | Old | New |
| --- | --- | --- |
| Update of one column | 3.13, 2.96, 3.07 | 1.34, 1.73, 1.40 |
| Restore that indexes every row again | 2.52, 2.69, 2.32 | 1.43, 1.54, 1.58 |

The new update wrote five fragments instead of three, which may account for part of the restore's gain.

## The tables

They are of releases before 0.5.0.

`make bench-interfaces` prints this table: each feature through Python, the command line and plain HTTP. These are the medians of three runs of a release build on a 32-core AMD EPYC, with the default `stagedex up`, `TMPDIR=/dev/shm` and pyarrow 27. Rows have 64 dimensions and 68 words.

| ms | Python, 100 rows | CLI | HTTP | Python, 200,000 rows | CLI | HTTP |
| --- | --: | --: | --: | --: | --: | --: |
| Append Parquet | 7.5 | 24 | 5.6 | 351 | 400 | 343 |
| Append Arrow | 5.9 | 23 | 4.7 | 229 | 335 | 286 |
| Append JSON Lines |  | 25 | 6.3 |  | 969 | 894 |
| Append dicts | 6.6 |  |  | 722 |  |  |
| Append pandas | 5.9 |  |  | 364 |  |  |
| Append polars | 5.6 |  |  | 240 |  |  |
| Import | 16 | 26 | 15 | 404 | 387 | 393 |
| Upsert all | 6.5 | 17 | 6.1 | 357 | 345 | 313 |
| Delete half | 5.1 | 14 | 4.9 | 11 | 20 | 11 |
| Build | 14 | 22 | 14 | 424 | 384 | 378 |
| Verify | 4.9 | 15 | 5.1 | 209 | 223 | 210 |
| Vector | 1.1 | 9.8 | 0.8 | 1.3 | 10 | 1.1 |
| Filtered vector | 1.2 | 10 | 0.8 | 1.7 | 11 | 1.4 |
| Exhaustive | 1.1 | 9.1 | 0.7 | 3.4 | 13 | 3.1 |
| Text | 0.9 | 9.1 | 0.6 | 1.1 | 10 | 0.9 |
| Phrase | 1.1 | 10 | 0.7 | 1.0 | 9.4 | 0.7 |
| Hybrid | 1.2 | 10 | 0.9 | 1.4 | 9.6 | 1.2 |
| Filter | 1.0 | 10 | 0.8 | 1.1 | 9.2 | 0.7 |
| 100,000 by key | 1.3 | 11 | 1.1 | 20 | 42 | 21 |
| 100,000 by text | 1.4 | 11 | 1.2 | 70 | 113 | 80 |
| 100,000 vectors | 1.5 | 12 | 1.8 | 79 | 372 | 194 |
| As dicts, text, Arrow | 1.8 | 12 | 1.4 | 481 | 1080 | 89 |

- HTTP is the floor: it sends encoded files and decodes no rows. The CLI's times include about 9 ms for its start. Each append is the table's first.
- Queries return 10 rows with `title`: as Arrow to Python, and as JSON to the others. The last four return up to 100,000 rows, and the last two add `embedding`. The last uses `to_list`, the CLI's text and HTTP's Arrow.
- For bulk data, use Arrow or Parquet. Dicts and JSON Lines load three times slower than Arrow, and `to_list` takes six times as long as `to_arrow`.

The same command times the following. These are the means of two runs on an 8-core AMD EPYC, where a plain vector query takes about 4 ms and the CLI starts in 17 ms.

| ms | Python, 100 rows | CLI | HTTP | Python, 200,000 rows | CLI | HTTP |
| --- | --: | --: | --: | --: | --: | --: |
| Add a column | 12 | 35 | 13 | 10 | 34 | 9.9 |
| Update one | 28 | 43 | 25 | 32 | 80 | 37 |
| Delete one | 17 | 35 | 17 | 22 | 80 | 24 |
| Drop an index | 8.7 | 30 | 10 | 14 | 27 | 10 |
| Restore indexes | 45 | 57 | 44 | 47 | 70 | 50 |
| Purge | 50 | 69 | 48 | 1333 | 1392 | 1327 |
| Get one | 3.0 | 20 | 2.9 | 3.5 | 22 | 3.1 |
| Vector, list filter | 3.7 | 20 | 3.2 | 4.7 | 22 | 4.3 |
| Text of a list | 2.6 | 25 | 2.3 | 3.6 | 21 | 3.3 |
| Vector, offset 80 | 3.3 | 21 | 2.8 | 4.4 | 21 | 4.0 |
