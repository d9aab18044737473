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

**Not built: `if_greater` for `replace`.** It must know which keys were written after `since_version`, across compactions, and the filters of later deletes. Neither is recorded. Filters are deliberately absent from outcomes, since they quote rows.
