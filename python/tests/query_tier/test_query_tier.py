"""The availability of queries during rebuilds, outages and the loss of nodes."""

import contextlib
import random
import resource
import shutil
import signal
import threading
import time

import psutil
import pyarrow as pa
import pytest
from harness import (
    HANG_TIMEOUT,
    TABLE,
    create_products,
    create_vectors,
    is_listening,
    list_paths,
    poll_until,
    require_condition,
    run_concurrently,
    wait_for,
)
from harness.proxies import create_store_error
from stagedex import TextIndex, VectorIndex

INDEXES = (VectorIndex("embedding"), TextIndex("title"))


@pytest.fixture
def full_tier(testbed):
    """A table of two shards, and four nodes that it fills to 63%, on a store with 1 s of latency."""
    table = testbed.start_coordinator().create_table()
    testbed.start_worker(thread_count=4)
    nodes = [testbed.start_query_node(cache_size="36MiB", store_proxy=True) for _ in range(4)]
    for index in range(16):
        table.add(create_products(index * 25_000, 25_000, 64).drop_columns("title"))
        if index == 11:
            table.create_index(VectorIndex("embedding"), shard_count=2).wait()
            table.search([0.0] * 64).execute()
    time.sleep(8)
    for node in nodes:
        node.store_proxy.delay_requests(1)
    return table, nodes


def rebuild_without_later_loads(table, nodes, shard_count):
    """The nodes keep what they had loaded at the commit, whose version is returned."""
    job = table.rebuild_indexes(shard_count=shard_count)

    def forward_loads_until_commit(request):
        time.sleep(1)
        is_load = request.matches("GET", "/files/")
        return None if is_load and job.status()["state"] == "committed" else request.forward()

    for node in nodes:
        node.store_proxy.handle_http = forward_loads_until_commit
    return job.wait()["committed_version"]


def test_full_tier_has_loaded_a_rebuild_of_the_same_shard_count_at_its_commit(full_tier):
    table, nodes = full_tier
    version = rebuild_without_later_loads(table, nodes, 2)
    for node, vector in zip(nodes * 6, create_vectors(24, 64).to_pylist(), strict=True):
        assert node.send_query(vector=vector, nprobes=4, min_version=version).status == 200


def assert_queries_need_no_store(nodes):
    """A query that reads the slow store times out. On a large tier, such reads cause overload."""
    vectors = create_vectors(24, 64).to_pylist()

    def send_query(index):
        node = nodes[index % len(nodes)]
        return node.send_query(vector=vectors[index], nprobes=4, timeout_ms=900).status

    assert run_concurrently(send_query, range(24), 6) == [200] * 24


def test_full_tier_survives_the_loss_of_a_node_after_a_rebuild(full_tier):
    table, nodes = full_tier
    version = rebuild_without_later_loads(table, nodes, 4)
    for node in nodes:
        node.send_query(vector=[0.0] * 64, columns=[], min_version=version).require_success()
    nodes.sort(key=lambda node: node.sum_metric("share_bytes", '"loaded"'))
    nodes.pop().stop()
    assert_queries_need_no_store(nodes)


def test_full_tier_needs_no_store_at_the_commit_of_a_rebuild_of_the_same_shard_count(full_tier):
    table, nodes = full_tier
    table.rebuild_indexes(shard_count=2).wait()
    assert_queries_need_no_store(nodes)


