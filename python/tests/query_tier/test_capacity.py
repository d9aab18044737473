"""Commits, rebuilds and impaired nodes leave the tier the capacity that its queries need."""

import threading
import time

import numpy as np
import pyarrow as pa
from harness import (
    create_products,
    list_paths,
    poll_until,
    require_condition,
    wait_for,
)
from known_issues.tables import append_parts, wait_until_loaded
from stagedex import ScalarIndex, TextIndex

from .test_query_tier import INDEXES


def test_tier_has_loaded_a_large_delete_beside_an_append_at_its_commit(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    testbed.start_worker()
    table = coordinator.create_table()
    # The deletion files exceed the 4 MiB that a commit sends to the query nodes itself.
    shops = np.random.default_rng(0).integers(0, 2, 8000, np.int8)

    def create_part(index):
        return pa.table({"id": np.arange(8000) + index * 8000, "shop": shops})

    append_parts(coordinator, table.name, 600, create_part)
    table.create_index(ScalarIndex("shop")).wait()
    node = testbed.start_query_node(store_proxy=True)
    node.send_query(filter="shop = 0", consistency="strong").require_success()
    wait_until_loaded(node)
    read_paths = set()

    def record_slow_read(request):
        time.sleep(0.05)
        read_paths.add(request.path.removeprefix("/stagedex/"))
        return request.forward()

    node.store_proxy.intercept_requests("GET", "/files/", record_slow_read)
    with coordinator.store_proxy.hold_first_response("PUT", "/files/") as has_arrived:
        delete = testbed.start_thread(table.delete, "shop = 1")
        wait_for("the first file of the delete", has_arrived.is_set, 120)
        table.add([{"id": -1, "shop": 0}])
    delete.result()
    loaded_paths = read_paths.copy()
    deletion_paths = list_paths(table, "deletion")
    require_condition(deletion_paths, "deletion files")
    missing_count = len(set(deletion_paths) - loaded_paths)
    assert missing_count == 0


def test_delete_does_not_wait_for_the_text_index_of_a_restarted_node(testbed):
    # The wait for a stalled owner would otherwise end by itself.
    coordinator = testbed.start_coordinator("--lease-timeout=10m", "--max-publish-wait=10m")
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 10_000), TextIndex("title"))
    index_paths, proxy = list_paths(table, "index"), testbed.create_proxy(testbed.store)
    has_arrived, is_released = threading.Event(), threading.Event()

    def hold_index_read(request):
        if request.path.removeprefix("/stagedex/") in index_paths:
            has_arrived.set()
            is_released.wait()
        return request.forward()

    node = testbed.start_query_node(store_proxy=proxy)
    table.add(create_products(10_000, 1))
    node.stop()
    proxy.intercept_requests("GET", "/files/", hold_index_read)
    node.start()

    def is_node_loading():
        nodes = coordinator.get_body("/v1/cluster")["query_nodes"]
        return has_arrived.is_set() and any(it["health"] == "healthy" for it in nodes)

    try:
        wait_for("the restarted node to load", is_node_loading, 120)
        assert poll_until(testbed.start_thread(table.delete, "id = 1").done, 120)
    finally:
        is_released.set()
    response = node.wait_until_ready().send_query(text="item1 item2", consistency="strong")
    assert [row["id"] for row in response.require_success()["rows"]] == [2]


def test_missing_index_file_of_an_idle_table_ejects_no_node(testbed):
    # A load counts as stalled after this time, and a failed one is retried after 30 s.
    coordinator = testbed.start_coordinator("--lease-timeout=25s")
    testbed.start_worker()
    coordinator.create_table(create_products(0, 1000), TextIndex("title"))
    idle_table = coordinator.create_table(create_products(0, 1000), *INDEXES, name="idle")
    missing_path = list_paths(idle_table, "index")[0]
    testbed.open_bucket().delete_file(missing_path)
    read_times = []

    def record_slow_read(request):
        read_times.append(time.monotonic())
        # The node diagnoses itself while this read is pending.
        time.sleep(1)
        return request.forward()

    proxy = testbed.create_proxy(testbed.store)
    proxy.intercept_requests("GET", missing_path, record_slow_read)
    node = testbed.start_query_node(store_proxy=proxy)
    node.send_query(text="word1").require_success()
    wait_for("a retry", lambda: read_times and read_times[-1] >= read_times[0] + 30, 300)
    time.sleep(3)
    # Any impairment can eject a node, but a loaded machine causes the others too.
    changes = [line for line in node.log_path.read_text().splitlines() if "health" in line]
    assert not any("Loading" in line for line in changes), changes


def test_rebuild_on_a_full_tier_waits_for_fewer_queries_and_says_why(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 100_000, 64), *INDEXES)
    # Each node has room for the share of 14 MiB, but not for a second generation of its indexes.
    nodes = [testbed.start_query_node(cache_size="18MiB", thread_count=1) for _ in range(3)]
    query = {"vector": [1] * 64, "nprobes": 1000, "limit": 200, "columns": ["title"]}
    for node in nodes:
        node.send_query(**query, consistency="strong").require_success()
        wait_until_loaded(node)
    is_quiet, statuses, builds = threading.Event(), set(), []

    def send_queries(node):
        while not is_quiet.is_set():
            statuses.add(
                node.send_post("query", query | {"timeout_ms": 300_000}, timeout=300).status
            )

    def sample_waiting_build():
        """Start builds until one waits, since a loaded machine can stall the clients."""
        if not builds or builds[-1].status()["state"] == "committed":
            for node in nodes:
                wait_for("the whole share", lambda node=node: not count_missing_bytes(node), 300)
                wait_until_loaded(node)
            builds.append(table.rebuild_indexes(shard_count=1))
        reason = builds[-1].status()["wait_reason"]
        missing_sizes = list(map(count_missing_bytes, nodes))
        return reason and builds[-1].status()["wait_reason"] and (reason, missing_sizes)

    def count_missing_bytes(node):
        return node.sum_metric("share_bytes", '"missing"')

    clients = [testbed.start_thread(send_queries, node) for node in nodes * 4]
    try:
        time.sleep(5)
        reason, missing_sizes = wait_for("a build to wait", sample_waiting_build, 600)
        assert "no room" in reason
        assert missing_sizes == [0] * 3
    finally:
        is_quiet.set()
    for client in clients:
        client.result()
    assert statuses == {200}
    builds[-1].wait()
    assert builds[-1].status()["wait_reason"] is None
