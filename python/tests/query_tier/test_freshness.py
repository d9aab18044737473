"""The version that a query reads."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import is_listening, wait_for


def test_old_version_is_pinned_if_a_read_of_the_head_takes_over_three_seconds(testbed):
    table = testbed.start_coordinator().create_table([{"id": 1}])
    table.add([{"id": 2}])
    table.add([{"id": 3}])
    node = testbed.start_query_node(store_proxy=True)
    node.store_proxy.delay_requests(3.5, "GET", "/head")
    response = node.send_query(version=2, timeout_ms=40_000)
    assert response.status == 200, response
    assert response.body["rows"] == [{"id": 1}]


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
            # A loaded machine is a slow store, so the table's simulation checks every single answer.
            wait_for(
                "a fresh answer", lambda: query_table(healthy_table)["staleness_ms"] <= 1000, 300
            )
    finally:
        hung_store.resume()