def test_dry_run_tells_whether_the_tier_has_room_for_a_rebuild(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(create_products(0, 100_000, 64), *INDEXES)

    def plan_tier(**fleet):
        request = {"dry_run": True, "fleet": fleet}
        response = coordinator.send_request("POST", f"/v1/tables/{TABLE}/builds", request)
        return response.body["query_tier"]

    assert plan_tier() is None
    testbed.start_query_node(cache_size="4MiB")
    wait_for("the coordinator to find the node", plan_tier)
    plan = plan_tier()
    assert (plan["node_count"], plan["shard_count"], plan["fit"]) == (1, 1, "insufficient")
    needed, larger = (plan_tier(query_node_count=it * plan["needed_node_count"]) for it in (1, 5))
    assert needed["fit"] == larger["fit"] == "rebuild_in_memory"
    assert needed["shard_count"] == larger["shard_count"] == plan["needed_node_count"] // 2


def wait_until_loaded(node):
    def is_loaded():
        loaded, loading = (node.sum_metric("share_bytes", it) for it in ('"loaded"', '"loading"'))
        return loaded > 0 and loading == 0

    wait_for("the node's share to load", is_loaded)


def test_node_without_the_store_serves_its_version_during_a_rebuild(testbed):
    testbed.start_coordinator()
    testbed.start_worker()
    node = testbed.start_query_node(f"--cache-dir={testbed.directory}/cache", store_proxy=True)
    table = testbed.coordinator.create_table(create_products(0, 100_000, 32), *INDEXES)
    table.delete("id >= 80000")
    node.send_query(consistency="strong").require_success()
    time.sleep(3)
    wait_until_loaded(node)
    node.store_proxy.refuse_requests()
    table.rebuild_indexes()
    for vector in create_vectors(60, 32).to_pylist():
        query = {"vector": vector, "phrase": "word5 item5", "columns": ["title"]}
        assert node.send_query(**query, timeout_ms=3000).status == 200
        time.sleep(0.5)


def test_node_without_the_store_serves_its_version_after_a_change_of_the_shard_count(testbed):
    node = testbed.start_cluster()
    cut_off_node = testbed.start_query_node(
        f"--cache-dir={testbed.directory}/cache", store_proxy=True
    )
    table = node.create_table()
    for first_key in range(0, 100_000, 50_000):
        table.add(create_products(first_key, 50_000))
    table.create_index(INDEXES[1]).wait()
    cut_off_node.send_query(consistency="strong").require_success()
    time.sleep(3)
    wait_until_loaded(cut_off_node)
    cut_off_node.store_proxy.refuse_requests()
    table.rebuild_indexes(shard_count=2).wait()
    # The old shard is unloaded 10 s after the commit.
    time.sleep(15)
    response = cut_off_node.send_query(phrase="word5 item5", columns=["title"])
    assert response.status == 200, response
    assert [row["title"] for row in response.body["rows"]] == ["word5 item5"]


def test_waiting_strong_queries_leave_room_for_bounded_ones(testbed):
    node = testbed.start_cluster(store_proxy=True)
    vector = create_vectors(1, 768)[0].as_py()
    node.create_table(create_products(0, 500, 768), INDEXES[0]).search(vector).execute()
    time.sleep(1)
    wait_until_loaded(node)
    node.store_proxy.refuse_requests()
    with contextlib.ExitStack() as stack:
        for _ in range(2000):
            stack.enter_context(
                node.start_post("query", {"vector": vector, "consistency": "strong"})
            )
        time.sleep(1)
        assert node.send_query(vector=vector).status == 200


@pytest.mark.parametrize(
    "limit",
    [1000, 6000],
)
def test_cheap_query_does_not_wait_for_the_result_memory_of_an_uncached_one(testbed, limit):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    nodes = [testbed.start_query_node(store_proxy=True) for _ in range(4)]
    table = coordinator.create_table()
    for first_key in range(0, 8 * limit, limit):
        table.add(create_products(first_key, limit))
    table.create_index(INDEXES[1], shard_count=8).wait()
    is_read_stalled = threading.Event()

    def stall_archive_files(request):
        if request.matches("GET", "/archive/") and request.matches("GET", "/files/"):
            is_read_stalled.set()
            time.sleep(1)
            return None
        return request.forward()

    for node in nodes:
        node.store_proxy.handle_http = stall_archive_files
    # These 48 MB exceed a node's budget for the results of other nodes.
    bodies = [random.Random(key).randbytes(8000).hex() for key in range(3000)]
    coordinator.create_table(pa.table({"id": range(3000), "body": bodies}), name="archive")
    # This node lacks a shard, so it needs results of other nodes.
    node = min(nodes, key=lambda node: node.sum_metric("share_bytes", '"loaded"'))
    query = {"columns": ["id"], "limit": limit, "timeout_ms": 8000}
    node.send_query(**query, consistency="strong").require_success()
    export = {"columns": ["body"], "limit": 3000, "timeout_ms": 60_000}
    for _ in range(8):
        testbed.start_thread(node.send_request, "POST", "/v1/tables/archive/query", export)
    wait_for("a stalled read", is_read_stalled.is_set)
    time.sleep(1)
    response = node.send_query(**query)
    assert response.status == 200, response
    assert [row["id"] for row in response.body["rows"]] == list(range(limit))


def test_node_with_many_tables_answers_while_the_store_stalls(testbed, node):
    for name in [TABLE, *map(str, range(63))]:
        node.create_table(create_products(0, 2), INDEXES[1], name=name).search("word1").execute()
    resource.prlimit(node.child.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    time.sleep(2)
    wait_until_loaded(node)
    testbed.store.pause()
    for _ in range(48):
        assert psutil.Process(node.child.pid).num_fds() < 900
        assert node.send_post("query", {"text": "word1"}, timeout=2).status == 200
        time.sleep(0.25)


def test_restarted_node_becomes_ready_during_the_first_build_of_a_table(testbed):
    coordinator = testbed.start_coordinator()
    worker = testbed.start_worker(thread_count=1, store_proxy=True)
    node, _ = testbed.start_query_node(), testbed.start_query_node()
    coordinator.create_table(create_products(0, 100), INDEXES[1], name="served")
    table = coordinator.create_table(create_products(0, 50_000))
    worker.store_proxy.delay_requests(0.3, "PUT")
    job = table.create_index(INDEXES[1], task_row_count=100)
    wait_for("15 attempts", lambda: job.status()["attempt_count"] >= 15)
    node.stop(signal.SIGTERM)
    is_ready = poll_until(node.start().is_ready, 15)
    require_condition(job.status()["state"] == "running", "a running build")
    assert is_ready


@pytest.mark.parametrize("kind", ["manifest", "index"])
def test_node_becomes_ready_although_one_object_is_unreadable(testbed, kind):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 10), INDEXES[1])
    proxy, path = testbed.create_proxy(testbed.store), list_paths(table, kind)[0]
    proxy.intercept_requests("GET", path, lambda _: create_store_error(500, "InternalError"))
    node = testbed.start_query_node(store_proxy=proxy, must_be_ready=False)
    wait_for("the node's listener", lambda: is_listening(node.port))
    assert poll_until(node.is_ready, HANG_TIMEOUT)


