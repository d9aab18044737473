# Staged builds

## The problem

A rebuild went live before anyone could check it. The only way back was a restore of indexes, after users had seen the bad ones.

A staged build must answer queries "as if committed now", while writes continue, leaders change and cleanup runs.

## Where the staged content lives

| Option | Verdict |
| --- | --- |
| Queries use the tier's announcement, which nodes already turn into a preview | An announcement is a hint. It expires 60 s after its leader, a new node lacks it, and its preview ignores later deletions. |
| The leader writes a second manifest after each commit | It doubles the swaps of a busy table, and a staged query needs the leader. |
| A branch in the head, with its own versions | Every rule of expiry, repair and cleanup would need a second case. |
| **The head names one file with the commit's `Change`** | Chosen. A query applies it to the latest manifest with the commit's own `Rebase`. Writes cost nothing more. |

The announcement still does the loading. It has a flag, with which it takes only free room and starts no switch of shards.

## Compaction

Staged builds could simply not compact, but then a team that checks every night would never erase a deleted row. So the file also has the compaction's rewrites. A node translates the rows deleted since the file was written into inline offsets, with the function that the leader uses for the commit, and compares the row count with the version's. The result depends only on the version and the file, so each node computes its own.

A running compaction makes builds of other indexes wait. A staged one may not, so it adopts their indexes as a purge does, and builds them again on its new fragments.

## Keeping up

Each catch-up round adds a segment to each shard, and a running build has at most 15. A staged build has no such limit, so a round also replaces the latest rounds of its merge tier or below. That leaves one segment for each tier. Rounds of few rows wait for 1/32 of the time staged so far, which by arithmetic gives about 240 in 6 hours. Replaced files stay until the build ends, because a query may use them.

## Pins

The first idea was to keep a closed build's files while the versions of its time are retained. That is 7 days by default, and forever on an idle table, against the promise of one hour. Instead the closing swap lists the build in `held_builds`, and the observation that expires versions also releases it. A query that runs longer than its lease renews the entry.

## Reads are strong

With a `bounded` read, a query just after an abort would be answered, and one just after `staged` refused. A staged query therefore costs one read of the head, which concurrent queries share. `build compare` makes both sides strong, so that their latencies compare.

The leader aborts a conflicting build one swap after the conflict. In between, a staged query after a restore would miss the revived rows, so the query checks the conflict rules itself.

## Limits

- `auto_index` merges segments but compacts no fragment while a build is open, staged or not.
- Each query node recomputes the preview of a staged build for each commit.
