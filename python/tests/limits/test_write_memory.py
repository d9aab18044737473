"""Writes whose rows are far larger than their request stay within `--memory-limit`."""

import random
import threading

import numpy as np
import pyarrow as pa
import pytest
from harness import MIN_NODE_MEMORY_MIB, poll_until

from .test_memory import assert_within_memory_limit, create_strings, send_long_query

LONG_ROW_COUNT = 600
WRITE_TIMEOUT = 300


def create_text(size_bytes):
    return random.Random(0).randbytes(size_bytes // 2).hex()


def start_small_node(testbed, *batches, **options):
    """Return a query node of the lowest memory limit. The coordinator appends `batches`."""
    coordinator = testbed.start_coordinator()
    coordinator.create_table(auto_index=False)
    for rows in batches:
        coordinator.send_post("append", rows, timeout=WRITE_TIMEOUT).require_success()
    return testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB, **options)


def create_uneven_batches(is_list):
    """Yield files of 100 rows of 1 MiB, with keys below `LONG_ROW_COUNT`, and many short ones."""
    values = [create_text(1 << 20)] * 100 + [""] * 100_000
    body = pa.array([[value] for value in values] if is_list else values)
    for start in range(0, LONG_ROW_COUNT, 100):
        keys = np.r_[start : start + 100, np.arange(100_000) + (start + 1) * 10_000]
        yield pa.table({"id": keys, "flag": np.zeros(len(keys), "int64"), "body": body})


def test_update_of_a_repeated_key_stays_within_the_memory_limit(testbed):
    node = start_small_node(testbed, pa.table({"id": [0] * 800, "source": ["old"] * 800}))
    rows = [{"id": 0, "source": create_text(1 << 20)}]
    response = node.send_post("update", rows, timeout=WRITE_TIMEOUT)
    assert_within_memory_limit(node)
    assert response.require_success()["row_count"] == 800


@pytest.mark.parametrize("is_list", [False, True])
def test_writes_of_the_long_rows_of_uneven_files_stay_within_the_memory_limit(testbed, is_list):
    node = start_small_node(testbed, *create_uneven_batches(is_list))
    rows = [{"id": key, "flag": key + 1} for key in range(LONG_ROW_COUNT)]
    response = node.send_post("upsert", rows, timeout=WRITE_TIMEOUT)
    assert_within_memory_limit(node)
    assert response.status == 400
    response = node.send_post("update", rows, timeout=WRITE_TIMEOUT)
    assert_within_memory_limit(node)
    assert response.require_success()["row_count"] == LONG_ROW_COUNT
    query = {"filter": "flag > 0", "columns": ["flag"], "limit": 1000, "consistency": "strong"}
    hits = node.send_query(**query).require_success()["rows"]
    assert sorted((it["id"], it["flag"]) for it in hits) == [tuple(it.values()) for it in rows]


def test_update_cannot_grow_a_row_past_the_limit_of_its_size(testbed):
    node, text = testbed.start_coordinator(), create_text(20 << 20)
    table = node.create_table([{"id": 0, "first": "a", "second": "b"}], auto_index=False)
    node.send_post(
        "update", pa.table({"id": [0], "first": [text]}), timeout=WRITE_TIMEOUT
    ).require_success()
    response = node.send_post(
        "update", pa.table({"id": [0], "second": [text]}), timeout=WRITE_TIMEOUT
    )
    assert response.status == 413
    assert table.describe()["version"] == 3


def test_cancelled_updates_keep_the_budget_of_their_keys(testbed):
    rows = pa.table({"id": np.arange(2_000_000), "price": np.zeros(2_000_000, "int64")})
    node = start_small_node(testbed, rows, store_proxy=True)
    node.send_post("update", rows, timeout=WRITE_TIMEOUT).require_success()
    held_reads, is_released = [], threading.Event()

    def hold_read(request):
        held_reads.append(request.path)
        is_released.wait()
        return request.forward()

    node.store_proxy.intercept_requests("GET", "/files/", hold_read)
    try:
        for _ in range(8):
            read_count = len(held_reads)
            with node.start_post("update", rows):
                poll_until(lambda count=read_count: len(held_reads) > count, 3)
            assert_within_memory_limit(node)
    finally:
        is_released.set()


def test_lone_delete_whose_filter_exceeds_the_memory_gets_413(testbed):
    rows = pa.table({"id": range(1000), "code": ["c"] * 1000, "body": create_strings(1000, 1000)})
    node = start_small_node(testbed, *[rows] * 100)
    patterns = (f"code LIKE '%{index:04}{'_' * 1015}'" for index in range(950))
    request = {"filter": " OR ".join(patterns)}
    statuses = []
    for _ in range(3):
        # The heaps of this query's threads lower the pool's limit for a while. The compiled patterns
        # fill the pool in small steps, so after their refusal they appear to fit.
        send_long_query(node, limit=100_000, columns=["body"]).require_success()
        statuses.append(node.send_post("delete", request, timeout=WRITE_TIMEOUT).status)
    assert_within_memory_limit(node)
    assert statuses == [413] * 3
