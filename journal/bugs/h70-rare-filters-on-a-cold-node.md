# H70: Vector queries with a rare filter time out on a cold node

Found by an independent test by a model. It is a regression of the fix of [A8](a8-pages-depend-on-the-cache.md).

**Symptom.** On a shard of 9 million rows, with a cache of 32 MiB and a store latency of 50 ms, about 40 of 96 concurrent queries timed out at 30 s. Release 0.3.0 answers all within 9 s.

**Cause.** To return the hits of a loaded node, each query reads all addresses of the shard.

**Partial fix.** Up to 8 million rows, queries share and cache the row positions.

**Left.** Larger shards. One scan for concurrent queries was not tried. The fix of A8 stays, since different answers for one version are worse.

**Tests.** `cold_node_caches_the_row_positions_for_a_rare_filter`. `cold_node_caches_the_row_positions_of_a_large_shard` is expected to fail; it shows the cause, not the timeout.

**Fixed** by [format 3](../vector-format-3.md), whose records are in table order. `cold_node_reads_only_the_matches_of_a_rare_filter` replaces both tests.
