"""Open bugs in the admission, loading and health of the query tier."""

import threading
import time

import numpy as np
from harness import (
    create_products,
    create_vectors,
    poll_until,
)
from query_tier.test_query_tier import INDEXES
from stagedex import VectorIndex

from . import mark_known_issue
from .measurements import get_cpu_seconds
from .tables import wait_until_loaded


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


@mark_known_issue("H118: a very slow node is ejected although the others are busy")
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