def test_coordinator_fails_over_from_a_node_that_the_store_denies(testbed):
    nodes = [testbed.start_cluster(store_proxy=True), testbed.start_query_node()]
    testbed.coordinator.create_table([{"id": 1}])
    for node in nodes:
        node.send_query(consistency="strong").require_success()
    for _ in range(20):
        testbed.coordinator.send_query().require_success()
        time.sleep(0.1)
    nodes[0].store_proxy.handle_http = lambda _: create_store_error(403, "AccessDenied")
    for _ in range(100):
        assert testbed.coordinator.send_query().status == 200
        time.sleep(0.1)


def test_append_waits_at_most_a_lease_timeout_after_the_loss_of_most_nodes(testbed, node):
    lost_nodes = [testbed.start_query_node() for _ in range(2)]
    table = testbed.coordinator.create_table()
    for first_key in range(0, 24_000, 2000):
        table.add(create_products(first_key, 2000))
    table.create_index(INDEXES[1], shard_count=12).wait()
    node.send_query(text="word1").require_success()
    time.sleep(3)
    for lost_node in lost_nodes:
        lost_node.stop()
    time.sleep(0.5)
    response = testbed.coordinator.send_post("append", create_products(24_000, 1), timeout=13)
    assert response.status == 200


def test_new_coordinator_finds_a_node_that_a_partitioned_one_cannot_reach(testbed):
    node = testbed.start_cluster("--lease-timeout=2s", has_peer_proxy=True)
    partitioned = testbed.coordinator
    node.create_table([{"id": 1}])
    partitioned.send_query().require_success()
    node.peer_proxy.block_process(partitioned)
    time.sleep(6)
    coordinator = testbed.start_coordinator("--lease-timeout=2s")
    assert coordinator.send_query(timeout_ms=3000).status == 200


