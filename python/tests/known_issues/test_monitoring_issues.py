"""Open bugs of what monitoring reports."""

from query_tier import test_query_log

from . import mark_known_issue


@mark_known_issue("A111: only a coordinator counts the queries that it could not forward")
def test_history_of_a_query_node_counts_queries_that_were_not_forwarded(testbed):
    node = testbed.start_cluster()
    test_query_log.check_unanswered_queries(testbed.coordinator, node, node)
