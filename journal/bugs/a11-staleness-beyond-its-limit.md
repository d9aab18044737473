# A11, K9: answers were staler than their limit

Found by independent tests by a model.

**How it showed.** With a store that answered after 3.5 s, a node never saw another version, and `strong` queries failed. A node that missed the leader's pushes was 1.17 s stale at a latency of 470 ms and 5.8 s stale at 2 s, where the limits are 1 s and 5 s.

**Causes.** A poll of the head made one attempt, which timed out after 3 s. And without a push, a poll reads the head, the manifest and its chunks in sequence, which the limit counted as one latency of the store.

**Fix.** Every fourth poll waits for up to 60 s; the others still show an outage after 3 s. The limit now follows the latency of the head's read, or half of the rest of the poll if that is more, so a manifest that cannot be read still blocks no query.

Using only the latest read of the head failed: on a store whose latency varies from 1 ms to 1 s, queries waited whenever a fast head preceded a slow manifest. A flag for a recently slow store failed in one seed of seven. The largest latency of the last 10 s passed 600 seeds.

**Tests.** In the table's simulation: `strong_read_succeeds_on_a_very_slow_store`, `bounded_reads_do_not_wait_for_a_slow_store` with 3.5 and 7 s, and `staleness_keeps_its_limit_if_a_manifest_was_not_pushed`. All failed without the fix. The last replaces `bounded_reads_do_not_wait_for_a_manifest_that_was_not_pushed`, which accepted three latencies of staleness.

On real processes with a delay of 470 ms, three of four runs measured 0.6 s. One, on an overloaded machine, measured 1.17 s; probably a read took over 500 ms there, which raises the limit.

**Cost.** On a node without pushes whose store takes over about 250 ms, a `bounded` query after a commit may wait for a running poll. During an outage in which requests hang, a table in use holds up to 32 reads instead of 12.

## Found by a further independent test by a model

At a latency of 3.5 s, the first query after a pause or an idle minute was 30 s stale: a poll that timed out after 3 s marked the store as unreachable, which lifts the limit. A query of an old version failed, because a pin read the head with the same timeout.

Polls and pins now wait 10 s. The tests are `first_read_after_a_pause_keeps_the_staleness_limit_on_a_slow_store` and `test_old_version_is_pinned_if_a_read_of_the_head_takes_over_three_seconds`. If the store is silent, the first query after a pause or an idle minute now waits up to 10 s instead of 3 s, and so does the repeat of a pin whose read was lost.

## Reads of over 10 s

Any timeout after which the store counts as unreachable lifts the limit for a store that is just slower than that. The limit holds only if that timeout is also the longest that any poll waits, so that such a store answers no read at all. Every poll now waits 60 s. Pins and manifests wait twice the last latency of the head, if that is more than their usual timeout. At 55 s, the simulation then found the latency overestimated by the polls that are cancelled to bound their number; those no longer count.

A silent store still blocks no query of a table in use, since the limit grows with the time for which polls are unanswered. That now includes the polls of an idle table; without them, its first query would wait up to a minute.

**Tests.** `test_resumed_node_keeps_the_staleness_limit_if_reads_take_over_ten_seconds` failed without the fix. `slow_store.rs` in the table's simulation covers latencies of up to 55 s, pins, and the wait of an idle table.

**Cost.** If the store is silent, the first query after an idle minute waits up to 15 s instead of 10 s. The first after a pause of the node waits for half of its version's age, and at most 60 s.

## Two promises conflict on a node without pushes

Such a node learns of a commit by up to three reads, each of which needs the previous one: the head, the manifest, and a new chunk. At a latency of L, its version is then up to 3L + 250 ms old. The limit is 1 s, or 1 s + 2L above 500 ms, so that exceeds it for L from 250 to 500 ms and above 750 ms. A query in that interval must either wait, against guarantee 5, or be too stale. It waits. Keeping both needs a format in which the head holds the latest change. `test_node_without_pushes_does_not_wait_for_a_slow_store` is expected to fail. So are `test_first_query_after_a_pause_does_not_wait_for_a_slow_store` and `test_first_query_of_an_idle_table_does_not_wait_for_a_slow_store`, and `first_read_after_ten_idle_minutes_does_not_wait_for_a_slow_store` in the table's simulation.

## Why the three waits stay

A node that has not heard from the store since time T cannot tell a table without commits from one with a commit just after T.
Once T is older than the limit, it must wait for a read, or risk an answer that is too stale.

| Case | What would avoid the wait |
| --- | --- |
| After a pause | Nothing: a stopped process cannot poll. |
| The first query of an idle table | Polling every table for ever, and loading its manifest. [One listing](../head-watcher.md#many-tables) could do that, but an idle node would pay for 350,000 listings a day. |
| A node without pushes | A head that holds the latest change. Every poll of a changed head, and every swap, would then carry it. |

### A paused node cannot both stay fresh and never wait

Take two runs that are equal until the node stops at time T, with the version v. In the first, nothing commits. In the second, v + 1 is acknowledged just after T. In both, the node resumes at T + P, where P exceeds the limit, and a query is the first message that it handles. A push may be queued behind that query, or lost, and the writer cannot wait for a stopped node without end.

The node's memory, its clock and its input are then the same in both runs, so it acts the same. If it answers without a further message, it returns v, which in the second run is P old. So it must wait for one message from the store, or from a process that has read the store since. Only writers that wait for every node's acknowledgement, or until its lease has ended, could change that, and a lease that has ended again makes the node wait.

### The other two cases were not changed

An idle table is the same argument with a chosen pause: its node must learn every second that nothing has changed. That contradicts the rule that an idle table causes no work, and costs 350,000 listings a day for each node.

A node without pushes could ask the leader or a peer for the manifest instead of the store. That would remove its wait unless it reaches neither, and was not built.
