# Freshness without waiting for the store

**Problem.** A refresh read the head, the manifest and its new chunks in sequence, one refresh at a
time, and staleness counted from its start. Once a refresh took over about 500 ms, every `bounded`
query of the node waited for the next. In an outage each query waited 200 to 400 ms for a probe.
Waiting queries filled the node's queues, so a slow store failed queries that needed nothing from it.

## Options

| Option | Verdict |
| --- | --- |
| Always serve the last view | Rejected: a node that was paused for 40 s would serve a 40 s old version beside a healthy store. The simulation found that fault in an earlier design. |
| Serial polls, with a shorter interval | Rejected by arithmetic: a view is two latencies old just before the next one arrives, and six without a pushed manifest. |
| **A poll every 250 ms, whether or not earlier ones have ended; a stale view only with evidence against the store** | Chosen. |

The evidence is a later poll that has stayed unanswered for 500 ms *of ticks*. A tick counts for at
most 250 ms, and one that is 500 ms late restarts the count, so a pause proves nothing. The third tick
after a view began comes at 750 ms, before the view is too old, so no query waits while the store turns
slow. The permitted staleness is 1 s plus twice the latency proven so far. After a failed poll that
spans no pause, only the lease limits it.

Two details came from overlapping. A success cancels all earlier polls, which may be on dead
connections. And a later poll can return an earlier head, so the higher head is kept, with the later
start time.

## Results

These are simulated times, the worst of five seeds, with an append every 300 ms and a read every 20 ms
(`cargo test -p stagedex-table --test simulation freshness -- --nocapture`). No read waited.

| Added latency of the store | Largest staleness, manifest pushed | Not pushed |
| --: | --: | --: |
| 0 | 0.28 s | |
| 400 ms | 0.84 s | 1.51 s |
| 470 ms | 0.96 s | |
| 700 ms | 1.22 s | |
| 2 s | 2.50 s | 6.32 s |

Overlapping alone removes the waiting; the push alone brings staleness within the documented limit. A
node that misses pushes *and* has a slow store therefore exceeds that limit, and reports so in
`staleness_ms`. After outages of 1 to 6 s, reads were fresh within 350 ms.

## Costs

A table in use costs 4 conditional reads a second instead of 2.5, and up to 12 are in flight during an
outage. A result may be stale for one tick after a recovery, where the probe allowed none.

A table without queries is polled every 30 s, and at each push. Its first query waits for one read of
the head. Trusting pushes instead would have saved that read, but a lost push would then give a
result that is 30 s stale beside a healthy store.

## Many tables

With 2,000 recently queried tables, a node sent 7,900 reads a second. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Poll a table less often if it has few queries | Its queries would wait for the store, or be too stale. |
| Ask the leader for all changes | A deposed leader cannot prove that nothing has changed, and queries must not need one. |
| One object that every commit also writes | A second write for each commit, and one contended object for all tables |
| **List `heads/`, and compare the ETags** | It needs no writer, and proves what a conditional read does. |

From 16 tables in use, their ticks are aligned, and their polls wait 50 ms for one listing. `python3 -m
benchmarks.events many-tables` measured 13 requests a second for each node, of which 12 are three pages
four times a second. The node still runs a timer for each table, and used 0.28 cores of a shared machine without any query.

Two first attempts were wrong. One returned to reads of every head while listings were late. But in
the benchmark those reads overloaded the store's proxy until no query succeeded, so late listings would
have stayed late. A late listing now starts at most 128 reads at a time. The other counted the
listing before the read of a changed head as latency of the store: at 300 ms and without pushes, the simulation
found results that were 1.58 s stale. That time is now subtracted, and the largest staleness is 1.0 s.

A listing counts as a read, with its 50 ms. If reads take about 350 to 450 ms, a listing and a read
exceed the limit, so a query can wait briefly after a change of its table's head. No cloud store was
measured; one that takes over 500 ms for all pages gets the 128 reads all the time.
