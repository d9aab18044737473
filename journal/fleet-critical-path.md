# Slow stores and serial steps in a build of small tasks

**Problem.** On 400 workers and 48 stores, a rebuild of 50M x 64 in 21,000 tasks ended its last task after 23 s. Attempts spent 58% of their time on reads, 29% on writes and 7% computing. The 82 text merges took 9 s each, and the first partition task started 3.5 s after the last shuffle task.

[A fleet](fleet-400-workers.md) later ended these tasks after 14 to 20 s, against 17 to 40 for 0.5.0. The figures below come from two models, whose scripts are not kept.

| Model | Method |
| --- | --- |
| Processes | The real programs on four shared cores: 3M x 64 in tasks of 7,500 rows, 24 one-thread workers, and 6 stores with 8 ms of latency, whose loopback traffic `tc` limits. No query node. |
| Flows | A simulation of all 21,000 tasks, with the scheduler's rules, and the bytes and CPU times of the first model. 48 stores share their bandwidth among their requests. Their rates are a guess: log-normal around 190 MB/s, with a sigma of 0.35. With the old rules, training ends at 8.6 s, the shuffle at 18.0 and the last task at 24.9; the fleet had 8.3, 16.2 and 23.4. |

## The limit

The build moves 1,780 bytes a row, or 95 GB with the vector index's merge round. That is 6.6 s if all stores reach the busiest one's 300 MB/s, and 10 s in the flow model.

| Bytes a row | Read | Written |
| --- | --: | --: |
| `text`; `text_merge` | 260; 181 | 182; 177 |
| `shuffle`; `partition` | 288; 70 | 147; 26 |
| `file_check` | 291 | |
| The others | 130 | 25 |

Every store got an equal share of those, so the slowest set the time. But only a third, the table's own bytes, must come from a given store.

## Changes

| Cause | Change |
| --- | --- |
| A slow store got its full share of new files, and then their reads. | **Placement.** A worker sends a small read to the endpoint whose turn it is, and after 10 ms one to a random other. The first to answer gets the file. [An earlier entry](endpoint-placement.md) rejected this because a worker sees too few requests to know the load; the probe needs no history. |
| One task read the reports of 3,334 shuffle tasks in 52 serial batches, and then ordered 16,384 partitions for each calibration query. Merge and partition tasks had 32 MB each, and were 108 on 400 workers. | **The tail.** Reports are merged in two levels, and the routes are a task beside the shuffle. If the merge round is certain, tasks are half as large. The survey's plan is striped, and a task's last four files upload together. The 6,668 inputs of scalar merges are intermediate files, which no `file_check` reads. |
| A merge read its runs in five serial batches, each as slow as its slowest store. | **Read-ahead** of two batches, in memory that the buffer needs only later. |
| Readers were spread over all fragments, so all ended together, and no merge could start early. | **Order.** Readers are spread over the endpoints, each of which serves its fragments in order. |

Flow model, seconds until the last task, for the same four sets of stores:

| Variant | Mean | Runs |
| --- | --: | --- |
| Before | 24.9 | 27.2, 27.4, 24.5, 20.4 |
| Placement alone | 17.4 | 17.6, 19.4, 16.7, 15.8 |
| The tail alone | 23.1 | 24.9, 26.6, 21.9, 19.0 |
| Read-ahead alone; order alone | 24.7; 24.7 | |
| **All** | **14.8** | 15.2, 15.9, 14.9, 13.3 |
| All but the tail; read-ahead; order | 17.7; 15.6; 15.0 | |
| Nearly equal stores of 190 MB/s: before; after | 15.4; 12.1 | |
| Nearly equal stores of 300 MB/s, after | 8.6 | |

Process model. The new programs, and the old ones of the last row and of the third run in the first, had no link-time optimization.

| Stores, MB/s | Before: last task, s | After |
| --- | --- | --- |
| 30, 30, 30, 30, 15 and 10 | 104.8, 113.0, 104.9 | 51.5, 51.3, 49.5 |
| The same, all changes but placement | | 112.9 |
| The same, the median text merge's end | 61.6, 45.5, 53.6 | 21.4, 21.8, 21.0 |
| Six of 24 | 68.2, 49.0 | 45.4 |
| Unlimited, 20,000 tasks of 450 rows, bound by the four cores | 58.2 | **63.1** |
| The same, from the last shuffle task to the vector index's end | 11.8 | 3.6 |

**The cost** is one or two small reads for each file, only with several endpoints: 37% more reads and 5% more CPU time in the last case, whose files are tiny. An endpoint can get twice its share of the index files. Data files are still placed in turn.

## Not kept

| Option | Result |
| --- | --- |
| More text parts, so that merges use the whole fleet | Not built. A merge computes for 2 to 3 of its 9 s, and shorter ones would move the same bytes through the same stores. [Parts of a quarter of the size](text-scale.md) cost a short query 1.37 times as much. |
| The alternative endpoint must answer in half of the time | 16.8 s in the flow model, and 54.0 in the other. We had expected noise to unbalance equal stores without that margin; it did not. |
| Four candidate endpoints | 14.9 s |
| At most 16 readers on an endpoint; two tasks a thread instead of four | 14.7 s each. Training ends 1 to 1.4 s sooner, but the stores were busy anyway. |
| The shuffle before the text | 1.8 s slower |
| No `file_check` of the text files that query nodes load | 0.4 s. It would weaken [L7's fix](bugs/l7-unchecked-build-files.md). |

**What stands in the way of 10 s** is the bytes: 18 GB of text runs, 14 GB of file checks and 13 GB of the vector exchange, beside 27 GB of rows. A slow store must also still send its own share of the table.

## At 2 billion rows

These follow from the timelines of a first build and a rebuild of 2 billion x 768, on 400 workers and 350 stores.

**Backups.** In the first build, one of 520 backups of shuffle, partition and `copies` tasks won. They read the same objects from the same three slow stores. In the rebuild, with lost workers, 76 of 200 won. So they stay, but each backup of a transfer that loses halves the limit on them, down to one, and one that wins restores it. Each response of a batch of reads now also counts as progress. One run of the process model with the falling limit took 46.9 s.

**The first build's shuffle** waited 16 s of a task's 31 for reads, because it read a window of vectors, and only then encoded it. Another thread now reads the next window and derives its refine codes. With one worker, 800,000 rows and 200 ms of latency, the stage took 19.7, 19.4 and 19.9 s instead of 27.3, 28.9 and 27.6. That thread computes without a permit, for about a quarter of the task's CPU time, which `cpu_us` omits.

**Training** took until 37 and 58 s, mostly in reads. It was not changed, because text tasks occupied the workers until 52 and 68 s.

**Two large tasks never share a thread.** A task may have half of a thread's memory, and its scan buffers come on top. `experiments/two-large-tasks-a-thread.patch` subtracts them. The rebuild's cores were idle with a lease for 13% of the shuffle and 23% of the text stage, which is the most that it could gain. On one machine, a shuffle task then used 10% more CPU time, probably because a full worker returns freed memory at once, and the stage took as long (one run). It needs a fleet to decide.

## CPU time at 768 dimensions

A rebuild of 800,000 rows took the workers 13.6 core-microseconds a row with AVX-512. The int8 matrix kernel had 14% of the profile and no other function over 4.5%, so there was no cheap gain. AVX2 was not profiled. With `lto = "off"` the same build takes twice as long, and its profile is misleading.
