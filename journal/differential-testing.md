# Differential testing

## Problem

An append of 2,048 rows with a boolean column could not be read back. No fault was involved: the tests
used a few fixed sizes and schemas, and none had 1,025 to 4,096 rows with such a column.

## The test

`python/tests/differential/test_differential.py` gives each seed a random schema and eight random operations: append,
upsert, delete, restore, and builds, some with a concurrent write. Sizes are mostly within 1 of a power
of two. After each operation it runs `verify` and ten queries, and compares the rows, their order and
their values with pyarrow (filters) and NumPy (distances and BM25). `make test` runs 16 seeds. For more:

```sh
STAGEDEX_TEST_SEEDS=1000:1080 STAGEDEX_TEST_MAX_ROW_COUNT=300000 \
STAGEDEX_TEST_CLUSTER_FLAGS="--query-nodes=4 --cache-size=8MiB" \
  target/python-venv/bin/pytest python/tests/differential/test_differential.py
```

On a binary from before the fix of that append, 35 of the seeds 0 to 99 fail with `damaged_file`, and
the first is seed 2.

## Options

- **DuckDB as the oracle of random filters.** It differs on a backslash in `LIKE` and on timestamps
  without an offset, so the generator computes each predicate's values with pyarrow as it writes the
  SQL. DuckDB checked a fixed list of unusual filters once, and `docs/api.md` now states those rules.
- **The Python client for every request.** Its retries would hide a 503, so only a fifth of the writes
  and the waits for builds use it.
- **Exact scores in every version.** Deleted rows may stay in the BM25 statistics. For such versions the
  test checks the set of matches, and compares the top rows with the server's own complete ranking.
  Since the fix of [A9](bugs/a9-deleted-rows-of-an-index.md), it checks exact scores in every version.

## Findings

| Found by | Defect, since fixed |
| --- | --- |
| 3 seeds | With an n-gram tokenizer, a phrase matched across a removed token of over 255 bytes |
| 3 seeds | Values in a map were not converted to the column's width or unit |
| Random schemas from other writers | `to_pandas` failed on a list of strings, because results had view types |
| A list of unusual types | A decimal with a negative scale gave a 503; a sorted map was refused; JSON results had an error message in place of an out-of-range timestamp; JSON Lines refused the durations that results have |
| A list of unusual filters | `IN ()`, and a column named `user`, were refused |

The wrong guess was that more defects would depend on the row count. None of these does, and most came
from the lists of unusual cases, not from the seeds.

Three failures were the oracle's. An upsert stores the earlier rows of a repeated key as deleted rows,
which count in the statistics. JSON Lines does not keep the order of a map's keys. An index estimated a
squared distance of 1.6e-6 as 0, for vectors of norm 2.5; the tolerance of 10% does not allow for that.

## Not covered

- Stemming and `chinese` have no oracle. Their indexed and unindexed rows gave equal results once.
- Hybrid search is checked for its matches, their order and the range of scores, not for the exact
  fusion. Recall is only required to average 0.85 in a scenario.
- With elements of 1e19 and above, or 1e-25 and below, squared distances leave the range of float32,
  and even `exhaustive` does not return the nearest rows. Elements of 1e-18 to 1e17 gave right results.
- Imports, the command line, several vector columns, the direct shuffle and the disk cache.
