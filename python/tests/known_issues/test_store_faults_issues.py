"""Open bugs under faults of the store, its token service and local disks."""

from harness import poll_until
from harness.proxies import create_store_error

from . import mark_known_issue

STORAGE_FULL_STATUS = 507


def refuse_for_full_disk(_request):
    return create_store_error(STORAGE_FULL_STATUS, "InsufficientStorage")


@mark_known_issue("H121: a query node serves only after it has written its registration")
def test_query_node_starts_on_a_store_that_accepts_no_write(testbed):
    testbed.start_coordinator().create_table([{"id": 1}])
    proxy = testbed.create_proxy(testbed.store)
    proxy.intercept_requests("PUT", "", refuse_for_full_disk)
    node = testbed.start_query_node(store_proxy=proxy, must_be_ready=False)
    assert poll_until(lambda: node.send_post("query", {}, timeout=3).status == 200, 15)
