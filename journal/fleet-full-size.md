# The user's table at full size

The run is prepared, and has not started. [The manual](../benchmarks/fleet/README.md) has its steps.

## Questions for separate machines

The table has 7 TB, so one machine cannot answer these.

1. Does a rebuild of 2 billion rows of 768 dimensions, with two text fields, commit within 10 minutes on 400 one-core workers? Meanwhile 12 workers are killed or paused, 30 million rows are appended, and a second build races it.
2. Does no query fail or answer wrongly, is recall@10 at least 0.95, is `verify` clean, and does no orphan remain?
3. Where does the time go, and which process saturates first?
4. How many one-row upserts a second does this table take, and what does the leader spend its time on (H111)?

## The smallest fleet

| Role | Machines | Reason |
| --- | --: | --- |
| Store | 350 | A machine has 25.5 GB of disk, and the stores hold the rows and two versions of the indexes. Their directory must have the whole disk. |
| Worker | 100 | Four one-core workers each. They also upload the rows. |
| Query node | 88 | Six cores and 24 GiB each hold one replica of each shard and its rebuild. They start during the first build. |
| Writer | 8 | They append during the rebuild. |
| Leader, client | 2 | |

## Estimated cost

These core-hours are extrapolated from [an eighth of the table](fleet-eighth.md), and none is measured.

| Upload | First build | Loading the tier | Rebuild | `verify` | Starts and delays | Total |
| --: | --: | --: | --: | --: | --: | --: |
| 132 | 88 | 137 | 212 | 40 | 75 | 684 |

The limit is 700, which leaves no room for a repeated step. `--rows` makes the table smaller.

## Rehearsal

`full_size rehearse` runs the same steps as processes of one machine, with 1 million rows and 15 simulated machines. At 372d17cf it took 95 s: none of 7,287 queries failed, recall was 0.987, `verify` was clean, and no orphan remained.
