# H126: two full nodes exchanged their only replicas

Found by the run with 2 billion rows, on 88 full nodes with one replica.

**Symptom.** Two nodes each got the other's shard. Within 30 s the loaded part of one fell from 36 to 3 GB, and queries timed out.

**Cause.** It was found by reading, and reproduced in the simulation; the run's logs were not examined. Half a second without its only owner gives a shard to a full node. When the owner returns, it is empty, and the full node gave it either shard. Meanwhile the files of both shards competed by their kind, so the new one displaced the served one.

**Fix.** A full node sheds the shard that it has not loaded. If its shards do not all fit, those that it serves come first.

**Rejected.** Leaving a shard with its absent owner until that is dead saved only the loading into free room. It also broke the placement's tested rule that each queried shard has an available owner.

**What remains.** A further shard whose searches fit still displaces the columns of the served one.

**Tests.** `full_nodes_keep_their_only_replicas_through_the_outage_of_one` and `further_shard_displaces_no_part_of_a_served_one` (tier).
