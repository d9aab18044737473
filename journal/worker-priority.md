# Workers yield to queries on a shared machine

## Problem

On one machine, the rebuild of 20 million rows of 64 dimensions under 5,000 queries a second had a p99 of 57 to 406 ms, where 0.3.0 had 26 to 55. No query failed, and the idle p99 was 8 ms. The build keeps every core busy, so a query waits for a time slice at each of its thread changes. A query of format 3 costs about 1.7 times as much at 64 dimensions, which lengthened that queue.

## Options

Making the search cheaper was tried first. Two ways to end easy queries sooner [lost recall](vector-search-cost.md#what-failed), and the rest of the profile is flat: the scan kernel reads 7 GB/s and takes two fifths of the time.

The other option is the scheduler's. A worker's `--niceness` applies to its whole process before any thread starts, and a local cluster sets it to 10. `SCHED_IDLE` was not tried again, because it [starved loading](loading-cpu.md). The default of a separate worker stays 0: it has its machine to itself.

## Measurements

An idle AMD EPYC of 32 cores ran the [main job](../docs/build-performance.md#the-main-job-on-one-machine) on `1f884f6` and `93949c2c` alternately. The host delayed the first round's cores, by 19 and 50 s in all.

| 20M x 64, 5,000 queries a second | Commit, s | p50, ms | p99, ms | Query node, core-seconds | Workers |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 13.7; 11.2; 10.7 | 3.9; 4.4; 3.9 | 21; 25; 25 | 109; 85; 78 | 205; 194; 183 |
| Niceness 0 | 19.9; 15.7; 17.4 | 12.7; 8.0; 7.6 | 136; 88; 61 | 270; 190; 209 | 269; 223; 228 |
| Niceness 10 | 27.0; 15.6; 18.0 | 5.4; 4.2; 4.3 | 25; 19; 21 | 395; 196; 237 | 273; 211; 225 |

At 8M x 768 and 2,000 queries a second, 0.3.0 committed in 15.6, 11.0 and 11.7 s with a p99 of 124, 63 and 124 ms. With niceness 10 this code took 16.3, 12.8 and 13.3 s, with 26, 25 and 24 ms.

A second comparison, at `6f9caa88`, gave the manual's first two rows. Beside it 0.3.0 committed in 13.7, 11.4 and 10.4 s with a p99 of 27, 28 and 47 ms, and at 768 dimensions in 12.9, 11.7 and 10.8 s with 93, 126 and 109 ms.

The priority cuts the p99 to a quarter. It costs no commit time in two rounds, and 7 s in the disturbed one. It saves no CPU time, and 0.3.0 would gain from it too.

## The roofline that remains

The machine is saturated, so the commit takes the build's core-seconds divided by the cores that queries leave.

| Job | Build and store, core-seconds | A query during the build, ms | Cores for queries | Predicted commit, s | Target |
| --- | --: | --: | --: | --: | --: |
| 20M x 64, 5,000 a second | 245 | 2.5 | 12.5 | 12.6 | 10 |
| 8M x 768, 5,000 a second | 255 | 4.2 | 21 | 23 | 15 |

The query figure divides the node's CPU time, with its loading, by the queries until the commit. For 15 s at 768 dimensions a query may cost 3 ms; a faster build alone cannot reach either target soon.
