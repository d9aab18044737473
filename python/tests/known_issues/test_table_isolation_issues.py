"""Open bugs in the subject of `query_tier/test_table_isolation.py`."""

import random
import threading
import time

import pytest
from harness import TABLE, poll_until, wait_for
from query_tier import test_table_isolation

from . import mark_known_issue


@pytest.mark.parametrize(
    ("key_length", "memory_limit_mib"),
    [pytest.param(1500, 768, marks=mark_known_issue("H55: both files exceed the budget"))],
)
def test_stalled_load_of_long_keys_blocks_no_other_table(testbed, key_length, memory_limit_mib):
    test_table_isolation.test_stalled_load_of_long_keys_blocks_no_other_table(
        testbed, key_length, memory_limit_mib
    )


@mark_known_issue("H55: loads that wait for a stalled one occupy the loader's slots")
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
