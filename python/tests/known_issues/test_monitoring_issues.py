"""Open bugs of what monitoring reports."""

from harness import create_products, poll_until, require_condition

from . import mark_known_issue


@mark_known_issue("A111: the history counts only the queries that a query node has seen")
def test_history_counts_queries_that_the_coordinator_could_not_forward(testbed):
    node = testbed.start_cluster()
    coordinator = testbed.coordinator
    node.create_table(create_products(0, 10))
    coordinator.send_query(limit=1).require_success()
    node.pause()
    statuses = [coordinator.send_query(limit=1, timeout_ms=500).status for _ in range(5)]
    node.resume()
    require_condition(statuses == [503] * 5, f"five failures, got {statuses}")

    def count_failures():
        intervals = coordinator.get_body("/v1/cluster/queries")["intervals"]
        return sum(interval["failed_count"] for interval in intervals)

    assert poll_until(lambda: count_failures() == 5, 12)
