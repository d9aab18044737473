"""Open bugs in the subject of `query_tier/test_freshness.py`."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import is_listening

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


@mark_known_issue("A109: a hung endpoint stops the polls of tables whose heads are on another")
def test_hung_endpoint_does_not_make_the_tables_of_another_stale(testbed):
    port = testbed.reserve_port()
    flags = [f"--data-dir={testbed.directory}/store-1", f"--listen=127.0.0.1:{port}"]
    hung_store = testbed.start_process("store", *flags, port=port)
    hung_store.wait_for_start("the listener", lambda: is_listening(port))
    testbed.environment["STAGEDEX_STORE_ENDPOINTS"] = f"{testbed.store.url},{hung_store.url}"
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node()

    def query_table(name):
        response = node.send_post(f"/v1/tables/{name}/query", {"consistency": "bounded"})
        assert response.status == 200, response
        return response.require_success()

    def create_table(name):
        assert coordinator.send_post("/v1/tables", {"name": name}).status == 201
        query_table(name)

    # With this many tables in use, the node lists the heads instead of reading each.
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_table, [f"table-{index}" for index in range(400)]))
    healthy_table = min(testbed.list_objects("data/heads")).rsplit("/")[-1]
    time.sleep(2)
    hung_store.pause()
    try:
        for _ in range(30):
            time.sleep(0.5)
            assert query_table(healthy_table)["staleness_ms"] <= 2000
    finally:
        hung_store.resume()
