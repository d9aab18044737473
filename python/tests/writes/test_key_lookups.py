"""Workers merge the key lookups of a large table, so that no write does."""

import numpy as np
import pyarrow as pa
import pytest
from harness.waiting import wait_for
from stagedex import ScalarIndex


def create_rows(keys):
    return pa.table({"id": np.asarray(keys, np.int32), "is_listed": np.ones(len(keys), bool)})


def append_interleaved_keys(table, file_count, file_row_count):
    """Give all files the same range of keys, as unordered keys do."""
    for index in range(file_count):
        table.add(create_rows(np.arange(file_row_count) * file_count + index))


def count_lookup_bytes(table):
    return sum(it["size_bytes"] for it in table.list_files() if it["path"].endswith("keys"))


def count_store_bytes(node):
    return node.sum_metric("store_read_bytes_total") + node.sum_metric("store_written_bytes_total")


def measure_upsert(node, table, keys):
    """Return the bytes that `node` reads and writes for an upsert."""
    start_bytes = count_store_bytes(node)
    assert table.upsert(create_rows(keys))["row_count"] == len(keys)
    return count_store_bytes(node) - start_bytes


@pytest.mark.parametrize("file_count", [10, 40])
def test_workers_merge_the_key_lookups_of_separate_appends(testbed, file_count):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    table = coordinator.create_table(create_rows([-1]), ScalarIndex("is_listed"))
    append_interleaved_keys(table, file_count, 100_000)
    # A search may scan up to five files.
    min_bytes = 8 * (file_count - 5) * 100_000
    wait_for("the key lookups", lambda: count_lookup_bytes(table) >= min_bytes)
    wait_for("a cheap upsert", lambda: measure_upsert(coordinator, table, [500_000]) < 3_000_000)
    assert table.describe()["row_count"] == file_count * 100_000 + 1
    assert testbed.start_query_node().send_post("verify", {}).require_success()["ok"]


def test_write_leaves_a_large_merge_of_key_lookups_to_the_workers(testbed):
    coordinator = testbed.start_coordinator()
    worker = testbed.start_worker(store_proxy=True)
    table = coordinator.create_table(create_rows([-1]), ScalarIndex("is_listed"))
    worker.store_proxy.refuse_requests()
    append_interleaved_keys(table, 12, 100_000)
    for key in range(8):
        table.upsert(create_rows([key, 1_000_000 + key]))
    assert count_lookup_bytes(table) < 100_000
    worker.store_proxy.clear_fault()
    wait_for("the key lookups", lambda: count_lookup_bytes(table) >= 5_600_000)
    table.upsert(create_rows(np.arange(0, 1_200_000, 997)))
    assert table.describe()["row_count"] == 1_200_001


@pytest.mark.parametrize("auto_index", [False, True])
def test_write_does_no_large_merge_without_auto_index_or_an_index(testbed, auto_index):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    indexes = [] if auto_index else [ScalarIndex("is_listed")]
    table = coordinator.create_table(create_rows([-1]), *indexes, auto_index=auto_index)
    append_interleaved_keys(table, 12, 100_000)
    start_bytes = coordinator.sum_metric("store_written_bytes_total")
    table.upsert(create_rows([5]))
    written_bytes = coordinator.sum_metric("store_written_bytes_total") - start_bytes
    assert written_bytes < 3_000_000, count_lookup_bytes(table)
    wait_for("the key lookups", lambda: count_lookup_bytes(table) >= 5_600_000)
    table.upsert(create_rows(np.arange(0, 1_200_000, 997)))
    description = table.describe()
    assert description["row_count"] == 1_200_001
    assert all(it["indexed_row_count"] == 1 for it in description["indexes"])
    assert testbed.start_query_node().send_post("verify", {}).require_success()["ok"]


def test_build_writes_key_lookups_that_exceed_the_memory_of_one_thread(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker(thread_count=4, memory_limit_mib=1024)
    table = coordinator.create_table(auto_index=False)
    # Each of two lookups needs 137 MiB, and half of a thread's share is below that.
    append_interleaved_keys(table, 18, 2_000_000)
    status = table.create_index(ScalarIndex("is_listed")).wait()
    assert "key_lookup" in [stage["name"] for stage in status["stages"]]
    assert measure_upsert(coordinator, table, [500_000]) < 3_000_000
    assert table.describe()["row_count"] == 36_000_000


def test_damaged_data_file_does_not_stop_the_merges_of_segments(testbed):
    coordinator = testbed.start_coordinator("--lease-timeout=2s")
    worker = testbed.start_worker(store_proxy=True)
    table = coordinator.create_table(create_rows([-1]), ScalarIndex("is_listed"))
    worker.store_proxy.refuse_requests()
    # No merge of segments includes the first file, which is larger than all later ones together.
    table.add(create_rows(np.random.default_rng(0).integers(2**31, size=300_000)))
    path = max(
        (it for it in table.list_files() if it["kind"] == "data"), key=lambda it: it["size_bytes"]
    )["path"]
    testbed.open_bucket().delete_file(path)
    append_interleaved_keys(table, 6, 20_000)
    for key in range(8):
        table.add(create_rows([5_000_000 + key]))
    worker.store_proxy.clear_fault()
    wait_for("the merge", lambda: table.describe()["indexes"][0]["segment_count"] <= 4, timeout=90)
    assert "key_lookup failed" in coordinator.log_path.read_text()


def test_concurrent_upserts_beside_a_staged_rebuild_keep_one_row_of_each_key(testbed):
    node = testbed.start_cluster()
    table = node.create_table(create_rows([-1]), ScalarIndex("is_listed"))
    for start in range(0, 1_000_000, 100_000):
        table.add(create_rows(np.arange(start, start + 100_000)))
    job = table.rebuild_indexes(publish="manual")
    job.wait()

    def send_upserts(seed):
        generator = np.random.default_rng(seed)
        for _ in range(80):
            table.upsert(create_rows(generator.choice(1_000_000, 50, replace=False)))

    for future in [testbed.start_thread(send_upserts, seed) for seed in range(4)]:
        future.result()
    assert table.describe()["row_count"] == 1_000_001
    assert 0 < count_lookup_bytes(table) < 500_000
    job.publish()
    job.wait()
    send_upserts(0)
    assert table.describe()["row_count"] == 1_000_001
    assert table.verify()["ok"]
