# Planning only what a commit changes

**Problem (H115).** For each commit, a query node listed all resources of the changed shard, which are one for each column of each data file, and placed all of them again. It did so several times: for the announcement, the commit, and two timers. That held a mutex on a runtime thread, and took 40 µs for each data file.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Run the same plan on a blocking thread | The CPU time stays, and each commit waits for it. |
| Skip the plan while everything fits | The user's vector column never fits. |
| One resource for all columns of a block of files | A change of one file would load its whole block again. |
| Freeze whole groups of resources | Columns are placed by size, so the last ones that got room are spread over all groups. |
| **Shared groups for the listing, and a set of settled resources for the plan** | Chosen |

## Design

**Groups** (`resource_group.rs`). The search crate names each group by a hash of what determines it, and lists it only if no view of the table holds it. A row block has separate groups for its files, vector columns, derived files, deletions and codes, so a delete lists only deletions, and a partial rebuild shares the others. A segment's files are one group. Its filter structures have no key, and are listed for each view.

**Settled resources** (`settled_set.rs`). A resource that is loaded as planned, or a column without room, leaves the planner's input, and its footprint leaves the capacity. The planner is unchanged. The last 1/128 of the capacity that a full plan gave out, and the first 1/128 that it refused, never settle. A full plan follows when half of that margin is displaced, when more than the margin is free while a settled column lacks room, or when a resource that searches need has no room.

## Results

CPU time of the query node for one request, in ms. These are three alternating runs of release builds without LTO, on two cores of a busy machine, with files of 2,000 rows and 10 columns. At 3,000 files, some columns had no room.

| Data files | Request | Before | After |
| --: | --- | --- | --- |
| 300 | One-row append | 14, 18, 18 | 11, 8, 11 |
| 3,000 | One-row append | 153, 122, 100 | 22, 19, 34 |
| 300 | One-row delete | 15, 17, 19 | 9, 9, 12 |
| 3,000 | One-row delete | 121, 108, 94 | 14, 13, 11 |

The two parts were not measured apart, since the second needs the first. The tester's script once gave 144 ms after the change. It waits 5 s for loading, which took 7 to 10 s on that machine; the runs above wait until it has ended. The latency of queries was not measured, because of the machine's load.

## What remains

- The lookup tables of a changed shard, and the keys of its groups, still visit each data file: about 4 µs a file for an append. A third of the profile is XXH3 without inlining.
- While a resource that searches need has no room, each plan is a full one, as before. That is so during a rebuild on a node that holds only one version.
- Up to 1/128 of the cache can hold a column of lower priority than one that lacks room, or stay free.
