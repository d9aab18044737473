# A worker's memory

## Problem

`--memory-limit` had only been enforced on estimates. The first measurement, one worker with 32
threads and 512 MiB on 10M x 64, peaked at 1.3 GiB. There were four causes:

1. mimalloc keeps freed blocks under 32 MiB for 4 s, whatever the limit.
2. The estimates left out the two 16 to 20 MiB windows of a scan, and the checksum cache had a fixed
   64 MiB.
3. Plans know only a fragment's mean row size. One 32 MiB row of distinct words needs about 300 MiB.
4. A task that was planned for a larger worker ran with its planned buffers.

The same allocator was also too eager: it returns blocks of 32 MiB and more at once, so every text
task faulted in its buffers again. Clearing pages was 29% of a profile of the build.

## Options

Peaks are from `stagedex bench --workers 1 --memory-limit 512MiB` with 32 threads, one run each, on
a loaded machine.

| Option | Result |
| --- | --- |
| Always return freed memory at once (`MIMALLOC_PURGE_DELAY=0`) | 431 MiB at 3M rows, but 17 core-microseconds a row against about 10 |
| The same without huge pages | 306 MiB, and 21 core-microseconds a row |
| A pool of large buffers of our own | Not built: it would be a second allocator. |
| Keep freed memory while the resident size plus all reservations fits (chosen) | 227 MiB, with the corrected estimates. A worker with room to spare reuses every buffer. |

Attempts read the resident size when they start and, at most every 5 ms, when they report progress.
An idle worker returns its memory after 10 s.

## Rows that outgrow the plan

| Option | Verdict |
| --- | --- |
| Record the largest row of each fragment | Changes the manifest, and makes every task of that fragment large. |
| Wait for more memory | Two tasks that hold their input can wait for each other. |
| Take more if it is free; otherwise drop everything and restart with the larger reservation (chosen) | No deadlock, and no cost for ordinary rows. A restart writes under new names. |

Batches of a scan are split by the real size of their text pages. Text, scalar, shuffle, merge and
partition tasks write more and smaller files when their worker is smaller than the plan assumed.

| Table, at 512 MiB | Peak, MiB |
| --- | --: |
| 300,000 x 768 | 216 |
| 60,000 x 4,096, in tasks of 500 rows | 300 |
| Twelve rows of 32 MB, one word repeated, among 80,000 small ones | 279 |
| The same with 5.4 million distinct words a row | 719, then 359 |

The 719 MiB was a wrong guess: that a task frees little between two progress reports. One huge row
doubles its hash table five times without a report, and the allocator kept every old table. The
check now leaves room for that, and large tables fill to three quarters. The two changes were
measured together.

## What remains

- Training tasks and the vector model cannot shrink. If they fit no worker, the build fails
  (`scheduler.md`).
- The estimates are worst cases, so a worker at its limit uses about half of it and runs two text
  tasks at once, whatever its thread count.
