# Finding a key in a few reads

Key ranges prune nothing when keys are random, so an upsert or a delete of one key read the whole key column.

| Option | Why not |
| --- | --- |
| A Bloom filter or a sorted list for each fragment (not built) | A cold search reads one for each fragment: 2,000 at 50M rows. |
| A hidden scalar index (not built) | One segment for each shard, and no merges without `auto_index` or workers. |
| One sorted file of hashes that many fragments share | Chosen. As a derived file it needs no new rule for commits, restores or cleanup. |

The file names its fragments by a hash of their paths, so it can cover committed and uncommitted ones together. It takes 8 bytes a row.

Reads of an upsert, update or delete of one 16-byte random key, on a node that has cached only the manifest. There were 90 operations, between 30 upserts of 2,000 scattered keys (`one_random_key_takes_few_reads_after_many_upserts`):

| Rows | Median reads | Most reads | Most bytes |
| --: | --: | --: | --: |
| 500,000 | 14 | 16 | under 2 MB |
| 50,000,000 | 13 | 18 | 1.03 MB |

## What failed

- Merging only as much as the limit demanded left three fragments to scan, and one update read 2.35 MB. A merge now leaves a quarter of the limit, and a scan is charged for its footer and its rounding to blocks.
- At first a write covered only its own fragments, or only committed ones. The next one-row write then paid for a large upsert's fragment.
- Fragments of one row counted as sources. A one-row upsert then sometimes exceeded the limit and merged the whole table: 112 reads and 14 MB. The table above was measured before this fix, in runs that did not meet it.
- The test's reads differed between runs, because sources of equal size were ordered by their random paths. 150 runs passed, but 38 operations took 19 of the 20 permitted reads. Ordered by fragment id, 60 runs had identical counts, of at most 17.

## The rebuild writes the lookups

Through a real cluster, the first upsert after a compaction of 50M rows took **700 reads and 8.9 s**: the new fragments had no lookup, and their merge included the whole table. That would happen every night.

| Option | Verdict |
| --- | --- |
| Each compaction task writes a lookup | Not built: more than five tasks are again too many sources. |
| Merge in the background | Not built: it needs a commit of its own, which a table without `auto_index` must not get. |
| **A job of the rebuild, beside the indexes** | That upsert takes 47 ms. The job's two tasks took 6.6 and 8.1 s of two rebuilds of 21 s. |

It covers all overlapping fragments, so that a day's writes merge only with each other. On a fleet that rebuilds 50M random keys in under 10 s, its two tasks would be the longest; more would cost each search two reads apiece.

`python/benchmarks/key_operations.py` counts all GETs of the query node and the leader during an operation, so polls and the loading of the new version are included. These are single runs on an 8-core AMD EPYC, with a text and a scalar index. Each cell has the median and maximum reads, and the median MB, of 50 operations on keys of 16 digits.

| Operation | 500,000, cache of 4 MiB, after a compaction | 50M, cache of 256 MiB, first build | 50M, cache of 8 GiB, after a compaction |
| --- | --- | --- | --- |
| Get | 5; 13; 0.33 | 5; 6; 0.33 | 1; 2; 0.07 |
| Upsert | 9; 13; 0.21 | 8; 10; 0.34 | 11; **23**; 0.47 |
| Update | 10; 11; 0.27 | 9; 11; 0.40 | 12; **25**; 0.54 |
| Delete | 8; 16; 0.21 | 7; 9; 0.34 | 10; 18; 0.47 |
| A range of keys | 6; 15; **10** | **292; 834; 756** | 1; 2; 0.07 |

With a cache of 8 GiB, a get and a range take the same time: 3.8 ms at 500,000 rows, and 9.0 and 9.4 ms at 50M, with at most one read in the median. There, single writes were counted with up to 25 reads, and the first round at 50M with up to 72 reads and 186 MB in 0.11 s. The small cache showed no such first round, so that is probably the node's own loading.

## Merges at 2 billion rows

[H111](bugs/h111-key-lookups-inside-commits.md) changed which sources merge, and who merges them.

| Option | Verdict |
| --- | --- |
| A higher limit on the scan that a merge leaves (not built) | Any limit is below the size of some ordered file. |
| **Exempt the costliest set of sources with disjoint ranges** | A key has one of them at any size. Choosing the set by its count instead would let a file of two adjacent keys displace a large one. |
| The leader merges in a transaction of its own (not built) | It takes 512 MiB of the leader, and an update that only attaches files is stale after every write. |
| **`auto_index` merges what exceeds a constant** | It needs no new commit rule, and its tasks already run on the workers or, without any, in the leader. |
| No merge in any write (not built) | A search would scan every commit since the last run of `auto_index`, however far that falls behind. |

## Limits

Without `auto_index` or an index, the bound is amortized: the write that exceeds it reads the keys of the sources that it merges. Hashes cannot answer a range, so a node that does not hold the keys scans them. A lookup has at most 2^26 rows, because it is sorted in memory, so 2 billion random keys take at least 60 reads, in two concurrent rounds. Fewer need lookups that are partitioned by hash, and so a shuffle and a new format.
