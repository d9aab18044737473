# Group commit

**Problem.** An upsert made 11 sequential round trips and was stale after any other row change, so a table took about 3 a second on a store with cloud latency.

## Decisions

Only the chosen options were built, unless a table below has figures for another.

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

## Lingering

With 1,000 clients that each wait for their response, groups alternated between 699 and 301 writes, and every write waited for two groups. Now a group waits, for at most half of the previous one's duration, while writes arrive faster than that one committed them. Groups then hold all 1,000.

Alternating runs of development builds, on 100,000 rows. The machine was shared, with a load average of 55 to 93 on 32 cores.

| | Without | With |
| --- | --- | --- |
| One-row writes a second | 1,377; 1,357; 1,284 | 1,476; 1,235; 1,572 |
| Their p50, ms | 630; 664; 672 | 551; 674; 536 |
| Their p99, ms | 1,570; 1,505; 1,744 | 1,625; 1,811; 1,608 |
| Versions in 12 s | 38; 37; 37 | 28; 25; 27 |
| Rows a second in upserts of 100 | 9,353; 8,428 | 11,391; 8,541 |

I expected nearly twice the rate, and got 7% on average, which is within the noise. Receiving 1,000 requests takes about 200 ms on 4 cores, and that no longer overlaps the previous group. It is kept for the 29% fewer versions.

## Where the time goes

`docs/writes.md` has the figures and their commands. The earlier release was not run with this benchmark.

| A group of | Evaluation | Upload | Loading by query nodes | Commit | Limit from round trips |
| --- | --- | --- | --- | --- | --- |
| 1,000 one-row writes | 145 to 205 ms | 80 to 100 ms | 55 to 105 ms | 100 to 135 ms | 180 ms, or 5,500 writes/s |
| 96 upserts of 100 rows | 20 to 30 ms | 245 to 465 ms | 420 to 1,420 ms | 100 ms | 150 ms |

The round trips are one for stored values, two for the group's files, two for the manifest and one for the swap.

