# Few segments for appended rows

Each further segment of a shard costs every query. In the [fleet's run](fleet-eighth.md), 1.5% more rows saturated the query nodes.

## What happened

The records have no segment counts, so these are inferred from the versions, the leader's log and the rules. Times are from the rebuild's submission. All three indexes had the same segments, and the writers committed every row indexed, so no query scanned rows.

| Seconds | Event | Extra segments a shard | Median node, cores |
| --- | --- | --: | --: |
| 0 to 8 | No append yet | 0 | 3.6 |
| 8 to 47 | 9 small appends. Each has three parts, and each part is a segment in another shard. | Up to about 3 | 4.3 |
| 47 to 92 | Merges start, but only for four segments of one tier. Parts of 25,000 and of 11,875 rows are in different tiers, and their merges in a third. | 4 to 6 | 4.5 to 5.1 |
| About 93 to 107 | The large append commits 75 parts, each a segment | 8 more | 6.1, saturated |
| After 130 | Merged | 3 to 5 | 4.5, with the rebuild's loading |

Our first guess, that merges queue behind the rebuild's tasks, was wrong: they have the highest priority. Seven merges ran, one at a time, and took 3.5 to 20 s. Beside the same rebuild without a query tier, three took 1.4 to 2.4 s. So most of their time is probably the wait for busy query nodes, which also held each small append for 2 to 8 s. No merge conflicted with the rebuild.

The logs of slow queries name one shard at a time, the fourth or the seventh, as they did before any append. No shard got an unusual share of the rows.

## Options

| Option | Result |
| --- | --- |
| Faster merges after the commit | Even 3 s with 8 more segments would exceed the p99. Not built. |
| The committing node merges | It would index 15 million rows alone at full scale: by arithmetic over 200 s. Not built. |
| Every fourth part of a shard also indexes the three before it | It doubles the writers' work, and leaves 2 or 3 segments. Not built. |
| An append goes whole to one shard | Fewer segments in all, but a query waits for its slowest shard, whose owners would load everything. Not built. |
| **The workers merge before the commit** | One segment a shard. The commit waits for work that `auto_index` would do next anyway. |
| **Merge at four segments of any sizes** | At most 3 remain during such a rebuild. |
| **Appends in parts start at different shards** | See below. |

**Before the commit.** The writer sends its fragments to the leader, which plans them as it does an import's, and checks the row checksums and the stored files. The job has no log: if the leader or all workers are lost, the writer commits the segments that it has. An append that a rebuild has overtaken takes the same path, where one node had to index all of it again. Upserts do not. The parts' own segments are still built and then discarded, since an upload cannot know whether a worker will exist at the commit.

**The policy.** Tiers of a factor of 4 left up to three segments in each. Now a shard with four merges each segment whose smaller ones together have as many rows, which is the rule that already protected large fragments. In the unit tests, one shard's appends during a rebuild leave at most 3 segments and are indexed again 1.6 times. 10,000 appends of 1,000 rows leave at most 11, and are indexed again 8.9 times; the test allowed the earlier policy 19 and 10.

**The shards.** Each append chose the smallest shards of its base version. With 72 shards, twelve concurrent appends of 20 parts would all choose the same 20, and give each 12 segments. The transaction's number now rotates the order among shards of similar size, and in the unit test none gets more than 5. This was found by reading, since 9 shards hide it.

## On one machine

The fleet's scripts ran 6 million rows of 64 dimensions in 3 shards, with 25 parts in one commit and 30 appends of 21,000 rows, all on 4 cores of a shared machine. **They show the count, and no gain in latency.**

| Code | Load average | Segments that the large append added to a shard | Extra segments a shard: mean; most | CPU a query, ms |
| --- | --: | --: | --- | --: |
| Before | 120 | Not seen; 8.3 by its parts | 2.4; 5.3 | 11.1 |
| After | About 60 | 1 | 2.7; 5.0 | 12.2 |
| After | 115 to 305 | 1 | 4.3; 8.0 | 13.0 |

In the first run the large append had not committed when the versions were read, and in the second it came last, so their CPU times do not compare the designs. With appends of one size, the policies differ little. The third run also had stray processes of an earlier one. Its merges took 15 s, and 608 of 7,668 queries got 429. `verify` was clean in all three. Further runs were lost to a script that was newer than the programs.

So the bound holds only while merges keep up: the appends during one merge add to it, until [writers are delayed](../docs/query-tier.md#overload) at 11 segments. A rebuild's commit also has a segment for each round that caught up with appends, which was 3 to 3.7 a shard here, until the next merge.

## What the leader does for 80,000 fragments

Two thirds of the leader's CPU time in a rebuild went to collecting each segment's fragment ids, for every announcement. A job now collects them once. These are single runs of `stagedex-bench metadata --query-nodes 8 --workers 4 --operations rebuild`, on 4 cores at load averages of 60 to 200:

| Milliseconds | Before, 800 | Before, 80,000 | After, 800 | After, 80,000 |
| --- | --: | --: | --: | --: |
| Last task to the commit | 512 | 2,168 | 813 | 1,794 |
| The leader's CPU time in the rebuild | 658 | 7,414 | 857 | 4,835 |
| The query nodes' | 5,835 | 37,791 | 9,220 | 29,435 |

**The target of twice the time is not met.** The ratio was 4.2 and is 2.2, but the later run at 800 was disturbed; against the earlier one it is 3.5. Most of the CPU time is the query nodes', and about half of theirs is in the loader, which places all of a node's resources again for each announcement. A node here has 20,000 fragments; one of the full table has 1,100. An incremental plan was not built.

The fleet's leader sent 36 MB/s of announcements, which is their limit of 1 MB/s for each node. With 144 nodes that would be half of its link. They are now compressed: one of 64 shards went from 62,386 to 14,031 bytes. The limit still counts the uncompressed bytes, so nodes get them as often as before. Sending each node only its own shards would remove the growth, and was not built.
