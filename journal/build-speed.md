# Build speed

`baseline.md` met every target but one: 2M x 768 was 2.4 times as fast as Faiss plus tantivy. The
first profile (4M x 64, loaded machine) had page clearing at 29%, the text kernels at 23%, and
copies at 8%.

## All changes together

Commits `7ce277e` and `5c872e5` ran alternately on the idle machine of `baseline.md`, with
`benchmarks/run CASE --sides stagedex --binary ...`. Cells list the runs in order.

| Case | Baseline, s | Now, s | Baseline, core-s | Now, core-s | Read, GB |
| --- | --- | --- | --- | --- | --- |
| 10M x 64 | 5.31, 5.08, 5.27 | 4.78, 4.46, 4.95 | 81, 77, 79 | 71, 66, 74 | 11.3 to 8.9 |
| Vector alone | 3.46, 3.52, 3.52 | 2.67, 2.49, 2.47 | 43, 44, 44 | 33, 31, 30 | 7.0 to 4.5 |
| Text alone | 2.65, 2.51, 2.77 | 2.52, 2.40, 2.61 | 37, 36, 39 | 36, 34, 38 | 4.3 |
| 2M x 768 | 5.78, 6.06, 6.45 | 4.77, 4.40, 4.93 | 74, 75, 85 | 65, 60, 68 | 11.5 to 10.7 |

Most of the gain is the vector index's cheaper `sample`, `partition` and `calibrate`
(`vector-training.md`, `vector-probing.md`). **Text alone gained 5%, which is inside the baseline's
range**, although it has both the kernel changes and the allocator change below. Only the text
kernels and the operations were measured one change at a time.

## After the work on fleets and queries

Commits `7ce277e` and `4b1a8d5` alternated in the same way.

| Case | Baseline, s | `4b1a8d5`, s |
| --- | --- | --- |
| 10M x 64 | 5.50, 5.41, 5.43 | 5.02, 4.78, 4.80 |
| Vector alone | 3.69, 3.71, 3.37 | 2.95, 2.77, 2.81 |
| Text alone | 2.68, 2.83, 2.60 | 2.79, 2.55, 2.69 |
| 2M x 768 | 5.61, 6.56, 5.93 | 5.36, 4.68, 4.99 |
| 50M x 64 | 19.90, 18.82, 16.58 | 15.43, 13.76, 15.24 |

One machine gained nothing over `5c872e5`. The vector index alone is 13% slower than in that commit's
run, against 5% for the baseline; the cause was not isolated. The ratios to the peers at 10M rose only
because the peers ran slower this time, and the ratio at 768 dimensions fell from 3.7 to 2.8 mostly
because they ran faster. The virtual cores waited 19, 169 and 36 s for the host in the baseline runs,
against 12, 5 and 9 s, so the gain over the baseline may be overstated.

### The 13% did not reproduce

The two figures came from separate runs, not from alternating ones. Later, four binaries took turns on one idle machine
(CPU family 25), with the data of `10m-64-vector`:

| Commit | Seconds | Median |
| --- | --- | --: |
| `5c872e5` | 2.72, 2.93, 2.75, 2.70, 2.68, 2.66 | 2.71 |
| `4b1a8d5` | 2.80, 2.97, 2.38, 2.52, 2.72, 2.88 | 2.76 |
| `2a48e67` without the last section of `vector-training.md` | 2.91, 2.66, 2.33, 2.77, 2.60, 2.71 | 2.69 |
| `2a48e67` | 2.58, 2.31, 2.59, 2.59, 2.42, 2.78 | 2.58 |

The difference is 2%, and one binary varies by up to 25%. The newer code reads and writes the same
bytes, with 6% fewer requests. A profile suggested more time in `memmove`, but a count of the bytes
that each caller copied found no new copy. The last row's gain is within the noise too.

## Text kernels

`cargo bench -p stagedex-text` under `perf`, in microseconds a row. The machine was loaded (CPU
family 26), and unpinned runs differed by 50%, so the old and the new binary shared one core at the
same time. Each row compares two binaries of one such run.

| Change | Step | Before | After |
| --- | --- | --: | --: |
| Encode 16 lanes at a time, without branches, with AVX2 and BMI2 | Encoding | 0.64 | 0.46 |
| Prefetch the sort's destination 64 tokens ahead, not 24 | Sort | 0.55 | 0.46 |
| Also prefetch the cursor that locates it | Sort | 0.46 | 0.36 |
| Cache-line buckets of four slots, all prefetched just before their lookups | Split and lookup | 1.01 | 1.06 |
| The same, prefetched while splitting, and `ShortTerm` no longer packed | Split and lookup | 1.12 | 1.01 |
| All of them | All four | 2.49 | 2.01 |

- Most lists have under 16 postings, so the encoder's cost was the mispredicted exits of a dozen
  short loops for each list.
- The packed `ShortTerm` was stored as 8 and 4 bytes and loaded as 4 and 8. That failed store
  forwarding had half of the splitter's samples, yet removing it gained little: the samples moved to
  the prefetch, which probably waits for the TLB.
- The guess that 19% of the kernels would show as about 10% of the text build was wrong, or is
  hidden by noise. The idle machine has another processor, and was not profiled.

## Other changes

| Change | Result |
| --- | --- |
| Workers keep freed blocks of 32 MiB and more (`worker-memory.md`) | Page clearing was 12% of a profile of three builds, against 29% of one. That mixes in two warm builds. A cold build gains little, since its cost is the first use of each page, and the largest worker of a text build grew from 0.57 to 0.70 GB. |
| The same for every role, through mimalloc's variables | At 10M rows, append 3.5 s against 4.4 and 3.1, and `verify` 2.3 s against 3.2 and 2.4. No clear gain, so not kept. |
| An index's last task runs first, and text tasks rank below `partition` | `calibrate` ends at 3.5-3.9 s and not at 5.0-5.3 s. Text tasks are now the tail; the gain in total time was not isolated. |
| `up` plans reads of 128 KiB, not 256 KiB | Meant to drop the merge round at 10M rows on 32 cores. Not measured alone. At 5M the round remains, and requests rose from 11,200 to 16,400. |
| A task reads about 256 fragments at most | A build of 10,000 tiny appends: 5.7 to 2.6 s, loaded machine |
| An upsert or delete scans on up to 8 threads, and counts each fragment as at least 5,000 rows | With the second part alone, on that table: delete by key 2.4 to 1.1 s, upsert 0.50 to 0.35 s, loaded machine |
| `verify` decodes the files of a vector segment in parallel | Not measured alone |
| Tasks get four fifths of the limit after the base, not three quarters | 10M x 64 on one 512 MiB worker: 49.4 to 34.9 s. Two text tasks had missed by 8 MiB. |

## Headroom

- Transfers are about a fifth of the CPU: a read is copied four times between the store's file and
  the task. `object_store` offers no way to receive into the caller's buffer.
- Text parts of decreasing size would shorten the tail by an estimated 0.1 s, but larger first parts
  touch more new pages. Not tried.
- A two-pass radix sort would keep the text sort in the cache, at twice the memory. Not tried.
- The first build of a cold fleet took 27 s, against 18 to 21 s for later ones (40M rows, 32
  workers). First use of memory is the suspect.

The figures in `docs/build-performance.md` for table size, faults, operations and the memory of
1M x 768 are of commit `737a3ae`, before the last row of "Other changes". The memory figures of the
two skewed tables are from the loaded machine.
