# An independent check of CSV, snapshots and a storefront's queries

A model that had not written the code compared them with `deltalake`, `pyiceberg`, DuckDB and plain Python, on one query node.

| Finding | Decision |
| --- | --- |
| L84: of three commits of one key, an `upsert` import kept an older row in 10 of 16 trials, because the files' names are random | Refuse a repeated key without `if_greater`. Ordering the files by commit was rejected: a compaction gives old rows a new file. |
| L85: the CSV keys `12e3` and `12000` became one integer, and `12345678901234567.89` lost digits | Such fields infer text, and an integer column refuses the former. A limit of 17 digits was rejected: `9007199254740993.0` has 16, and `%.18e` writes 19 that a float preserves. |
| P54: a directory whose column is empty, then `007`, then `110` is refused | The command line reads the files until each new column has had a value, and names the text columns to every part. Letting the first stored part decide was rejected: parts are uploaded concurrently, so the type would depend on a race. The cost is one local parse of the first file, or of all if a column is always empty. |
| Under `english`, the prefix of `car in` is `car` | That is the last token, as specified. The manual now says so. |

No difference appeared in 140,000 random CSV rows, in every version of Delta tables with deletes, merges, restores and checkpoints, in 24 Iceberg tables with equality and position deletes, or in 1,500 combinations of query fields. Tables that Spark wrote were not checked.
