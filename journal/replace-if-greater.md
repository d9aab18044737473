# A replacement that keeps concurrent writes

**Problem.** A `replace` ended in `conflict` after any later write, so the day's writers had to stop from the export until the commit. `if_greater` was refused with 400, because nothing recorded which keys were written after `since_version`, or the filters of deletes.

## Decisions

Only the chosen options were built, so the others have no figures.

| Question | Option | Verdict |
| --- | --- | --- |
| What was written? | Compare `since_version` with the latest version | It misses a key that was added and deleted in between, and cannot tell an identical rewrite from a compaction. |
| | A log of keys beside each commit | Every write would pay for a nightly job. |
| | **Workers read the retained versions** | Chosen. The difference of two manifests gives the added and the removed rows. Only the filters, and what a group hides, are stored in addition, in the manifest that the commit writes anyway. |
| Where do kept rows go? | Copy them to new fragments | The commit would be unchanged, but later deletes would have to find the copies by key, which is wrong for repeated keys. It also adds a round while writers wait. |
| | **Keep their fragments, and delete the other rows** | Chosen. Writes move rows to new fragments, so the old ones normally vanish whole. A rebuild's catch-up indexes the others with the new models. |
| Which rows of a compaction were written? | Join them with the written rows, by key and value | Built first, and removed: it cannot tell equal rows apart. |
| | **Record its order of sources** | Chosen. See [below](#following-rows-through-compactions). |
| What does a staged query read? | The change, applied to the latest version | Wrong after any write: the query node would have to join keys and apply filters. |
| | Refuse `publish: manual` | The check before publishing is the reason for the feature. |
| | **The version that the import last resolved** | Chosen. The query waits until that includes all writes before its arrival, so it is still a strong read. |

A catch-up is three serial rounds: `history`, `resolve`, and the segments. `resolve` was a join of pairs of rows, and now [decides whole keys](whole-key-resolution.md). The last one runs while writers wait. The commit rule is that of an upsert: stale unless no row has changed since the resolved version.

## What failed

An independent reader, a model, reproduced two wrong results of the first version.

- **Timing decided whether a write survived.** One round let a row of the source replace it, and a later filter deleted only that row. I had judged both outcomes valid, but the key then vanished although no delete had matched the acknowledged row. A round after a delete by filter now compares the replaced rows again.
- **A compaction revived an obsolete row of a repeated key**, because moved rows were matched by key alone. Matching the value too left A61: a filter deletes the written row, and an older one of the same key and value then counts as written.

## Following rows through compactions

No comparison of content can fix A61, since two rows may be equal in every column. A further refusal, for a written row that was deleted, would have needed a join of all written rows with all deleted ones.

I had rejected the exact way because it seemed to need the deletions that each source had when the compaction was planned, whose version may have expired. It does not. A compaction commits only if it has carried over every later deletion, so the n-th live row of the sources in the previous version is the n-th live row of the new fragments. The manifest stores only the order of the sources. A `history` task returns the live offsets of the fragments that may have written rows, and the leader translates ranges of offsets, of which there is at most one for each write and each new fragment.

That removed the `find_writes` stage, a block nested loop, and the conflict for several equal rows. A compaction by 0.4.0 of fragments that were added after `since_version` is a conflict, like its deletes.

The commit's list of sources was in the order of a cache's keys, not in that of the rows. The system simulation now follows rows through every compaction, including those that race with deletes.

## Where it differs from the specification

- **A staged query waits** for the next refresh, which is due after 1/32 of the time for which the import has been staged. Under continuous writes, it can therefore time out after about a quarter of an hour. An explicit `bounded` does not wait, and `build compare` uses it. A refresh on demand was rejected: each scans the keys of the whole source and adds to the build's log, without a bound.
- **A group stores only the last row of a key.** It records the columns that a write did not raise over an earlier write of the same group. Its first write of a key is not compared with the stored row, since that would read every column. The row that the group commits is, so the last write of a key has always raised the column.
- **A version that removes over 2 million rows** is a conflict, because one task holds their keys.

## Limits

The first comparison is a block nested loop of the source and the table, with the limit of an upserting import: 2 million pairs of a group and a data file. By arithmetic, that is about 300 million rows with random keys, at 25,000 rows a file. Ordered keys prune the pairs. A shuffle by key would lift it, and was not built.

## Measured

A development build on 4 cores of a shared machine, with 30 ms for each store request of the leader and the one worker. 400,000 rows with random keys and three indexes were replaced while 32 clients wrote about 100 skewed keys a second. Each row is one run. In both, all rows equalled a model, and BM25 scores equalled those after a purge.

| Writes before the submission, and during the import | Versions | Shards | Import | Task time of `history` | Slowest write before, and during |
| --- | --- | --- | --- | --- | --- |
| 2,568 and 2,253 | 193 | 1 | 33 s | 96 s | 1.2 and 3.4 s |
| 805 and 1,698 | 97 | 2 | 18 s | 37 s | 1.3 and 3.0 s |

A version costs about 0.5 s of a task, nearly all in sequential round trips. By arithmetic, four hours at three versions a second are 6 task-hours, which 256 tasks share. Reading a task's versions concurrently was not tried.
