# The types of partitions

**Problem.** Partitions were strings, so `month >= '9'` omitted month 10.

**Reference.** DuckDB 2.0.1 was given 29 sets of values. It infers `BIGINT` and `DATE` from all paths, and leaves `01`, `+5`, `1.0` and timestamps as text. It also converts `-0`, `0x10`, `2024-1-3` and `NULL` among integers, which loses their text; those stay strings here. A test compares both systems.

| Option | Result |
| --- | --- |
| Infer from the first file | Refuses `code=1` beside `code=a`. It remains the default of a bare HTTP request. |
| Widen integers to text later | Fragments, indexes and filters would all change their meaning. |
| Infer from all paths | Chosen. The import's planner has the listing, and the command line sends `partition_types`. |

**Later appends.** `zip=02134` after `zip=94107` would lose its zero, but a declared `Int64` must keep taking `month=02`. So a column records that its type was inferred from partitions. Refusing every leading zero there has a flaw: a table created in December would refuse `month=01`. Two digits are therefore accepted for the names of calendar fields.
