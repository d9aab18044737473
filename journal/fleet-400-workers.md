# The brief's test and the writes of 2.2 billion rows, on 400 workers

## Questions for separate machines

Written before the cluster started. The gains of [the build's placement](fleet-critical-path.md) and of [more shards](loading-shards.md) come from models, since one machine has neither 400 cores nor a link for each node.

1. Does a rebuild of 50 million rows of 64 dimensions commit within 20 s, at a p99 of 50 ms under 5,000 queries a second? Release 0.5.0 runs alternately on the same machines.
2. What do 8 shards cost a query there?
3. At 2.2 billion short rows, do 256 clients commit 500 one-row upserts a second with a p99 of 2 s, also during a rebuild (H111)? Is a word of every row answered (H112)?

The fleet is that of the earlier figures: 100 machines of 4 cores with four one-thread workers each, 48 stores of 2 cores, and 24 query nodes, 3 coordinators and a client of 8. The limit is 280 core-hours.
