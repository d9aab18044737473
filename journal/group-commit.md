# Group commit

**Problem.** An upsert made 11 sequential round trips and was stale after any other row change, so a table took about 3 a second on a store with cloud latency.

## Decisions

Only the chosen options were built.

- **The leader owns the small writes** (up to 2 MiB and 4,096 rows). A write needs it anyway, nodes already find it, and it has the latest manifest. A query node would need an election, and would spend the CPU of queries. The cost is that one process decodes and indexes the small writes of all tables.
- **A group reports no error of a single write.** It declines one that is large, changes the schema or would fail. The receiving node commits that one alone, under the same idempotency key, so each error has one source.
- **Keys are bound by the commit.** A write without a key gets a random one, because it is sent again after a change of leader.
- **A table's writes join groups only while they contend.** At first every small write went to the leader. Two fault tests then hung, because a leader that cannot upload stopped all small writes, even of a table with two writers. Now the leader refuses to open a fourth row transaction, and a node that is refused or stale forwards until the table is idle. A node cannot decide alone: 100 nodes with 3 writes each would serialize 300 commits. The price is that a single sequential writer keeps its 11 round trips. Three is the lowest limit under which the existing race tests still overlap their transactions; it was not tuned.
- **Deletes by filter come first** in a group, so no filter is evaluated on the group's own rows.
- **The committing swap opens the next transaction** if writes are waiting.
- **While no worker responds, the leader runs `auto_index`** with 2 threads and 1 GiB.

## Delayed copies

A node sends a write again after any error. The second copy could be declined and refused with 400, and the first could arrive later, when it had become valid.

| Fence | Why not |
| --- | --- |
| Answer 503 after any unknown copy | The client's retry gets the 400, and the copy still commits |
| Bind the key at a refusal | The API promises that a refused write leaves its key free |
| A counter in the head that each refusal raises | One more swap, and every invalid write would restart the running group |
| **A copy carries the last transaction number that its node knew; a later transaction with its key fences it** | Chosen. The refusing transaction is in the head already. |

The expiry of outcomes, a repair, a creation and a new leader lose that evidence, so each fences all earlier copies. A refusal that opens no transaction becomes a 503 if a copy is unaccounted for.

## Memory of idempotency keys

Keys are promised for an hour. At 1,500 writes a second, by arithmetic:

| | Bytes a key | Kept for | Memory |
| --- | --- | --- | --- |
| Whole hashes, and a tree of 16-byte entries | About 60 | 2 hours | 650 MB |
| 80 bits of the key, 40 of the body, and 8-byte entries | 34 | 2 hours | 370 MB |
| **And expiry on the leader's monotonic clock, which needs no slack** | 34 | 70 minutes | 215 MB |
| Records only in the store, read on a hit | 14 | 70 minutes | 90 MB. Not built: the commit rule would have to wait for reads. |

64 bits of the key would match falsely once in 60 years at that rate. A limit on the number of keys makes it a bound.

## Measurements

`stagedex-bench writes --dimension 768 --duration 10s`: 200,000 rows, three indexes, Zipf keys and 30 ms for each store request. All processes and the clients had 4 cores of a shared machine, beside a compilation. Each figure is from one run, and the earlier release was not run.

| Load | Rate | p50 | p99 | A group's evaluation, upload, loading and commit |
| --- | --- | --- | --- | --- |
| 1,000 clients, one-row upserts, updates and deletes | 994 writes/s | 928 ms | 1,403 ms | About 170, 87, 50 and 111 ms |
| 100 clients, upserts of 100 rows | 9,597 rows/s | 1,004 ms | 1,288 ms | About 20, 175, 410 and 98 ms |

A group needs 6 round trips, or 180 ms: one for stored values, two for its files, two for the manifest and one for the swap. A client waits for two groups, so 1,000 clients can reach 2,800 writes a second. Evaluation is furthest from that limit; it could read stored rows while a write is queued. For large groups the query nodes' loading dominates.

## What failed

- The committer gave a stale group no reservation, so writes that committed alone starved it for 32 s.
- A queued write kept its decoder's slot, which its own group needed.
- The manifest omitted a group's outcome, so a repair of the head lost its keys.
- The benchmark encoded slices of string views with the strings of all 20,000 sample rows. Its upserts were then too large for a group.