def test_node_without_its_cache_directory_serves_from_memory(testbed):
    testbed.start_coordinator()
    testbed.start_worker()
    cache_directory = testbed.directory / "cache"
    node = testbed.start_query_node(f"--cache-dir={cache_directory}", store_proxy=True)
    shutil.rmtree(cache_directory)
    testbed.coordinator.create_table(create_products(0, 100_000, 32), *INDEXES)
    node.send_query(limit=1).require_success()
    time.sleep(3)
    # A failed load is repeated after 30 s.
    poll_until(lambda: node.sum_metric("share_bytes", '"missing"') == 0, 35)
    node.store_proxy.refuse_requests()
    for vector in create_vectors(10, 32).to_pylist():
        assert node.send_query(vector=vector, columns=["title"], timeout_ms=3000).status == 200


def test_query_with_min_version_ends_at_its_timeout(testbed):
    node = testbed.start_cluster(store_proxy=True)
    node.create_table([{"id": 1}]).search().execute()
    node.store_proxy.delay_requests(8)
    query = {"consistency": "strong", "min_version": 99, "timeout_ms": 10_000}
    assert node.send_post("query", query, timeout=15).status == 503


def test_like_on_a_long_value_stops_at_the_timeout(node):
    node.create_table(pa.table({"id": [1], "body": ["abc" * (5 << 20)]}))
    node.send_query(filter="body ILIKE '" + "%a__" * 250 + "_#_'", timeout_ms=2000)
    process = psutil.Process(node.child.pid)
    assert poll_until(lambda: process.cpu_percent(1) < 5, 5)


def test_shards_of_a_node_that_cannot_load_them_get_two_other_owners(testbed):
    nodes = [testbed.start_cluster("--lease-timeout=3s"), testbed.start_query_node()]
    table = testbed.coordinator.create_table()
    for first_key in range(0, 24_000, 2000):
        table.add(create_products(first_key, 2000))
    slow_node = testbed.start_query_node(store_proxy=True)
    slow_node.store_proxy.delay_requests(60, "GET", "/files/")
    table.create_index(INDEXES[1], shard_count=12).wait()
    nodes[0].send_query(text="word1").require_success()

    def sum_loaded_bytes():
        return sum(node.sum_metric("share_bytes", '"loaded"') for node in nodes)

    time.sleep(15)
    loaded_bytes = sum_loaded_bytes()
    # If the other nodes already hold every shard, the slow node's loss leaves nothing to load.
    slow_node.stop()
    assert not poll_until(lambda: sum_loaded_bytes() > 1.1 * loaded_bytes, 15)


def test_cached_query_with_columns_does_not_wait_for_an_uncached_one(testbed):
    node, coordinator = testbed.start_cluster(store_proxy=True), testbed.coordinator
    coordinator.create_table(create_products(0, 8000), INDEXES[1])
    is_read_stalled = threading.Event()

    def stall_file_read(request):
        if "/files/" not in request.path:
            return request.forward()
        is_read_stalled.set()
        time.sleep(1)
        return None

    node.store_proxy.intercept_requests("GET", "/archive/", stall_file_read)
    bodies = [random.Random(key).randbytes(8000).hex() for key in range(3000)]
    coordinator.create_table(pa.table({"id": range(3000), "body": bodies}), name="archive")
    query = {"columns": ["title"], "limit": 500, "timeout_ms": 4000}
    node.send_query(**query, consistency="strong").require_success()
    export = {"columns": ["body"], "limit": 3000, "timeout_ms": 60_000}
    testbed.start_thread(node.send_request, "POST", "/v1/tables/archive/query", export)
    wait_for("a stalled read", is_read_stalled.is_set)
    time.sleep(1)
    node.send_query(**query | {"limit": 10}).require_success()
    response = node.send_query(**query)
    assert response.status == 200, response
