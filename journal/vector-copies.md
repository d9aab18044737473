# Copies of a vector search's hits

## The problem

"Ties are in key order, also at the cut-off." But each shard's search is approximate, and forms its own leaves, so one shard
could return a row while another missed its exact copy with a smaller key ([A4](bugs/a4-copy-in-another-segment.md)). The
merge cannot notice that: it sees a tie only if the copy was found. Ordinary queries were to pay at most 2%.

## Options

Only the last was built. The figures of the others are arithmetic for 2 billion rows in 64 shards.

| Option | Why not |
| --- | --- |
| A second round if the hits have a tie | It passes a test with many copies, and misses a rare copy, which is the usual kind. |
| A second round for every query | One more request to each shard, and a second tail of latency |
| Every shard scans the same rows | Whole partitions are 4 to 8 times the work. Leaves in the model would be a new index. |
| A response has a Bloom filter of the probed partitions | Over 100,000 rows in each response |
| Each node has a filter of the table | 2.5 GB a node, to be loaded with each rebuild |
| A writer looks up its rows in the build's hashes | One store read for each row, and concurrent appends still miss each other |
| Each owner compares the appended rows of all shards with its own | Every append loads something on every node |
| **The build marks copies, and a last round looks up the hits that may have one** | |

## The design

- **Marks.** A partition task already has a hash of each row's 8-bit code. It marks the rows whose hash occurs twice in a
  partition, and writes 10 bytes for each distinct hash. All shards now have the same buckets, so a task of the stage `copies`
  reads one section from each shard. A partition that is spread over several buckets has all its rows marked. The directory
  stores the marks as a bitmap. At 15,000 rows a partition, a collision marks 4 rows in a million.
- **Only the build that trains a model marks.** A segment that reuses it cannot know the other segments, so its hits are always
  looked up. An older hit is looked up only if its key exceeds the smallest key of such a segment.
- **The lookup** compares two words of each entry of one partition with the hit's. A match gets its value as in a search, and
  counts only if that equals the hit's value. So the round adds nothing but ties, and no round follows it.
- **Code filters.** The first version asked all shards. With random keys, or after one upsert, nearly every hit has a larger key than
  some appended row, so an independent review by a model saw the round in 300 of 300 queries after 20 appended rows. A lookup now
  returns a hash table of each small segment's codes, and the receiving node caches it. A replicated file was rejected, because every
  node would load something for every write, also of a table that never needs it. A Bloom filter of 2 bytes a row was rejected, because
  a query tests 10 hits against hundreds of segments.
- A shard first looks up without the query's filter, and evaluates that only if it finds a copy.
- Hybrid and boosted queries skip it, since copies do not tie in their scores.

At first the last tasks read every file of marks, which gave them over 1,024 inputs at 4 shards. Over 48 are now merged, as reports are.

## Measurements

4 million rows of 64 dimensions in 4 shards on 8 nodes, as a development build on 4 shared cores. Queries were sent one at a
time, and divided by whether their profile has the round. Three alternating runs:

| | Without the round | With it |
| --- | --- | --- |
| Queries, after the build | 1,000 of 1,000 | 0 |
| After 1.5% more rows | 2,593 of 3,000 | 407 |
| CPU ms of all nodes, idle time included | 10.0; 7.5; 9.0 | 11.7; 9.9; 11.9 |
| Median ms | 8.0; 6.8; 7.9 | 10.0; 8.8; 10.5 |

A shard's lookup takes 0.05 ms, and the rest is the request. So 1.5% of appended rows cost this small tier 2 to 4%. With
[0.06 ms for a request](shard-request-cost.md) and 1.2 ms for a search, it would be 0.7%, which is an extrapolation. The effect on
a fleet's p99 was not measured. The stage `copies` took 0.7, 0.9 and 1.6% of the build's task time, and ended 36 to 48 ms after the
last partition task.

Those figures have ascending keys, for which filters change nothing. The next have 160,000 rows with random text keys in 4 shards on 2
nodes. Each cell has the queries with a round, and the CPU ms of two runs, which include the search of the appended segments. The
first version's figures are the review's.

