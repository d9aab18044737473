# A check of histories with several store endpoints

A model that wrote none of the code recorded requests and responses under faults, and compared them with its own model of each table. It extended the load and checker of an earlier check; the result detected all 9 planted errors. Everything ran on 5 cores of one busy machine, so no time here is a benchmark.

The programs were a release build of `13f6f06f`, and debug builds of about `d18eccb3` and of `8bb0fe29`. Only the last has the code filters of `1a12c2d2`.

## Findings

No acknowledged write was lost, no returned row differed from the model, and no log has a panic.

| Finding | Reproduction | State |
| --- | --- | --- |
| While a head is missing, a query with `version` gets 410 `expired` for about a second, also if it was just pinned, and then 404. Other queries get `damaged_file`. After the repair the version answers again. | With `--pin-ttl 6s`, query an old version, send `bounded` queries for 4 s, delete `heads/TABLE`, and query that version. It happened 19 times in the histories, and `feab545c` does the same. | Fixed in `ff905c07`. The reproduction and a further history, with 5 repairs and 3,820 queries, then passed. |
| While a head is missing, `GET /tables/{t}/versions` gets 404 instead of `damaged_file`. | Delete `heads/TABLE`, and list the versions. `feab545c` does the same. | Documented. Like a cold node, this request [has no earlier head](bugs/l9-table-without-a-head.md). |
| The manual said that the leader stays while an endpoint fails for all coordinators. Nobody leads if that endpoint has the lease. | Kill each endpoint in turn. | Corrected in `6d3efc8b` |

## Promises

| Promise | Check |
| --- | --- |
| The five [guarantees](../docs/guarantees.md) | Rows, order and build ids equal those of the named version. Pinned versions answer. After all processes are killed, every row is there and `verify` is clean. At short timers, no orphan remains on any endpoint. |
| Grouped writes equal a serial order, and a repeat has no effect | Replay by `version` and `sequence`, without gaps, and with each `row_count` |
| `strong`, `min_version` and `staleness_ms` | The version is at least the last one acknowledged by then. |
| A `replace` with `if_greater` keeps later writes and deletes | The rules of [the manual](../docs/input.md#modes), with repeated keys, deletes by key, and purges |
| A repair keeps every commit and idempotency key | The head is deleted or overwritten under writes, and the newest candidate is chosen. Build ids of that table are not checked. |
| A vector hit comes with its copies that have smaller keys | Every hit, and equal results of two nodes |
| `bounded` queries survive the loss of an endpoint; a leader that has lost one is replaced within four lease timeouts | One fault at a time |
| Each coordinator refuses an endpoint without conditional writes, or without its data | Eight coordinators start together on six endpoints. |

## Runs

| Run | Load | Faults | Result |
| --- | --- | --- | --- |
| 9 histories of 70 to 150 s, one at the default timers: 3 or 5 endpoints, 3 coordinators, 4 query nodes, 2 workers | 7,703 row writes, 43,254 answered queries, 446 builds, 65 replacements (24 across a rebuild), 38 repairs | 238 kills, pauses and lost or slow links, 53 of them of an endpoint | Only the errors of a missing head |
| 2 runs of 120 s with 150 writers of single rows, without proxies | 97,959 writes in 1,674 versions, 14,381 retries, 27 purges, 593 reads of all rows | 40 of the leader, 9 of an endpoint | Equal to the model. Writes stopped for at most 4.3 s. |
| 2 runs of copies on `8bb0fe29`: 400,000 x 32 and 100,000 x 288, random keys, 3 to 6 shards on 5 nodes | 18,589 answered queries, 15,121 with the second round; 64,040 hits with a smaller copy; 689 writes | 42 | No missed copy, and 6,096 equal pairs. `feab545c` missed one in 59 of 2,724 queries, all with `nprobes`. |
| One of 3 endpoints fails for five lease timeouts | 9,533 `bounded` queries, beside writes | 18: killed, paused, slow, cut off from the leader, or killed with it | One vector query timed out after its search, probably by H31. A cut-off leader was replaced within 3.1 lease timeouts. Writes resumed within 2.2 s of a recovery. |
| 21 joint starts | | An endpoint accepts every condition, for all or for one coordinator; is empty, late or slow; half of the coordinators are killed or paused | Exactly the affected coordinators exited. An abandoned probe delays the others by about 5 s. |
| Two tables of `feab545c` with 4 versions each, and a staged build | 808 queries of six kinds | | Identical rows and scores on `13f6f06f`, also after publishing, a purge, both restores and a cleanup |

## Not findings, and not explained

- The model first applied `if_greater` of an update to a repeated key as a whole. The system compares each row, as documented.
- Of two concurrent requests with one idempotency key, one got a 400, and the other committed 11 s later, when it had become valid. A refused write leaves its key free.
- In three histories, a restarted node refused connections or timed out for up to 7 s. Each time the test's proxy was holding another process's connections, and probably stalled all links. Without proxies a coordinator listened within 0.4 s. So those three say little about availability.
- One paused file store exited without a log line, just as the shell that had started the test ended. Its exit status was not recorded. Detached runs did not repeat it.
- With a cache of 24 MiB, 36 queries exceeded their client's timeout of 1 s.

## Not checked

Several machines; `stagedex store`'s limit on its network queue, which loopback bypasses; read windows under large reads; staged replacements; and whether the choice of replicas is fast, as opposed to right.
