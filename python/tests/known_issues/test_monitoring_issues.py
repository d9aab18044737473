"""Open bugs of what monitoring reports."""

from harness import create_products, wait_for
from query_tier.test_query_log import sum_history

from . import mark_known_issue


@mark_known_issue("A111: the history of a query node ends with its process", strict=True)
def test_history_has_the_queries_of_a_restarted_node(testbed):
    node = testbed.start_cluster()
    node.create_table(create_products(0, 10))
    node.send_query(limit=1).require_success()
    wait_for("a complete interval", lambda: sum_history(testbed.coordinator, "query_count"))
    node.restart()
    assert sum_history(testbed.coordinator, "query_count") > 0
