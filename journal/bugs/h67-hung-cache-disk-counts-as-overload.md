# H67: one node's hung cache disk gives 429 to queries of healthy nodes

Found by an independent test by a model, in 0.3.0 too. Open. It is related to [H23](h23-hung-cache-disk.md) and [K13](k13-failover-to-partly-loaded-replica.md).

**Symptom.** The cache disk of one of three query nodes hung under about 70 queries a second, and the node stayed ready. In the first 25 s, only two queries failed, both by a timeout on that node. Around a rebuild and a restore, 29 of 1,484 got 429: 5 on each healthy node, 8 on the coordinator and 11 on the faulty node.

**Cause.** A job that is blocked in `DiskExtent::read_range` keeps its thread and its permit. The cheap queue stops, and `Queue::check_overload` refuses further tasks as `Overloaded`. In that run the faulty node counted 2,124 refusals, and the other two none. `Session::run_group` repeats a refused task only after a first attempt, and only on a replica that adds no reads of the store. That hides most refusals, but not those while the other replica is loading or partly loaded.

**Why it is open.** It was found too late to test a change of the overload rules, so no fix was tried. These were considered:

- Repeating every refused task would send a real overload to the store, and undo K13.
- Withdrawing the shards of a node with a stalled read could take a sole node, or all nodes with slow disks, out of service.
- The most promising: track blocking reads as H23 tracks writes, and refuse with `Unavailable` once one is older than a lease timeout. Other nodes would then read the store. It adds a lock to each such read, and leaves the 429s of the first lease timeout.

**Test.** `test_healthy_node_answers_while_the_cache_disk_of_the_only_whole_replica_hangs`, expected to fail. It failed with 429 in 3 of 3 runs. It passes without the hang, and if the faulty node is stopped. A first version with two whole replicas and no commit passed despite the hang.
