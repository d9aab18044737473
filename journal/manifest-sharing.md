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

## What remains

An append still costs the query nodes 9 times as much at 80,000 fragments. It has not been profiled. By
reading, each node lists all resources of its shards again for every version and preview, and
`Loader::update_plan` places them all again. Announcements also still go to every node.
