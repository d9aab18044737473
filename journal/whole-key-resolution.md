# Imports decide on whole keys

**Problem.** Under `if_greater`, both kinds of import joined the source with the table and decided each pair of rows alone. With a repeated key, each side then dropped a row of the other ([L100](bugs/l100-repeated-keys-in-imports.md)), and a decision outlived the row that it rested on ([L111](bugs/l111-upserting-import-serial-order.md)). A task of that join sees neither all source rows of a key, which may be in several groups, nor all stored ones, which may be in other tasks and rounds.

## Options

Only the last was built. The others failed on paper, each by the case given.

| Option | Verdict |
| --- | --- |
| A better rule for pairs: drop a source row only if every stored row is greater | The table has revision 5 of a key, and the source 5 and a new row with 3. That row is lost. |
| Tasks report the pairs, and the leader groups them | A source that is older than the whole table puts a pair for each row into the log. |
| Partition the join by the hash of the key | It loses the pruning by key ranges, so ordered keys become quadratic. |
| Keep the join, and repair repeated keys in a further round | Every upsert looks like a repeat, because its old and its new row match the same source row in two rounds. |
| **Find the keys that need a decision, and give one task all their rows** | Chosen |

## `replace`

The join runs once, and only finds the stored rows that are greater than all source rows of their key. A `resolve` task takes the keys of those rows, of the written rows and of the deletes. It searches the source and the table for them, as a request does, through key ranges and key lookups. One function, `KeyState::decide_rows`, then chooses a side. Two tasks that get the same key reach the same result, and a later round overrides an earlier one, so tasks need no partition of the keys.

Two cases have no right answer, because the source may or may not reflect a write after `since_version`:

- **Appends with the source's greatest value.** The source may have some of them. The table's rows stay.
- **A filter deletes a row that the source has changed.** In 0.5.0 the key was deleted. That remains so unless the table still has a row of the key from `since_version`, which shows that the delete meant a row. "No source row matches the filter" was rejected as the test: after an upsert has replaced two rows and a filter has deleted the new one, it revives one of the two.

An `update` with `if_greater` can change only some rows of a key. If a filter then deletes the changed row, it need not match the source's old copy, and no written row is left to show the update. The first version therefore revived that copy. The history now records the keys of updates, and such a key counts as written for as long as it has a row from `since_version`. Two cheaper tests were rejected on paper. "Any delete by filter keeps the table's rows" also discards the source's changes after an ordinary delete. "The deleted row's fragment is newer than `since_version`" is also true after a compaction.

## `upsert`

The source has one row of each key, in one group, so the task that holds the group can decide. After the first round, it searches the table for each key that has gained a row, has lost one while the group has skipped rows, or was found both greater and not greater. It stays a join, because the source has no key lookups.

## Costs

| Case | Before | Now |
| --- | --- | --- |
| The first catch-up of a `replace` | 3 rounds | 4 rounds |
| A later one, after upserts and deletes by key | Every group reads its keys | A search for the changed keys. Without any index, a source of unordered keys has no lookups, and one task reads all its keys. |
| An `update`, or a group of different writes | No record of its keys | Its keys are recorded and read like those of a delete |
| A later one, after a delete by filter | 3 rounds | 4 rounds |
| An `upsert` with `if_greater` that has skipped a row | A round after new rows | Also after deletes |
