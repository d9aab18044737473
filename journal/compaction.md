# Compaction and erasure

**Problem.** After 30 nights of writes and rebuilds, a table had 605 fragments instead of 6 and twice
the bytes. A one-row upsert took 1,000 GETs, and a deleted row could still be read from the bucket.

**Decision.** Rewriting a fragment changes its rows' addresses, so every segment that covers it must
be replaced in the same commit. Only a rebuild of all indexes does that anyway, and `auto_index` does
for the smallest segments, so only those two compact. [Erasure](erasure.md) covers the rows that they miss.
The rewriting is the build's first job.

## What to rewrite

Each rebuild takes the oldest fragments that have deleted rows, up to a sixteenth of the table. A
rewritten fragment gets the highest id, so the ids are a queue, and no timestamps are needed. Sixteen
nights and 7 days of retention leave slack within 30 days.

A unit test runs the policy on metadata: 400 fragments of 98 MiB, and 365 nights that each delete
0.4% of every fragment and append 100 small ones. The worst night:

| Largest merged fragment | Stored / live rows | Fragments / those of a fresh table | Rewritten | Rebuilds that a deleted row survives |
| --- | --: | --: | --: | --: |
| 120 MiB, as writers use | 1.03 | 1.43 | 7.0% | 15 |
| **160 MiB** | 1.03 | 1.11 | 7.2% | 15 |

With the writers' limit, fragments that had shrunk to 70 MiB could never be merged.

The other jobs are planned from the new files, so compaction delays a rebuild by one task. Small
fragments alone therefore start one only if it removes a quarter of all fragments. Indexing the
sources under their future addresses would hide that delay, but every index type would need the
mapping. It was not built.

## Overlap

On 126 workers, a compaction of eight tasks delayed every stage by 4 s. If a compaction has fewer tasks
than the fleet has threads, the text and scalar jobs of the kept fragments now start with it, and the
new fragments get segments of their own. The vector job still waits, because a second segment would
double the lists that a query opens; text runs first anyway. A simulation checks this with a failover
and with a lost fragment. It has not been timed on a fleet.

A table of 12 MB fragments was also rewritten whole by its first rebuild, which took 11 s, and query
nodes then loaded all of its columns again. Fragments of 4 MiB and more are now merged only up to a
sixteenth of the table, or 1 GiB. That is too few to start a compaction of such a table. A rebuild of
2M x 768 on 8 cores took 4.9 s instead of 9.4, in one run each.

## Deletions during the build

The leader maps a source's new deletions by rank to the new fragments, and writes their deletion
files. The commit is stale if a source has lost further rows, and then delays the writers as for a
stale upsert. Making it stale after any change of rows would have been simpler, but then every append
would cost a second attempt.

## Updates that a compaction overtakes

The fault test found a BM25 score 1.1% too low. Replaying its history showed exact scores until an
`update` committed just after a compaction. That update had merged its rows again and committed the
first copies as deleted, but with their segments, so the statistics counted rows that no version had.
A concurrent upsert, and an upsert that repeats a key, had the same effect. A writer now builds the text
segments of such a fragment again, without its discarded rows. Starting the whole update over would
have repeated all of its work for one changed row, and would not have fixed the upsert.

A search without a text index counts every row of the data files, so it still counted those copies.
An update of at most 1 MiB of merged rows therefore does start over, and stores none. A larger one
keeps them, because small writes could starve it. Recording them in the fragment would cover that
case too, but needs a new stored field. The cost of starting over was not measured.

## Builds of other indexes

Such a build covers the sources too. The plan was that it redoes the parts whose sources were
replaced. But with striped shards every segment covers a source, so it would redo everything, and if
it committed first, the rebuild would have to build an index that nobody asked it for. Instead the
two are ordered: the later one waits for an earlier one that compacts, and does not compact beside an
earlier one. The commit still refuses a segment of a replaced fragment, in case a lost log breaks that
order.

A restore of only the indexes keeps the vector and scalar segments that cover replaced fragments. At
first it kept the text segments too, but then each rewritten row counted twice in the BM25 statistics.
It now builds those again, which with striped shards is most of the text index.

## Checks

Each rule was removed in turn:

| Removed | Model check | Simulation |
| --- | --- | --- |
| Staleness | Rows differ from a serial execution | The same |
| A compaction counts as a change of rows | Passed, so it now has a property that no upsert fails | A delete fails |
| No remaining segment of a source | A segment covers a compacted fragment | Not run |
| No later segment of a source | The same | Not run |
| `auto_index` does not compact beside a build | It refuses the build | The same |
| The order of builds | Not modelled | A build is refused |

## A year of nights

`python/benchmarks/nightly_rebuilds.py --rows 700000` ran once, for 21 minutes, on an 8-core AMD EPYC with the store in
memory. Keys are random strings. Each night appends, upserts and deletes 2,800 rows each, and rebuilds. None of
68,841 queries failed, and the 1,194,304 final keys were the expected ones. Five further nights then alternated with a
fresh table of the same rows, whose rebuild has nothing to compact. The target for each ratio was 1.3.

| Median (range) | Aged | Fresh | Ratio |
| --- | --- | --- | --: |
| Bytes of the latest version, MB | 414 | 412 | 1.00 |
| CPU time of a query, ms | 4.7 (4.1 to 5.0) | 4.8 (4.6 to 5.2) | 0.98 |
| One-row upsert, ms | 35 (33 to 38) | 35 (33 to 43) | 0.97 |
| The first upsert after a rebuild, ms | 31 (29 to 41) | 39 (19 to 48) | 0.81 |
| Rebuild, s | 2.31 (2.22 to 2.50) | 2.12 (2.06 to 2.85) | 1.09 |

An earlier run of 16 nights on 1M rows missed the target twice. The first upsert's ratio was 5.3, which
[the rebuild's key lookups](key-lookup.md) fixed. The rebuild's was 1.31 (1.82 s against 1.39 s): one compaction task of 0.3 to
1 s precedes the indexes, so the ratio is worse for a shorter rebuild. It was 1.35 at 100,000 rows on a loaded machine.

**What compaction adds.** In the aged table it took 5% of the tasks' time. On 50M rows without vectors, on the same machine,
it took the first 3.4 and 4.8 s of two rebuilds whose tasks ended after 21 s. The first builds' had ended after 18.3 and 14.6 s.
The aged table has three fragments, so each night rewrites far more than a sixteenth; only the unit test above
covers the even spreading. A purge that rewrote all 500,000 rows of a generated table took 1.9 s of a rebuild of 5.2 s.

**Erasure.** Eight rows were deleted 16 nights before the end. After the older versions had been swept, a search of all
files of the store found their vectors 8 times and their keys 24 times. After those nights it found neither.
