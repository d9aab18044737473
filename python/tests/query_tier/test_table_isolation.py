"""A fault of one table's objects does not reach the cleanup of another table."""

import random
import threading
import time

import pytest
from harness import TABLE, poll_until, wait_for
from harness.proxies import create_store_error
from stagedex import TextIndex

TIMERS = ("--pin-ttl=1s", "--cleanup-interval=500ms", "--version-retention=0s")


@pytest.mark.parametrize("path_part", ["/heads/other", "%2Fother%2F"])
def test_versions_expire_while_requests_for_another_table_are_retried(testbed, path_part):
    """The store's client retries for 60 s, which makes each pass over the other table that long."""
    coordinator = testbed.start_coordinator(*TIMERS, store_proxy=True)
    coordinator.create_table(name="other")
    table, has_failed = coordinator.create_table(name=TABLE), threading.Event()

    def fail_request(_):
        has_failed.set()
        return create_store_error(500, "InternalError")

    coordinator.store_proxy.intercept_requests("GET", path_part, fail_request)
    wait_for("a failed request", has_failed.is_set)
    table.add([{"id": 1}])
    assert poll_until(lambda: len(table.list_versions()) == 1, 30)


def test_versions_expire_while_listings_of_many_other_tables_are_retried(testbed):
    coordinator = testbed.start_coordinator(*TIMERS, store_proxy=True)
    for index in range(20):
        coordinator.create_table(name=f"other{index}")
    table, failure = coordinator.create_table(name=TABLE), create_store_error(500, "InternalError")
    coordinator.store_proxy.intercept_requests("GET", "%2Fother", lambda _: failure)
    time.sleep(2)
    table.add([{"id": 1}])
    assert poll_until(lambda: len(table.list_versions()) == 1, 15)


@pytest.mark.parametrize(
    ("key_length", "memory_limit_mib"),
    [(500, 1280), (1500, 768)],
)
def test_stalled_load_of_long_keys_blocks_no_other_table(testbed, key_length, memory_limit_mib):
    node = testbed.start_cluster(store_proxy=True, memory_limit_mib=memory_limit_mib)
    generator = random.Random(0)
    rows = [{"id": generator.randbytes(key_length // 2).hex()} for _ in range(20_000)]
    for name in ("first", "second"):
        testbed.coordinator.create_table([{"id": "key"}], name=name)
        node.send_post(f"/v1/tables/{name}/query", {"consistency": "strong"}).require_success()
    has_stalled, is_released = threading.Event(), threading.Event()

    def hold_key_read(request):
        reply = request.forward()
        if len(reply.body) > 512 << 10:
            has_stalled.set()
            is_released.wait()
        return reply

    node.store_proxy.intercept_requests("GET", "/tables/first/", hold_key_read)
    send_post = testbed.coordinator.send_post
    try:
        testbed.start_thread(send_post, "/v1/tables/first/append", rows)
        wait_for("a stalled read", has_stalled.is_set)
        assert poll_until(testbed.start_thread(send_post, "/v1/tables/second/append", rows).done, 5)
    finally:
        is_released.set()


def test_starting_node_polls_no_unindexed_table_on_a_slow_store(testbed):
    node = testbed.start_cluster(store_proxy=True)
    node.stop()
    testbed.coordinator.create_table()
    head_reads = []

    def delay_head_read(request):
        head_reads.append(request.path)
        time.sleep(1.2)
        return request.forward()

    node.store_proxy.intercept_requests("GET", f"/heads/{TABLE}", delay_head_read)
    node.start().wait_until_ready()
    # The start takes 4 reads, each of which may be repeated. Polls would add 4 per second.
    assert not poll_until(lambda: len(head_reads) > 20, 6)


def test_restarted_node_loads_a_new_index_although_another_head_is_denied(testbed):
    node = testbed.start_cluster(store_proxy=True)
    node.stop()
    testbed.coordinator.create_table(name="other")
    testbed.coordinator.create_table([{"id": 1, "title": "word"}], TextIndex("title"))
    failure = create_store_error(403, "AccessDenied")
    node.store_proxy.intercept_requests("GET", "/heads/other", lambda _: failure)
    node.start().wait_until_ready()

    def has_share():
        metrics = node.send_request("GET", "/metrics").require_success()
        return f'stagedex_share_bytes{{table="{TABLE}"'.encode() in metrics

    assert poll_until(has_share, 5)


def test_stalled_load_of_many_files_of_long_keys_blocks_no_other_table(testbed):
    coordinator, generator = testbed.start_coordinator(), random.Random(0)
    node = testbed.start_query_node(store_proxy=True, cache_size="512MiB", memory_limit_mib=2048)

    def append_rows(name):
        rows = [{"id": generator.randbytes(250).hex()} for _ in range(20_000)]
        coordinator.send_post(f"/v1/tables/{name}/append", rows).require_success()

    for name in ("first", "second", TABLE):
        coordinator.create_table([{"id": "key"}], name=name)
    node.send_post("/v1/tables/second/query", {"consistency": "strong"}).require_success()
    for _ in range(8):
        append_rows("first")
    key_read_paths, is_released = [], threading.Event()

    def hold_first_key_read(request):
        reply = request.forward()
        if len(reply.body) > 512 << 10:
            key_read_paths.append(request.path)
            if request.path == key_read_paths[0]:
                is_released.wait()
        return reply

    # A node that serves queries runs fewer concurrent loads.
    testbed.repeat_call(0.02, lambda: node.send_query(filter="id = 'key'"))
    time.sleep(2)
    node.store_proxy.intercept_requests("GET", "/tables/first/", hold_first_key_read)
    try:
        query = {"filter": "id = 'key'", "timeout_ms": 1000, "consistency": "strong"}
        node.send_post("/v1/tables/first/query", query)
        wait_for("a stalled read", lambda: key_read_paths)
        time.sleep(2)
        assert poll_until(testbed.start_thread(append_rows, "second").done, 7)
    finally:
        is_released.set()