| | After the build | 20 more rows, first version | 20 more rows | 1.5% more |
| --- | --- | --- | --- | --- |
| Limit 10 | 0 of 300; 3.3, 3.2 | 300 of 300 | 1 and 0; 3.5, 3.4 | 42 and 41; 3.9, 3.9 |
| `LIKE` without an index | 0 of 30; 21.0, 20.7 | 43, 51 | 0; 22.7, 22.3 | 4; 22.7, 25.3 |
| Limit 1,000 | 0 of 20; 8.5, 7.5 | | 20; 11.0, 11.5 | 20; 13.5, 14.5 |

**The limit of 2% is met only until rows are written.** A hit that was written since the build must be compared with the built
segments, whose filters are too large to replicate, so ten times the written share of the queries take the round. A task of the leader
that compares later segments with the build's hashes would end that.

## Scanned rows

A row that no segment covers gets its exact distance, and its indexed copy an estimate, so the two did not tie.

| Option | Why not |
| --- | --- |
| Rank by the original vectors if a scanned row is within the error of an indexed one | It was [undone](bugs/a4-near-duplicates.md#a-fix-that-was-undone), since it reads the store for unrelated rows. |
| Give every scanned row its estimate | It loses precision, most of all for rows that the model does not describe. |
| **Encode the near scanned rows, and give indexed rows with the same estimate their exact value** | |

The encoder is the build's, so a scanned hit also gets the code by which the last round finds a copy that the search missed. Three details came from tests:

- Scanned rows with one estimate and different distances are near-duplicates, and no indexed row takes their value. The first version ranked all hits by the original vectors if an indexed row had that estimate too. An independent test by a model then saw 100 queries read 1.7 GB, and most of those of limit 1,000 fail in an outage. Only a lookup still reads indexed vectors: those of its matches, if the estimate is imprecise or the search has read some.
- A scan keeps ten rows beyond the limit. At a limit of 1, the copy of the best estimate was otherwise lost.
- Looking up every scanned hit gave hybrid queries a second round. They now look up only those whose copy a search has found, so they differ from vector queries only by missed copies, as before.

Of 160 generated tables with up to half of their rows unindexed, and 150 queries each, none had a copy out of order with that first version. Without its exact ranking, 3 of the first 100 have one to three such queries. All three have sparse rows, half of which are unindexed, so that distinct ones share an estimate.

A staged index of 40,000 rows of 768 dimensions in 2 shards, with 300 unindexed rows, in one run of a development build on shared cores:

| Mean of a query | Limit 10 | Limit 1,000 |
| --- | --- | --- |
| Search and scan, ms | 1.14 | 7.08 |
| Encoding, ms; rows | 0.009; 0.045 | 0.34; 7.1 |
| Lookup in the shards, ms | 0.001 | 0.05 |
| Store reads of a loaded node, before and after | 0; 0 | 0; 0 |
| Those of a node without a cache | 42; 42 | 51; 59 |

Without unindexed rows, the searches read the same bytes as before. A query's cost estimate omits the encoding, which takes 0.05 ms for each near scanned row.

**Left.** A scanned row does not tie with its indexed copy if another scanned row has the same estimate and another distance. A shard needs a segment of format 3 to encode with. A hit can still lack its scanned copy if over ten scanned rows lie between the estimate and the distance.

## Not done: near-duplicates

Rows that differ by about 10^-5 can have equal codes. They then get one distance, which is right within the codes' error, and are in
key order. Ranking every such tie by the original vectors takes a few lines, but exact copies look the same. Each query with a
copy among its hits would then read the store, unless the nodes have room for the vector column.

A hash of the original vector would tell them apart, and would also spare exact copies the reads of
[H31](bugs/h31-exact-ranking-in-an-outage.md). It must be in the record and in the refine file, since a rebuild with a projection
reads no vector. That changes both formats, and tables of near-duplicates would still read the store more often.

For 0.6.0 the hash was designed but not built:

- Nodes of 0.5.0 derive the length of both kinds of record from the dimension, so the hash cannot go into them without a new storage format. It would be a third derived file of each fragment, which writers, imports, compaction and builds write, and which nodes load, verify and clean up. The file of each small write is one more object.
- Existing fragments would get it only from a rebuild that reads all vectors again, and until then both rules would have to coexist.
- It does not close the three bugs. Near-ties by chance and the small products of [H46](bugs/h46-small-products-in-an-outage.md) need the vectors with any hash. Near-duplicates would newly need them, so queries that now succeed in an outage, with distances that are right within 1%, would fail.

No stored value can replace it. Without a projection, a record has only the code and 14 bits of its step's mantissa.
