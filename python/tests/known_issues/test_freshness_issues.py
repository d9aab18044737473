"""Open bugs in the subject of `query_tier/test_freshness.py`."""

import time

import pytest

from . import mark_known_issue


@mark_known_issue("A11: without pushes, a query waits for the reads of a new manifest", strict=True)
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


@mark_known_issue("A11: the first query after a pause waits for a read of the head")
def test_first_query_after_a_pause_does_not_wait_for_a_slow_store(testbed):
    testbed.start_coordinator().create_table([{"id": 1}])
    node = testbed.start_query_node(store_proxy=True)
    node.store_proxy.delay_requests(2, "GET", "/head")
    node.send_query(consistency="strong").require_success()
    node.send_query(timeout_ms=500).require_success()
    node.pause()
    time.sleep(20)
    node.resume()
    response = node.send_query(timeout_ms=500)
    assert response.status == 200, response


@mark_known_issue("A11: the first query of an idle table waits for a read of the head", strict=True)
@pytest.mark.slow
def test_first_query_of_an_idle_table_does_not_wait_for_a_slow_store(testbed):
    testbed.start_coordinator().create_table([{"id": 1}])
    node = testbed.start_query_node(store_proxy=True)
    node.store_proxy.delay_requests(2, "GET", "/head")
    # An earlier query would keep the table in use for 10 minutes.
    time.sleep(80)
    response = node.send_query(timeout_ms=1000)
    assert response.status == 200, response
