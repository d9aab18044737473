# M102: Writes were outside the memory pool

Found by independent tests by a model.

| Case | Peak before, MiB | After | Cause | Fix |
| --- | --: | --: | --- | --- |
| An update gives 1 MiB to a key of 1,800 rows | 2,150 | 248 | A batch was sized by the stored rows only. | It also counts each repeat of an input row. |
| An update of 800 long rows among short ones | 1,811 | 243 | It used the mean row of each file. | A read stops once its decoded values exceed 16 MiB, and is repeated with a quarter of the rows. |
| An upsert omits a long column | 1,730 | 149 | It read 4,096 values at once. | The same reader, which `if_greater` and deletes by key use too |
| Updates grow one row to 360 MiB | 1,631 | 259 | Only input had the limit of 32 MiB. | A merged row has it too, and gets 413. |
| Cancelled updates, with a stalled store | 1,370 | 318 | The search kept the keys, and the dropped request their budget. | Blocking work holds the budget. |
| A query that fits alone gets 413 beside appends | | | The pool took the memory of writes for permanent. | Writes are jobs. |

**Jobs.** The encoding and upload of a part, and the build of a segment, are each a job, which starts over under new paths if others hold its memory. Searches of keys and surveys consume their input, so they get 429 instead. A request's keys count as a job while it holds them. Blocking work inherits the account, and is cancelled with its future, which also ends M24 and the remainder of M103.

A group whose stored values exceed 64 MiB is halved, and an update that yields over 8 MiB commits alone.

| Option, not built | Why not |
| --- | --- |
| One job for a whole request | A refusal would repeat gigabytes of uploads, and buffers that other threads free would add up in its account. |
| Size batches by the pages in the footer | A narrow row would count as a page of 8 KiB for each text column, so updates in random order would read each page many times. |

**Tests.** `python/tests/limits/test_write_memory.py`, the writes of `test_near_limits.py`, `test_append_of_a_long_chinese_row_stays_within_the_limit` and `blocking_work_is_cancelled_with_its_future`.

**Cost.** A write on a full node can get 429 or 413 where it exceeded the limit. A row that already has over 32 MiB accepts only updates that bring it below that.

**The test near the limits** allows a node to keep 32 MiB after all requests. With the append of Chinese text, which it had omitted until this fix, one node kept 32.05 MiB. That append leaves 19 MiB for the tokenizer's dictionary, which a process loads once. The test now loads it first with five characters, and allows what that took, up to 20 MiB, besides the 32 MiB. So it no longer covers a first load during a long append. Of the other writes, three leave 3 to 4 MiB and one 2 MiB, probably in the writer's cache of footers.

**A lone delete got 429.** That failed three of three runs of the test on a busy machine. Its 950 patterns do not fit the node. They fill the pool in small steps, so the refusal lacks only a few bytes, and some fragmentation ends with the job. The pool then finds that the job might fit, and starts it again, as it does a query. But a search ran only once, and its second start gave "other work in progress holds the memory".

The search of a filter consumes no input, so it is now a job that starts over. An oversized one may run twice before its 413. Beside other jobs it starts over only if the memory is free at once, and otherwise still gets 429: the first fix waited up to 60 s, and an independent test by a model showed that this delayed one-row appends by up to 16 s. In three runs of that script, the longest append now took 0.4, 0.4 and 4.8 s. The last delayed only the delete's own table, probably during its rebase.

That repair also removed the wait for fragmentation, so a lone delete got 429 again, and its test was loosened to repeat it. The two waits now have separate timeouts. A delete waits up to 60 s for fragmentation, during which it claims no memory, but holds one of its table's 16 permits for edits. It does not wait during a rebase, when the leader delays other writers for it. In one run of the script, the longest append took 0.3 s. The tests are `test_lone_delete_whose_filter_exceeds_the_memory_gets_413`, in its strict form, and `job_without_a_wait_timeout_waits_for_the_overhead_but_not_for_another_job`.

The searches of keys and the surveys of input still run once, so one that nearly fills the pool can get 429 before its 413. The other failure of the test was [a query's](m101-queries-outside-the-pool.md#buffers-that-outlived-their-query).

**A query beside appends still got 413 on a busy machine.** It needs 324 of the pool's 446 MiB. The refusals had about 25 MiB of other jobs and 60 MiB of fragmentation, and lacked 66 MiB. Each of the two was compared with the missing bytes alone. While other jobs run, the fragmentation may be theirs, so their sum now counts. In six runs of the script each, the 413s fell from 31 of 52 queries to 3 of 30; the others wait instead. The test is `job_that_fits_without_another_job_and_the_overhead_is_not_too_large`.

**Open.** The remaining refusals probably come between two steps of an append, when no other job runs but its fragmentation lasts. The pool cannot tell that from the job's own. Repeating every job whose fragmentation exceeds its missing bytes would delay the 413 of each oversized one that grows in small steps, or turn it into a 429. Not built.
