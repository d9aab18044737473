"""The version that a query reads."""

import time

from . import mark_known_issue
from .harness import TABLE, wait_for

NODE_RECORDS = "data/query-tier/v2/nodes"


@mark_known_issue("A10: a new process does not know a cut-off node whose record was deleted")
def test_dropped_table_is_not_served_by_a_node_that_the_creator_never_knew(testbed):
    node = testbed.start_cluster("--lease-timeout=2s", store_proxy=True, has_peer_proxy=True)
    coordinator = testbed.coordinator
    node.create_table([{"id": 1}]).search().execute()
    coordinator.send_query().require_success()
    node.store_proxy.refuse_requests()
    node.peer_proxy.block_all_processes()
    wait_for("the deletion of the record", lambda: not testbed.list_objects(NODE_RECORDS))
    coordinator.restart()
    coordinator.wait_until_ready()
    coordinator.connect().drop_table(TABLE)
    if coordinator.send_post("/v1/tables", {"name": TABLE}).status == 201:
        response = node.send_query(timeout_ms=3000)
        assert response.status != 200 or response.body["rows"] == []


def test_old_version_is_pinned_if_a_read_of_the_head_takes_over_three_seconds(testbed):
    table = testbed.start_coordinator().create_table([{"id": 1}])
    table.add([{"id": 2}])
    table.add([{"id": 3}])
    node = testbed.start_query_node(store_proxy=True)
    node.store_proxy.delay_requests(3.5, "GET", "/head")
    response = node.send_query(version=2, timeout_ms=40_000)
    assert response.status == 200, response
    assert response.body["rows"] == [{"id": 1}]


@mark_known_issue("A11: a store whose reads take over 10 s counts as unreachable")
def test_resumed_node_keeps_the_staleness_limit_if_reads_take_over_ten_seconds(testbed):
    testbed.start_coordinator().create_table([{"id": 1}])
    node = testbed.start_query_node(store_proxy=True)
    node.send_query().require_success()
    node.store_proxy.delay_requests(11, "GET", "/head")
    node.send_query(consistency="strong").require_success()
    node.pause()
    time.sleep(25)
    node.resume()
    assert node.send_query().require_success()["staleness_ms"] <= 1000 + 2 * 11_500


@mark_known_issue("A11: without pushes, a query waits for the reads of a new manifest")
def test_node_without_pushes_does_not_wait_for_a_slow_store(testbed):
    coordinator = testbed.start_coordinator("--lease-timeout=2s")
    table = coordinator.create_table([{"id": 1}])
    node = testbed.start_query_node(store_proxy=True, has_peer_proxy=True)
    node.send_query().require_success()
    node.peer_proxy.block_all_processes()

    def delay_metadata(request):
        if "/head" in request.path or "/metadata/" in request.path:
            time.sleep(2)
        return request.forward()

    node.store_proxy.handle_http = delay_metadata
    for key in range(2, 60):
        table.add([{"id": key}])
        response = node.send_query(timeout_ms=500)
        assert response.status == 200, response
        time.sleep(0.2)
