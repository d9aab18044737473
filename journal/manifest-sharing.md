# Sharing fragments and shards between versions

## Problem

A table of 2 billion rows has about 80,000 fragments. Each commit cloned their list, compared it with
its chunks, and divided it into shards: on the leader, on the writer, and on every query node for the
version and for each preview. Scattered deletions rewrote nearly every chunk. This was found by reading.

## Design

- `FragmentList` holds blocks of 256 fragments that versions share. A comparison skips shared blocks.
- `ShardLayout` is derived from the last layout of any related manifest, and visits only the fragments
  that differ. It also has each segment's live rows, which `auto_index` needs after every commit.
- A query node builds the lookup tables only of the shards that it uses.
- A pushed delta lists changed fragments, not chunks. The cost: it needs its exact base, so a node that
  missed a push reads the manifest from the store.
- Added inline offsets go to a deletion log. Its entries refer to no file, so cleanup does not read it.
  An overlay of whole fragments was rejected without a measurement: outdated chunk entries would keep
  superseded files alive, or cleanup would need negative reference counts.

## Measurements

`stagedex-bench metadata --query-nodes 32 --workers 16 --duration 3s --fragments N`: 1.28 million rows
in 64 shards. Each column is one run, on a shared 32-core machine with a load average of up to 70, so
differences below about 50% mean nothing. The changes were not measured separately.

| Milliseconds | Before, 800 | After, 800 | After, 80,000 |
| --- | --: | --: | --: |
| Key query, median | 1.9 | 1.5 | 1.1 |
| Text query, median | 2.7 | 1.9 | 1.4 |
| Vector query, median | 27 | 21 | 13 |
| Append, median | 46 | 35 | 191 |
| Append, leader CPU | 12.0 | 5.9 | 7.4 |
| Append, CPU of all query nodes | 261 | 169 | 1,558 |
| Last task of a rebuild to its commit | 369 | 311 | 625 |

The earlier code has no result at 80,000 fragments, and 100 query nodes with 400 workers have not run.

## Resource lists and load plans

An append still cost the query nodes 9 times as much at 80,000 fragments. Each version and each preview
listed the resources of all of a node's shards, and each new list made the loader place them all again.

- A view takes each shard's lookup tables and resource list from the latest version or a preview, if the
  shard is equal there. Before, it compared only with the last snapshot, which during a rebuild is the
  preview with which an append has nothing in common.
- An announced demand whose list is that of the latest version shares its progress, so only the owners of a
  changed shard plan again. A table without queries is excluded, because its announcements omit columns.
- The loader and the plan use hash maps instead of B-trees.

They were measured together, with `--query-nodes 32 --workers 4 --duration 6s`, on 4 cores of a machine
with a load average above 100. Each column is one run, so it is not comparable with the table above.

| Milliseconds | 800 | 80,000 | Ratio |
| --- | --: | --: | --: |
| Append, median | 80 | 93 | 1.2 |
| Append, leader CPU | 6.6 | 5.5 | 0.8 |
| Append, CPU of all query nodes, about 40 of it idle | 133 | 137 | 1.0 |
| Last task of a rebuild to its commit | 695 | 3,011 | 4.3 |

A profile of the appends then showed about a tenth of the tier's time on the assignment's writer, which
visited every resource of every shard each second. It now keeps the size of an unchanged shard. That
change, and the one to `verify`, which searched all fragments for the first with each shared file, were not timed.

## What remains

- The time from the last task to the commit misses its target of 2. It was not profiled. During the
  rebuild the query nodes used 88 CPU seconds instead of 19, on the 4 cores that they shared.
- The owners of a changed shard still list and place all of their resources, and scattered deletions change every shard.
- Announcements go to every node. 100 query nodes with 400 workers have not run.
- In the first build of 80,000 fragments of 16 rows, with 16 workers, the one store ran out of file
  descriptors. The attempts were retried, and the build committed.
- A cleanup pass lists all of a table's objects, one page at a time on each endpoint. Listing the 256
  prefixes of `files/` in parallel would leave `metadata/`, which gains an object with each commit, so it
  was not built. That needs a log of garbage, as [K19](bugs/k19-archive-in-memory.md) needs a sweep in ranges.
