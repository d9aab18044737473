# One memory pool, charged by the allocator

## Problem

A query node had over 15 budgets, and a worker three. Most charged an estimate in advance. Seven open
bugs had that cause. An estimate was absent or too low (M11, M21, M24, M25), too high (H54), or held by
a stalled job that had allocated almost nothing (H33, H55). Each earlier fix of one kind caused one of
another kind.

## Options

| Option | Outcome |
| --- | --- |
| Better estimates | Tried for the bugs above. A text row's was fitted to five tokenizers, and was still wrong by a tenth in one direction, and by half in the other. |
| A reservation that each buffer grows and shrinks by hand | Not built. It misses the buffers of Arrow, Parquet and HTTP, and every buffer that a later change forgets. |
| A tag with the job in each allocation | Not built. It is exact, but moves every block of a power of two into the next size class. |
| **The allocator counts, and jobs check** | Chosen |

## Design

`CountingAllocator` adds each size to a thread-local counter, and publishes that when it has changed by
64 KiB. The sum of the process is therefore exact to 64 KiB a thread. The job on the thread is charged
too. That charge is approximate, because a buffer may be freed by another thread. It is corrected where
that is usual: reads of the store, messages of peers, and entries of the cache.

An allocation cannot fail, so a job is refused at its next check for cancellation, or at `try_grow`
before a large step. A job must leave one more unit of headroom free each time that it doubles. So the
largest growing job is refused first, without a list of jobs. A refused job frees everything, waits for
twice its size, and restarts, which cannot deadlock.

## Priority of a restart

The first version gave a waiting job no priority. With 12 concurrent queries of 134 MB on a node of
576 MiB, each read its rows, was refused when it encoded them, and waited while the next one grew into
its room. One query takes 0.7 s, but the first answer came after 8.1 s and 30 refusals. On a slower
machine all 12 got 429 or 503.

| Option | Outcome |
| --- | --- |
| A restart reserves the whole pool, or restarts take turns | Not built. One restart that waits for the store would delay all others, which was H33. |
| The oldest job blocks until later ones have been refused | Not built. Jobs also grow on async threads, which must not block. |
| **The oldest waiting job claims its size** | Chosen |

Jobs that began later, and hold over a sixteenth of the claim, must leave it free. Earlier jobs finish
or become the claimant. A claim lasts as long as the refused attempt ran: by then the jobs beside it
have ended, unless one has stalled, and then the claim would only delay jobs that fit.

| The 12 queries, three alternating runs of a debug build on a shared machine | First answer | Last answer | 429 | Refusals |
| --- | --- | --- | --- | --- |
| Without claims | 12.7, 13.5, 7.9 s | 23.1, 26.2, 15.9 s | 1, 2, 0 | 25, 27, 27 |
| With claims | 2.2, 4.7, 3.0 s | 20.2, 16.8, 26.3 s | 0, 0, 0 | 47, 42, 50 |

A restart also repeats work that is bound to fail. A list of 560 MB of keys read 1,233 MB before its 413,
because loads held part of the pool during its first attempt. An unfiltered list now reserves the keys of
the files that it returns whole, whose size the manifest has. Its 413 takes 0.1 s instead of 2.2 to 5.3 s. Searches and filtered lists still read
until they are refused.

## Results

The ten cases of M21, M25, H33 and H55 passed in one run.
`stagedex-core/tests/memory.rs` compares the pool with a second,
exact allocator. `stagedex-search/tests/limits.rs` runs nine kinds of queries with 0.5 MiB of free memory,
doubles that until they succeed, and requires each run to stay within 3 MiB of it.

## Checks

Code that never asked the pool was the cause of [M101](bugs/m101-queries-outside-the-pool.md), and code that never checked its cancellation that of [M103](bugs/m103-queries-after-their-timeout.md). Mostly it was the same code: it had no context, or ran in a callback that cannot fail.

| Option | Outcome |
| --- | --- |
| A context for every function | Not built. Tokenizers and collectors also serve builds and writes, and a full check reads the clock. |
| Unwinding from a check | Not built. It needs no `Result`, but would pass through the locks of the cache. |
| **The cancellation on the thread, with a counter of steps** | Chosen |

`record_steps` adds to a thread-local counter, tests the allocator's flag, and runs the full check every 65,536 steps. `try_reserve` replaces the growth of a vector that the input can make large.

The checks' cost is below the noise of a busy machine. Three release builds served 200,000 rows side by side, and took turns with 20 queries each. The table has the CPU time of 400 queries relative to the build before the checks, in three runs. The control is a copy of that build.

| Query | With the checks | Control |
| --- | --- | --- |
| Vector | 1.09, 1.01, 0.91 | 1.06, 0.99, 0.96 |
| Text | 1.17, 0.95, 1.00 | 1.17, 0.96, 0.88 |
| Phrase | 0.98, 1.00, 1.05 | 0.93, 1.01, 1.00 |
| Facet | 0.89, 0.91, 1.01 | 0.87, 1.06, 1.03 |
| Highlight | 0.95, 1.01, 0.81 | 1.02, 0.92, 0.93 |
| `LIKE` | 1.10, 0.89, 0.99 | 1.06, 1.01, 1.08 |
| Boost filter | 1.06, 0.99, 1.12 | 0.94, 0.89, 0.99 |
| `order_by` | 0.94, 0.98, 0.91 | 0.95, 0.99, 0.95 |

Two earlier comparisons, in which the nodes alternated with each query, had the new build about 10% slower, and up to 31% with a boost. There, the old node shared its executable's pages with other processes. The profile showed the difference spread over unchanged code and the kernel, with the checks below 0.1% where they are not inlined. Instructions could not be counted. The CPU time of text builds was not compared.

`python/tests/limits/test_near_limits.py` sends requests with their fields near the limits to two nodes of 576 MiB. Before these checks, its queries alone had 20 violations.

## Limits

- The capacity of a buffer counts, also the part that was never written.
- Fragmentation and the allocations of C libraries beyond a fixed allowance are charged only once they are measured.
- Jobs under 256 KiB are never refused.
- Many jobs that each hold under a sixteenth of a claim can still delay it. A query gets 429 at half its timeout.
- A worker has an account only for [a text row that may not fit](bugs/m11-long-rows-by-real-bytes.md).
- The CPU time of the counting was not measured.
- The writer still has its own limits on keys, filters, scans and bodies, within the pool. They also
  bound a coordinator, which has no `--memory-limit`. So do the limits on HTTP bodies.
