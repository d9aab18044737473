# Memory under sustained small writes

**Problem.** In 64 minutes at 40 writes a second, the leader grew from 562 to 647 MiB between minute 10 and the end, and a query node from 996 to 1,205 MiB. Resident size alone could not tell a leak from a cache or from the allocator.

**Method.** The same load ran with a retention of 20 s, so that retained versions cannot matter. Every 30 s a sampler read the resident size, the cache's size, and the minimum of the counting allocator's total, which is the live heap. The machine was shared, and each column is one run of a development build.

| Minutes | Leader's peak resident MiB, before and after | Its mean heap | Query node's peak resident | Its peak heap | Worker's mean heap |
| --- | --- | --- | --- | --- | --- |
| 15 to 20 | 600; 604 | 306; 300 | 1,102; 1,116 | 595; 608 | 12.0; 10.1 |
| 20 to 25 | 604; 629 | 309; 305 | 1,117; 1,129 | 603; 596 | 13.9; 9.3 |
| 25 to 30 | 615; 633 | 312; 306 | 1,135; 1,139 | 604; 588 | 15.7; 8.8 |
| 30 to 35 | 619; 634 | 312; 306 | 1,151; 1,137 | 602; 603 | 16.9; 9.2 |
| 40 to 45 | After only: 626 | 309 | 1,141 | 607 | 9.2 |

## Causes

| Growth | Cause | Change |
| --- | --- | --- |
| 40 to 65 MiB a minute, at first | The leader's block cache fills to its 256 MiB, and a query node keeps superseded files until they are idle. | None: both are bounded. |
| 0.34 MiB a minute in the worker's heap, and some in the others | The caches of footers and checksum tables kept the entries of deleted files, up to 64 MiB each. | They drop what was not used for 10 minutes. The worker's heap is now level. The cost is a further read or two of a file after that long. |
| About 0.25 MiB a minute in the leader's heap | Probably the outcomes and idempotency keys of the last 70 minutes. The keys alone are 0.08. | None. No run was long enough to see it stop. |
| The rest, which is most of the resident growth | The allocator: the live heap of a query node had the same peaks throughout. With `MIMALLOC_ALLOW_THP=0`, minutes 15 to 20 had 915 instead of 1,116 MiB, and the leader 544 instead of 604. | None. Huge pages speed up queries, and a query node returns freed memory near its limit. |

After the change, resident sizes were level from minute 25 to 45. The run before it still rose when it was stopped at minute 34, so it does not show whether it would have levelled too.

## The leader in the soak test

**Problem.** The leader had 499 MiB in minutes 30 to 40 of the [soak test](soak.md), and 549 in the last ten. Before group commit it had 176.

**Method.** The test ran with a twentieth of its queries and a cache of 256 MiB on the query nodes, in development builds on 4 shared cores. Before the change, an allocator that is not committed sampled the stack of one allocation in each 64 KiB. Each row is one run, in mean MiB.

| Minutes | 5 to 10 | 20 to 25 | 35 to 40 | 45 to 50 | 65 to 70 |
| --- | --: | --: | --: | --: | --: |
| Live heap before | 26 | 231 | 238 | 242 | 247 |
| Anonymous resident memory before | 138 | 499 | 523 | 538 | 544 |
| The same, after | 143 | 250 | 252 | 259 | Not run |

- **The step at minute 10.** The third abandoned append makes the table contended, so every later write goes through the leader. Its caches of blocks and keys then held 190 MiB, mostly of files that a rebuild had long replaced. They now drop what was not used for one minute, instead of ten.
- **The live heap grew by 0.4 MiB a minute,** and no site grew without a bound. Half of that is buffers of whole-file reads, by their size the model of each build, which the writer keeps for an hour. The rest is outcomes, which stay for two, the lists of cleanup, and connections. I had suspected the models alone.
- **The remaining growth was the allocator's,** and ended at minute 50. Resident memory was twice the live heap, also without huge pages.

The run before the change failed the test's limit for one query node, whose means in the seven windows were 795, 947, 848, 783, 772, 783 and 950 MiB. That was not examined.
