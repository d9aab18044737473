# N9: the leader's heap grew under writes (no leak)

Listed by a model from [the measurements of 0.5.0](../write-memory.md), in which no run was long enough to see a growth of 0.25 MiB a minute stop.

**What a leader retains.**

| For each | What | Until |
| --- | --- | --- |
| Commit | Its outcome | Two hours have passed |
| Idempotency key | 20 to 40 bytes | Its outcome expires |
| Version | A record of 70 bytes ([K19](k19-archive-in-memory.md)) | `--version-retention` has passed, by default 7 days |
| Object with an age limit | Its path and its times | A listing lacks it |
| Closed build | Its handle | A fixed number of later ones have closed |

**Measurement.** A simulated table took 1,200 commits and 12,000 keys an hour for 24 hours, without retention. The heap includes the simulated store.

| Hour | 1 | 2 | 3 | 4 to 9 | 19 to 24 |
| --- | --: | --: | --: | --: | --: |
| Peak, kB | 2,608 | 4,147 | 5,345 | 5,425 | 5,403 |

The growth ends once outcomes expire, which no earlier run had reached. With the default retention, the records of K19 grow for 7 days: 42 MB for each commit a second.

**Test.** `memory_under_steady_writes_stops_growing_once_outcomes_expire`, which allows 16 bytes a commit.

**Not covered.** The simulation lacks the writer's caches, which have limits of their own, and the allocator. The memory of the query nodes in the soak test was not examined. The [buffers of text searches](m101-queries-outside-the-pool.md#buffers-that-outlived-their-query) may have been a part of it.
