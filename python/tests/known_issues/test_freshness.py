"""The version that a query reads."""

import time

import pytest

from . import mark_known_issue
from .harness import TABLE, require_condition


@mark_known_issue("A10: a node without the store serves a dropped table")
@pytest.mark.parametrize("receives_pushes", [True, False])
def test_dropped_table_is_not_served_after_its_name_is_reused(testbed, receives_pushes):
    node = testbed.start_cluster("--pin-ttl=30s", store_proxy=True, has_peer_proxy=True)
    node.create_table([{"id": 1}]).search().execute()
    time.sleep(1)
    node.store_proxy.refuse_requests()
    if not receives_pushes:
        node.peer_proxy.block_all_processes()
    testbed.coordinator.connect().drop_table(TABLE)
    testbed.coordinator.create_table()
    response = node.send_query(timeout_ms=3000)
    assert response.status != 200 or response.body["rows"] == []


@mark_known_issue("A11: each read of the head times out after 3 s")
def test_strong_query_succeeds_on_a_store_with_a_latency_of_over_3_seconds(testbed):
    node = testbed.start_cluster(store_proxy=True)
    node.create_table([{"id": 1}]).search().execute()
    node.store_proxy.delay_requests(3.5)
    version = testbed.coordinator.send_post("append", [{"id": 2}]).require_success()["version"]
    response = node.send_query(consistency="strong", timeout_ms=20_000)
    assert response.status == 200
    assert response.body["version"] == version


@mark_known_issue("A11: a poll of several reads counts as one latency of the store")
def test_node_without_pushes_is_at_most_one_second_stale(testbed):
    node = testbed.start_cluster(store_proxy=True, has_peer_proxy=True)
    node.create_table([{"id": 1}]).search().execute()
    node.peer_proxy.block_all_processes()
    # The limit is 1 s up to a latency of 500 ms.
    node.store_proxy.delay_requests(0.45)
    commit_times, staleness = {}, []

    def append_row():
        version = testbed.coordinator.send_post("append", [{"id": 2}]).require_success()["version"]
        commit_times[version] = time.monotonic()

    testbed.repeat_call(0.3, append_row)
    deadline = time.monotonic() + 18
    while (query_time := time.monotonic()) < deadline:
        # The filter excludes every data file, so that no query waits to read one.
        version = node.send_query(filter="id < 0").require_success()["version"]
        staleness.append(query_time - commit_times.get(version + 1, query_time))
        time.sleep(0.02)
    require_condition(len(commit_times) >= 3, "3 commits")
    assert max(staleness) <= 1
