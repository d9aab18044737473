# The fewest shards, and rebuilds on a full tier

## Problem

The shard count grew with the tier, and each shard costs every query about 0.5 ms: at 50 million rows,
3 shards took 4.8 ms and 8 took 7 ms. At 250 million rows, a rebuild went from 12 to 24 shards on a
nearly full tier, and 22% of the next minute's queries were refused. Reading the code gave four causes.

| Cause | Change |
| --- | --- |
| A shard that did not fit twice raised the count, although each node's share stayed the same. | The count follows the fullest node's share. If the rebuild fits only on disk, each node keeps one shard. |
| A new count striped all fragments again, and got arbitrary owners. | Shard `i` takes its fragments and its owners from shard `i % n`. In the unit test, doubling moves under 1% of the fragments, and 60 to 64 shards under 8%. |
| The placement counted a rebuild's files as memory, and dropped replicas although nodes would have kept those files on disk. | `staged_bytes` may be on disk. |
| A new layout got only the room that the served one left. | It is placed as if committed. Once complete, its replicas displace served ones, down to one a shard. |

The new test of three shards on three nodes found a fifth: the greedy placement left one shard with one
replica, because only its own owner had room. One move now frees another node.

[More shards for loading](loading-shards.md) were tried again later, and removed.

## Rejected without building

| Option | Reason |
| --- | --- |
| Keep the rule that the count divides the nodes | 131 nodes would give a table of 64 shards 131. |
| A layout for each build, also at an equal count | One mechanism instead of two, but it counts shared files twice, and queries of older versions would lose their owners. |
| Let a commit without room wait | Nothing frees room, so it would only wait for `--max-publish-wait`. |

## The moment of the commit

The leader's push made a node unload the old index, while queries still used it until their node had
read the head. A node short of room now keeps it until 1 s after its own read.

[An earlier attempt](bugs/h3-rebuild-without-room.md) at this lost files of the rebuild, and so did this
one, in 3 of 4 runs. The push can overtake the end of the announcement, and the node then previewed the
build on the version that already had it. A node now skips that preview.

## What no design can give

Two loaded replicas before and after an atomic commit need room for four. With room for three, the
served version has one while the last new replica loads. With room for under two, as for 1.25 times
the indexes in all, part of the new version is unloaded at the commit, unless a disk holds it. The dry run says so.

## A rebuild that seemed 14% larger

`test_full_tier_survives_the_loss_of_a_node_after_a_rebuild` has four nodes of 36 MiB, which just hold
one old and two new replicas. It failed, and passed with 40 MiB. The first guess was that four shards
need more than two. But the index files had the same size, and a rebuild into two shards did not grow.

The rebuild compacts each shard's fragments. With four shards, a merged fragment has every fourth run
of keys. Only nearly consecutive keys counted as sorted, so its key order was estimated at 12 bytes a
row, or 1.1 MiB a shard, although the loaded one takes almost nothing. A fragment now records whether its keys
ascend, and the test passes with 36 MiB. Tables with time-ordered string keys gain the same.
