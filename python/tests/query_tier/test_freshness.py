"""The version that a query reads."""

import time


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
