# K22: four tests of the query engine failed now and then

Found by running ten copies of the suite at once.

| Test | Cause | Fix |
| --- | --- | --- |
| `node_without_its_files_leaves_them_to_other_nodes` | [K13](k13-failover-to-partly-loaded-replica.md) | In the product |
| `query_times_out_and_a_later_one_succeeds` | A timeout polls its work first. If the thread that drives the timers waits for a core, a query can end long after `timeout_ms`, and succeed. | In the product: the engine compares the clock with the deadline |
| `large_scan_is_not_hedged_while_its_peers_are_briefly_unresponsive` | It bounds all bytes that node `d` ever read. In the failure that was traced, `d` had read a third shard's worth before the faults began, and no task had gone to the store. The four nodes joined together, and an assignment among three gives a node three shards. | In the test: `d` joins once the others are ready. The assertions are unchanged. |
| `cold_query_reads_ranges_once_and_gives_the_warm_answer` | It queries an old version on a node that has just started. A node loads the highest version that it has seen, so it loaded that one if the query came before its first view of the head. | In the test: it waits until the node is ready. The assertions are unchanged. |

The third failed in 2 of about 550 runs. The second did not fail in 2,000, so `query_times_out_although_its_timer_is_late` shows its cause with timers that fire late; it failed without the fix. With ten suites at once, the first three then passed 200 of 200 runs, which showed the fourth in 5.

**Cost.** A query that ends after its `timeout_ms` always gets the documented 503, where it sometimes got its rows.