- **The p99 was 1.9 s, against a goal of 1 s,** until [later changes](#the-slowest-writes). A merge that commits first makes a group stale, which adds about 450 ms, and the first groups have cold caches. Not built: reserving the table before the evaluation, and reading stored rows while a write is queued.
- **Large upserts wait for the query nodes.** In `perf`, at least 40% of their CPU time is text code on the loading threads, which includes counting the terms of deleted rows for exact BM25 statistics. Not built: uploading the next group during that wait.
- **Under GCS's limit** a swap backs off exponentially after each 429, instead of waiting for the second to end.

## What failed

- The committer gave a stale group no reservation, so writes that committed alone starved it for 32 s.
- A queued write kept its decoder's slot, which its own group needed.
- The manifest omitted a group's outcome, so a repair of the head lost its keys.
- The benchmark encoded slices of string views with the strings of all 20,000 sample rows. Its upserts were then too large for a group.

## An idle machine

The busy 4 cores had given 1,353 one-row writes a second and 5,818 rows a second in upserts of 100. On 32 idle cores, the same code gives 1,809 to 1,896 and 11,968 to 13,055, so both rates were limited by the machine.

- **The p99 of one-row writes is still 1.5 s.** In a run of 15 s, the first 1,000 writes are 4% of all. On the busy machine, the leader's log shows why they are slow: the first two groups are each made stale by a write that commits alone, and evaluate with cold caches, which took 434 instead of 150 ms. A longer run on the idle machine, which would show the steady p99, was not made.
- **Tried, and not kept: counting the terms of deleted rows on several threads.** That scan is about half of the cluster's CPU time under upserts of 100 rows. Slices of a part's dictionary on up to 8 threads gave 6,110 and 6,044 rows a second, against 5,808 and 6,540, on 4 cores that had no idle time. The prototype also miscounted five terms in `term_counts_from_text_equal_those_from_lists`, probably because its slices ended with their last group, whereas lists are decoded with reads past their end.

## The slowest writes

The p99 of 1.5 to 1.9 s was the first write of each client, which is 3 to 4% of a run of 15 s. A group that a merge made stale took about 0.9 s. The leader's log gives the path of those first writes, in one run before and one after the changes.

| Step | Before, ms | After, ms | Cause and change |
| --- | --: | --: | --- |
| Connections, the refusals of `OpenUncontended`, and the opening of a group | 270 | 340 | By subtraction from the latency. The refusals counted towards the 256 commands of a swap, so the group queued behind several reads of the head. They no longer count; that gain was not measured alone. |
| A first group of one write, and three writes that commit alone | 770 | 0 | Each of the three made the others stale and took a reservation, and the group waited for all. A write that finds its table contended before its first commit now aborts and joins a group. |
| Waiting for the rest of the burst | 0 | 190 | The first group takes the writes that arrive while it opens, and waits while a round trip adds a quarter. Meanwhile it reads their rows. |
| Evaluation | 456 | 78 | About 600 small reads ran 32 at a time. They now use the store's mode for low latency, which also cut a warm evaluation from about 160 to 60 ms. |
| Upload, loading and commit | 254 | 250 | Five round trips, and the query nodes |

Alternating runs of development builds, on 32 cores with a load average of 38 to 54:

| | Before | After, without the reads during the wait | After |
| --- | --- | --- | --- |
| Writes a second | 1,637; 1,627; 1,402 | 2,353; 1,820; 1,692 | 1,963; 2,055; 2,212 |
| p50, ms | 547; 546; 633 | 395; 517; 566 | 474; 442; 408 |
| p99, ms | 1,658; 1,720; 1,823 | 831; 912; 1,035 | 891; 901; 871 |
| Slowest, ms | 1,665; 1,737; 1,835 | 1,237; 1,202; 1,659 | 1,156; 1,179; 1,359 |

The reads during the wait save about 100 ms of the first evaluation, which is within the noise of the p99. One run of 75 s had 2,351 writes a second and a p99 of 834 ms. The others had one run each, at a load average of 47 to 64:

| Load | Before | After |
| --- | --- | --- |
| `--rate 1200`: p50 and p99, ms | 725; 1,477 | 520; 1,103 |
| Upserts of 100 rows: rows a second, and p99 in ms | 6,591; 3,066 | 10,225; 1,945 |
| `--head-interval 1s`: writes a second, and p99 in ms | 261; 8,799 | 398; 7,532 |

- **What failed.** With groups of 260 ms, two intervals of lingering ended before the first of 1,000 clients had answered. Groups of 2 to 50 writes then alternated with full ones, and p50 stayed at 520 to 550 ms. A group now waits for all intervals while it has under a quarter of the previous one's writes.
- **At a fixed rate the p99 is still over 1 s** on the busy machine. Such a write waits for the running group and for its own, and either may be repeated after a merge. Not built: evaluating a group while the previous one commits, and translating a group's deletions through a merge instead of repeating it.

## Sustained writes

A development build ran `--rows 50000 --clients 100 --rate 40 --duration 45m` on 4 busy cores, with
`STAGEDEX_VERSION_RETENTION`, `STAGEDEX_PIN_TTL` and `STAGEDEX_CLEANUP_INTERVAL` at `20s`. Its writes
took 7,753 versions, and none failed. These are the peak resident sizes in MiB.

| Minutes | Leader | Larger query node |
| --- | --: | --: |
| 10 to 15 | 572 | 1,082 |
| 25 to 30 | 633 | 1,139 |
| 40 to 45 | 626 | 1,141 |

Caches keep superseded files for about 10 minutes, so memory rises at first. The leader also holds
70 minutes of [idempotency keys](../docs/writes.md#limits). In a run of 64 minutes with a retention of 2, the store stayed
between 10,940 and 15,612 objects, and a cleanup pass took 2.5 to 6.0 s.
