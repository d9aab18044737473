"""Open bugs in the admission, loading and health of the query tier."""

import contextlib
import threading
import time

import numpy as np
import pyarrow as pa
from harness import (
    MIN_NODE_MEMORY_MIB,
    create_products,
    create_vectors,
    list_paths,
    poll_until,
    require_condition,
    wait_for,
)
from query_tier.test_query_tier import INDEXES
from stagedex import ScalarIndex, TextIndex, VectorIndex

from . import mark_known_issue
from .measurements import get_cpu_seconds
from .tables import append_parts, wait_until_loaded


@mark_known_issue("H103: queries that wait for the store use up the memory for request bodies")
def test_cached_query_is_answered_beside_uncached_ones_in_a_store_outage(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(create_products(0, 5000, 768), VectorIndex("embedding"))
    node = testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB, store_proxy=True)
    query = {"vector": create_vectors(1, 768)[0].as_py(), "columns": ["id", "title"]}
    node.send_query(**query, consistency="strong").require_success()
    wait_until_loaded(node)
    node.store_proxy.refuse_requests()
    assert node.send_query(**query).status == 200
    uncached_query = query | {"columns": ["embedding"]}
    with contextlib.ExitStack() as connections:
        for _ in range(30):
            for _ in range(50):
                with contextlib.suppress(OSError):
                    connections.enter_context(node.start_post("query", uncached_query))
            time.sleep(0.2)
            response = node.send_query(**query)
            assert response.status == 200, response.body


@mark_known_issue("H104: after another write, a large delete commits before the tier loads it")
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


@mark_known_issue("H107: the failing load of one missing file counts as an impairment of the node")
def test_missing_index_file_of_an_idle_table_ejects_no_node(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(create_products(0, 1000), TextIndex("title"))
    idle_table = coordinator.create_table(create_products(0, 1000), *INDEXES, name="idle")
    testbed.open_bucket().delete_file(list_paths(idle_table, "index")[0])
    proxy = testbed.create_proxy(testbed.store)
    proxy.delay_requests(0.02)
    nodes = []
    for _ in range(3):
        nodes.append(testbed.start_query_node(store_proxy=proxy))
        time.sleep(2)
    testbed.repeat_call(0.2, lambda: [node.send_query(text="word1") for node in nodes])
    assert not poll_until(lambda: not all(node.is_ready() for node in nodes), 40)


@mark_known_issue("H117: on a full tier, a rebuild displaces loaded columns and replicas")
def test_rebuild_on_a_full_tier_leaves_room_for_half_of_the_query_rate(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 100_000, 64), *INDEXES)
    # Each node has room for the share of 14 MiB, but not for a second generation of its indexes.
    nodes = [testbed.start_query_node(cache_size="18MiB") for _ in range(3)]
    for node in nodes:
        node.send_query(consistency="strong").require_success()
        wait_until_loaded(node)

    def measure_busiest_node():
        """Return the CPU time of the node that limits the rate of the tier."""
        start_seconds = np.array([get_cpu_seconds(node) for node in nodes])
        for node, vector in zip(nodes * 100, create_vectors(300, 64).to_pylist(), strict=True):
            assert node.send_query(vector=vector, text="word5", columns=["title"]).status == 200
        return max([get_cpu_seconds(node) for node in nodes] - start_seconds)

    idle_seconds, has_arrived = min(measure_busiest_node() for _ in range(2)), threading.Event()

    table.rebuild_indexes(shard_count=1)
    # The refusal of the commit's swap prolongs the state that lasts for the load of a large shard.
    coordinator.store_proxy.intercept_requests("PUT", "/heads/", lambda _: has_arrived.set())
    poll_until(has_arrived.is_set, 30)
    assert measure_busiest_node() <= 2 * idle_seconds


@mark_known_issue("H118: a slow node is ejected although the others have no spare capacity")
def test_slow_node_stays_ready_while_the_other_nodes_are_saturated(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(create_products(0, 50_000, 64), VectorIndex("embedding"))
    nodes = [testbed.start_query_node(thread_count=1) for _ in range(3)]
    query = {"vector": [1] * 64, "columns": [], "nprobes": 1000, "limit": 200}
    for node in nodes:
        node.send_query(**query, consistency="strong").require_success()
        wait_until_loaded(node)

    def pause_slow_node():
        nodes[0].pause()
        time.sleep(0.01)
        nodes[0].resume()

    # Two closed-loop clients keep the only thread of a node busy.
    for node in nodes * 2:
        testbed.repeat_call(0, lambda node=node: node.send_query(**query))
    testbed.repeat_call(0.002, pause_slow_node)
    assert not poll_until(lambda: not nodes[0].is_ready(), 15)
