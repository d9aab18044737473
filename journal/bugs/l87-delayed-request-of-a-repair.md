# L87: a delayed request of a repair brought back an older head

Found by [two simulation seeds](../release-check-0-5.md#l87).

**Symptom.** A head was lost, repaired, written to and lost again. A delayed attempt of the repair's request then wrote the repaired head, and queries missed the later commits.

**Cause.** A swap is safe only if its condition never holds again. Three conditions could: `If-None-Match` of a repair, `If-None-Match` of a table's first head, which needs only one loss, and the ETag of damaged content that recurs, such as an empty object.

| Option | Verdict |
| --- | --- |
| Readers remember the highest sequence number | Added, but no fix alone: a new node remembers nothing. |
| The repair writes the head to a new key | Every reader would have to find that key, through an object with the same problem. |
| Compare each head with the checkpoints | A listing in every cold query, and it misses the commits since the last cleanup pass. |
| Send the request only once | The first attempt may be the delayed one, and a second repair then overtakes it. |
| **Write a placeholder under that condition, and the head on the placeholder's ETag** | Chosen |

**Fix.** A placeholder has no state, so its late copy replaces only a lost head. Two rules complete that:

- Each attempt has other bytes. Otherwise the late placeholder has the old ETag, and the late head lands on it.
- The plan, the check of the lease and the check that a name is unused follow the read of the placeholder. Otherwise a paused leader writes an old plan over a new placeholder.

A repair's placeholder reads as damage, so that an interrupted repair does not turn a 503 into a 404.

**What no protocol can do.** A reader that reads only the head returns whatever state that key has. If the store, after a loss, can be made to pass again through the states that led to an older head, that reader cannot tell the two cases apart. That is so in two cases:

- The store applies `If-Match` to a missing key, as MinIO of 2025-01-20 did when tried. Its pull request 21550, of August 2025, fixed that. Then any delayed swap lands after a loss, and no other condition can replace an object.
- A proxy delivers one request twice, for both the placeholder and the head, and ETags depend only on content.

Telling them apart takes a second object that every commit writes and every read reads, which is one more round trip in both. Instead, each node refuses a head that is older than one that it has read, the leader refuses writes, and cleanup [deletes nothing](l37-older-head-put-back.md). Only a node that has not read a later head answers from the older one.

**Tests.** table: `delayed_heads.rs`, and `delayed_writes_of_a_head_that_is_lost_repeatedly_lose_no_row`, which found [L88](l88-repair-drops-the-last-commit-of-a-swap.md); `test_delayed_requests_of_a_repair_do_not_hide_later_commits`, which sends the real requests again. It replaces a test that wrote the head without a condition; that one is now `test_node_refuses_an_older_head_than_it_has_seen`.

**Cost.** The first creation of a name takes one more write, one more read and two more listings. A repair lists the table twice.
