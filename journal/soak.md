# Seventy minutes at the default timers

## Problem

Every other test of real processes shortens the timers and ends within minutes, so none could show a
slow leak, or that the defaults keep promise 4.

## Method

`make test-soak` replaces all 60,000 rows of a table every three minutes and rebuilds its indexes about
every 20 s, under 100 queries a second. One worker is killed and paused, builds are refused and aborted,
and appends are abandoned. Because nothing stays in use, the orphan check needs no knowledge of
references: every listed object must disappear. A quantity counts as flat if its mean in the last 10
minutes is within 20%, plus 8 MiB or 8 descriptors, of its mean in minutes 30 to 40.

## Runs

The machine was heavily loaded. Pins, orphans, descriptors and the head passed in every complete run.
Cells are mean resident MiB in minutes 30 to 40, and in minutes 60 to 70.

| Code | A query node | Store | A worker | Leader | Result |
| --- | --- | --- | --- | --- | --- |
| e5dd5d9, dev profile | 7,836; 13,973 | 1,662; 1,773 | 204; 238 | 175; 193 | Failed |
| e550d2c | About 2,700 | 577 | 223 | 152 | Single readings at 30 minutes; stopped for newer code |
| b6de604 | 2,655; 2,612 | 734; 797 | 225; 269 | 172; 187 | Passed |
| b6de604 with the change of b389314 | 2,658; 2,616 | 677; 742 | 187; 199 | 176; 177 | Passed |

## Findings

| Growth | Cause | Change |
| --- | --- | --- |
| A query node, 220 MiB a minute | The cache kept files of superseded versions until it was full | It frees what has been idle for 10 minutes, except the files of each table's last served version. A plain idle timeout would make a quiet table cold. |
| The store, 1.5 GB after 15 minutes | 236 blocking threads, each with several huge pages of heap | The store disables huge pages. Fewer threads were rejected, since reads would queue behind slow fsyncs. |
| The store, 2 MiB a minute after an hour | Each of 150 blocking threads allocated read buffers, and slowly acquired a heap page for every size | The runtime's threads allocate them. After 5 minutes it had 226 MiB instead of 518, in one run each. |
| A worker, 1.5 MiB a minute | Its cache kept the model of every build | Models are freed after 10 idle minutes. Growth in the last 30 minutes fell from 30 and 44 MiB to 7 and 12. |

[Sustained small writes](write-memory.md) later showed the same for the caches of footers and checksum tables.
