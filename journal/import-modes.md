# Import modes

## The problem

Imports only appended. A nightly refresh was a delete of all rows and an import, between which readers saw an empty table, and after which the old centroids served the new rows.

## `replace`

| Option | Verdict |
| --- | --- |
| Import into a second table, and swap the names | A swap of two heads is not atomic, and versions, pins and idempotency keys belong to a name. |
| A compaction whose sources are all fragments | It carries deletions over by position and checks that the row count is unchanged. A replacement needs neither. |
| **An import's rounds, then a build's planner over the new fragments** | Chosen. Both already number new fragments from 0, so the commit is one new rebase of 15 lines. |

It counts as a restore for open transactions, because they already know that nothing they read is still valid after one.

**Which writes conflict.** `row_version` also moves with each compaction, and `auto_index` compacts after every eight small appends. A replacement submitted just after the last write would then often be refused. The manifest therefore has `write_version`. The leader aborts the import as soon as that passes `since_version`, and the commit checks it again.

**Indexes that change meanwhile.** A conflict would waste the whole import, so it builds what the latest version defines. The commit answers `StaleSegments` if an index is missing, as for an append.

**Missing columns.** Only a column that was added later may be absent from an input. Its size in the manifest does not tell whether it has values, because a compaction stores nulls, and the size in the new fragments does not tell an absent column from one of nulls. So the import tasks report the columns that they saw, and workers scan the stored values of the others.

[With `if_greater`](replace-if-greater.md), it resolves later writes instead.

## `upsert`

| Option | Verdict |
| --- | --- |
| The leader runs the writer's upsert over the imported fragments | It holds every key of the source in one process, and the leader carries no rows. |
| Shuffle both sides by the hash of the key | Linear, but it rewrites the keys of the whole table for a source of any size. |
| **A block nested loop on the workers** | Chosen. A task holds 256 MiB of source keys and scans 16 million rows for them. Ranges of keys prune the pairs. |

By arithmetic, 30 million rows into 2 billion with random keys are 15 groups and 1,800 tasks. The cost is quadratic, so a plan of over 2 million pairs of a group and a fragment is refused in favour of `replace`.

Fragments that arrive meanwhile are the build's catch-up rounds, and the last runs under its reservation. The commit is an ordinary `RowUpdate`, whose `evaluated_version` is set only when nothing is unmatched.

The first round decides each pair of rows alone, which is wrong for a repeated key and for a row that is deleted later. Under `if_greater`, later rounds therefore [compare whole keys](whole-key-resolution.md).

An independent test by a model found that a column which only some objects have was erased in the rows of the others. Such a source is now refused if it replaces any value of that column. Checking only the rows of those objects was not built: a data file mixes objects.

It cannot be staged, because a query would have to match the fragments written since the last round.
