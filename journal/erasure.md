# Erasure beyond the rebuild's compaction

[Compaction](compaction.md) erases deleted rows in a rebuild of all indexes. Tests by a model found five
ways around it (P100, P107), and a build that a purge ended (P109). Unless stated, the rejected options
were only compared by reading the code. Nothing was timed.

## Files that a replace keeps

A replace with `if_greater` keeps a whole data file for one row that is newer than the source's. If an
export truncates its timestamps, that row is newer every night.

| Option | Objection |
| --- | --- |
| The replace rewrites its kept files | They change in each catch-up, and writers wait for the last one. Its rows would need a second kind of move. |
| A compaction after each replace | The kept files are normally the last hours' writes, which the next export has. Rewriting and indexing them again would be wasted every night. |
| **A compaction of the files that two replaces have kept** | One more night. |

Fragment ids ascend, so two ids in the manifest identify those files. The compaction is a transaction of
`auto_index`, with its commit rules, and also runs where that is turned off. It builds again each segment
that covers a source. Kept files have segments of their own, so that is at most what the replace has just
indexed of them. Any compaction clears the mark, or each further delete would repeat that work.

It needs a time without an open rebuild or replace. If the workers are gone, the leader runs it alone, and
the table's other merges by `auto_index` wait for it.

## A large update's copy

An update of over 1 MiB commits its copy of a row as deleted if that row was deleted meanwhile. Starting it
over after a purge's commit would miss an update that commits between the purge's plan and its commit.

The first fix let a purge wait for the updates with an earlier base. Three simulations failed, with recoveries
of 1,511 to 1,805 s: an update whose node had died delayed the purge until `--orphan-timeout`.

The head now has the number of the last purge's transaction, and refuses an earlier update that adds a deleted
row. The cost: a large update whose rows are deleted, or partly moved by that purge, gets 503 and is sent again.

## A restore of indexes

Omitting every segment of a compacted fragment would make each restore after a nightly rebuild build whole
indexes on one node, since with striped shards every segment covers a source. The manifest therefore has
`purge_version`, and only a restore across it omits them. It omits the segments of all absent fragments,
because a purge need not compact: the erased row may have been the only one of its file. After an ordinary
rebuild, the restored segments have the deleted values until the next rebuild.

## A staged build of another index

A purge does not wait for it, since it can stay staged for 30 days. Each job of a build records the
`purge_version` of its plan. A job from before a purge that covers an absent fragment adds no segment, and a
catch-up indexes its rows with the same model. The head's `compacted_fragments` would miss the file that was
deleted whole. Queries of the build wait meanwhile; dropping the segments from their view would have scanned
most of the table. The model of a vector index keeps the centroids that were trained with the purged rows.

If the build is published during the purge, the later commit of the two is stale, and its driver plans a further
round: the purge adopts the new index, or the build indexes the moved rows. Making one wait for the other would
not be safe alone, since a delayed commit can arrive at any time.

## What a staged build holds

It holds all versions since its base. Its obsolete segments, its earlier change files and its log have purged
values too.

| Option | Objection |
| --- | --- |
| It releases the versions before the purge, and cleanup sweeps its obsolete jobs | A successor plans from the base manifest, and a query may read an earlier change. The log cannot be truncated, and has key ranges and task outputs. |
| The purge ends it | That was the first symptom of P109. |
| **It ends when only staged builds still hold those versions** | With a retention below `staged_timeout_ms`, it can end early. |

The purge records its version for each open build, and the swap that would expire the earlier versions closes those
that are staged. Their files then stay for one more delay of expiry, like those of any staged build.

## The upgrade from 0.4.0

Retention counts from a checkpoint, which 0.4.0 did not write. Counting from the manifest instead would end it
early after a delayed swap. The leader that converts a head now stores that head's timestamp in its successor.
A table that 0.5.0 has converted has lost that timestamp.

## A build of only some indexes

It cannot compact, because the other indexes cover the sources too. Adopting them would turn the build of one
scalar index into a rebuild of everything. So it still erases nothing, and the CronJob, which named three
indexes, now names none.
