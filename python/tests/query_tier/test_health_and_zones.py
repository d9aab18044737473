"""The zone, health and shards of query nodes, and the replica count of a table."""

import time

import pytest
from harness import create_products, run_concurrently, wait_for
from harness.proxies import create_store_error
from stagedex import InvalidInputError, ScalarIndex, TextIndex, VectorIndex


def test_cluster_lists_zones_and_shards_and_degraded_and_dead_nodes(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    nodes = [testbed.start_query_node(f"--zone={zone}", store_proxy=True) for zone in "abc"]
    table = coordinator.create_table(create_products(0, 100), ScalarIndex("id"))
    nodes[0].send_query(consistency="strong").require_success()

    def list_values(field):
        descriptions = coordinator.get_body("/v1/cluster")["query_nodes"]
        return [node[field] for node in sorted(descriptions, key=lambda node: node["zone"])]

    shard = {"table": table.name, "index": 0, "shard_count": 1, "state": "loaded"}
    wait_for("loaded shards", lambda: list_values("shards") == [[shard]] * 3)
    denial = create_store_error(403, "AccessDenied")
    nodes[0].store_proxy.intercept_requests("GET", "/", lambda _: denial)
    nodes[1].child.kill()
    wait_for("the faults", lambda: list_values("health") == ["degraded", "down", "healthy"])
    assert list_values("zone") == ["a", "b", "c"]
    assert list_values("impairments") == [["store"], [], []]
    assert nodes[0].send_request("GET", "/readyz").status == 503
    assert nodes[0].send_query().status == 200


def test_node_that_gets_another_kind_of_query_is_not_slow(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    nodes = [testbed.start_query_node() for _ in range(2)]
    rows = create_products(0, 200_000, 64)
    coordinator.create_table(rows, VectorIndex("embedding"), TextIndex("title"))
    queries = [{"text": "word1 word2 word3 word4"}, {"vector": [1] * 64}]
    deadline = time.monotonic() + 6

    def send_queries(node_index):
        while time.monotonic() < deadline:
            nodes[node_index].send_query(**queries[node_index], columns=[]).require_success()
            time.sleep(0.01)

    run_concurrently(send_queries, range(2))
    descriptions = coordinator.get_body("/v1/cluster")["query_nodes"]
    assert ["slow" in node["impairments"] for node in descriptions] == [False, False]


def test_replica_count_is_set_by_a_creation_or_a_build(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    assert coordinator.send_post("/v1/tables", {"name": "t", "replica_count": 0}).status == 400
    table = coordinator.connect().create_table("t", replica_count=3)
    table.add([{"id": 1}])
    version = table.create_index(ScalarIndex("id")).wait()["committed_version"]
    assert table.describe()["replica_count"] == 3
    table.rebuild_indexes(replica_count=1).wait()
    table.restore(version)
    assert table.describe()["replica_count"] == 1
    with pytest.raises(InvalidInputError, match="replica_count must be from 1 to 64"):
        table.rebuild_indexes(replica_count=65)
