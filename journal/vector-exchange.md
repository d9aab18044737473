# The shuffle's exchange under skew

**Problem.** The task graph is fixed before any row is read, yet half of the rows may be one vector, and a reused model may never have seen them. Memory must stay bounded anyway.

| Option | Verdict |
| --- | --- |
| Size buckets from the sample only | Balances time, but guarantees nothing about rows that the sample missed |
| Cap what each shuffle task sends to a bucket | Scatters every partition of a sorted table over many files |
| Size buckets from the sample, and let every task stream | Chosen |

A partition heavier than a bucket is spread over several by a hash of the address. A task that receives more than `batch_bytes` writes what it has and continues, so a partition may have several lists. A test sends 100,000 copies of one vector through a model that never saw the skew, with 1 MiB of task memory.

Offsets are at the start of each exchange file, not in task outputs, so the coordinator never holds producers x consumers of them. The price is a second, small read for each pair.

One merge round of whole objects cannot reach 4 MiB reads at 2 TB within a task's memory, so merge rounds also split the range of buckets, recursively. A test plans 2 billion x 768 and checks that it stays under 50,000 tasks and 100 inputs a task on average. These options were reasoned about, not timed.

## Exact reads instead of a merge round

**Problem.** Efficiency from 16 to 200 workers was 74%. Beyond 128 shuffle tasks a merge round moved every row twice more. It existed because a section was expensive: one request for its offsets and one for its rows, each rounded to the store's checksum blocks of 64 KiB. At 200 workers a section has 58 KB, and a build without the round had taken 14.6 s for the partition stage alone.

A file of at most 512 sections now has its section lengths in its task's output, and a checksum at the end of each section. A section is one request of its own length. That gives up the rule above that the coordinator holds nothing for each pair, so the lengths are padded to units that take one byte each: a lease at 200 workers has about 320 KB. A section that fails its checksum is read again through the file's own checksums, which tell damage in transit from damage in the store.

These are builds of 40M rows with three indexes on 64 workers and 32 stores, with even [placement](endpoint-placement.md) unless noted. Differences under 0.7 s are noise.

| Variant | Shuffle x partition tasks | Seconds | GB moved | GETs |
| --- | --- | --- | --: | --: |
| Before, placed by hash | 192 x 128, merged | 18.9, 18.0, 17.6 | 63 | 37,000 to 43,000 |
| Before | The same | 18.5 | 63 | 42,000 |
| Exact reads alone | The same | 17.4 | 62 | 33,000 |
| **No merge round** (chosen) | 192 x 128 | 14.5, 13.6, 14.5 | 52 | 52,000 |
| Fewer, larger tasks | 128 x 64; 192 x 64 | 15.3; 15.7 | 53 | 37,000; 41,000 |
| As many sections for each worker as at 200 workers | 576 x 128 | 14.3 | 53 | 103,000 |
| Partition tasks no more urgent than text | 192 x 128 | 15.3; 14.7 | 53 | 53,000 |
| Text as urgent as the shuffle | 192 x 128 | 14.3, 13.7, 14.4, 13.7 | 53 | 53,000 |
| Text parts of half the size; of two thirds, and as urgent | 192 x 128 | 13.7; 13.3 | 53 | 53,000 |
| 16,658 tasks: before; after | Merged | 25.9; 22.6 | 89; 86 | 124,000; 98,000 |

**A wrong guess** was that requests would be the next limit, and that the plan should use fewer tasks. Twice the requests cost nothing measurable, and larger tasks lengthened the tails. Priorities made no difference, also on 16 workers (15.1 cold, 12.5 and 14.2 s, against 13.7 and 13.4 s with urgent text). Smaller text parts may gain half a second, but every text query pays for each part, so they stay.

A partition task now reads up to 1,024 such sections if they have at least 1/128 of `--min-read-size`, which keeps the requests linear in the bytes. The plan for 2 billion x 768 thereby loses its second merge round, and 3.4 TiB of its traffic. The next step would be for the leader to send each consumer only its own lengths, which would lift the limit of 512 sections.
