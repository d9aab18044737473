# The ranges that an import reads

## Problem

All columns shared one block size, 32 MiB divided by the number of top-level columns, in one LRU cache. Many columns made the blocks small, although the vectors held most bytes. The fields of a struct counted as one column, and evicted each other's blocks. A new S3 prefix serves 5,500 GETs a second, so at 16 GETs a MiB, 10 TB take 8 hours (extrapolated).

## Decision

The footer lists each column chunk's range, and a decoder reads each chunk from start to end. `remote_file.rs` plans the blocks of a pass in advance: a long chunk is split evenly, and adjacent short ones share a block of up to 8 MiB, also across row groups. A block is dropped when its last page has been read, so none is fetched twice. The floor is 2.0 times the file, because each range is read twice to detect damage.

| File, written by pyarrow | MiB | GETs before | After | Bytes / size before | After |
| --- | --: | --: | --: | --: | --: |
| 768 dimensions and 2 strings | 121 | 86 | 42 | 2.33 | 2.04 |
| 768 dimensions and 200 integers | 194 | 3,144 | 78 | 3.22 | 2.03 |
| 200 integers | 76 | 1,632 | 24 | 5.04 | 2.00 |
| A struct of 24 strings | 105 | 364 | 52 | 10.82 | 2.00 |
| The same in row groups of 100 rows | 111 | 178 | 40 | 2.53 | 2.11 |

These are counts at a proxy, from `test_import_reads.py`, on a worker of 1 GiB and one thread. They include the inference of the schema, which now reads only the list columns, and only their first 128 rows where those decide.

## Memory

200 equal columns cannot be streamed in large ranges: 32 MiB leave 160 KiB for each. The first version gave the buffer only what the fragment left of the task's memory. That took 806 GETs for the 200 integers, 266 with the vectors, and 102 for the struct. Now the inspection records the buffer that each part needs, and the planner adds it to the task, up to half of the fleet's task size. Taking it from the fragment instead would have made the table's files smaller for good.
