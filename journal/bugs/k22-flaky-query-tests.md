# K22: three tests of the query engine failed now and then

Found by running ten copies of the suite at once.

| Test | Cause | Fix |
| --- | --- | --- |
| `node_without_its_files_leaves_them_to_other_nodes` | [K13](k13-failover-to-partly-loaded-replica.md) | In the product |
| `query_times_out_and_a_later_one_succeeds` | A timeout polls its work first. If the thread that drives the timers waits for a core, a query can end long after `timeout_ms`, and succeed. | In the product: the engine compares the clock with the deadline |
| `large_scan_is_not_hedged_while_its_peers_are_briefly_unresponsive` | It bounds all bytes that node `d` ever read. In the failure that was traced, `d` had read a third shard's worth before the faults began, and no task had gone to the store. The four nodes joined together, and an assignment among three gives a node three shards. | In the test: `d` joins once the others are ready. The assertions are unchanged. |

The third failed in 2 of about 550 runs. The second did not fail in 2,000, so `query_times_out_although_its_timer_is_late` shows its cause with timers that fire late; it failed without the fix.

**Cost.** A query that ends after its `timeout_ms` always gets the documented 503, where it sometimes got its rows.
