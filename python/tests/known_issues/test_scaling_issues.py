"""Open bugs in which the work of one operation grows with the rows, files or versions."""

import signal

import numpy as np
import pyarrow as pa
from stagedex import ScalarIndex

from . import mark_known_issue
from .measurements import measure_cpu_seconds
from .tables import append_parts, wait_until_loaded


@mark_known_issue("H115: a query node plans all of its files again for each commit")
def test_cpu_time_of_a_query_node_for_an_append_does_not_grow_with_the_file_count(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    node = testbed.start_query_node()

    def create_rows(first_key, row_count=500):
        keys = np.arange(row_count) + first_key
        return pa.table({"id": keys} | {f"code{index}": keys % 100 for index in range(8)})

    def measure_appends(file_count):
        table = coordinator.create_table(name=f"files{file_count}")
        append_parts(coordinator, table.name, file_count, lambda index: create_rows(index * 500))
        table.create_index(ScalarIndex("code0")).wait()
        node.connect().open_table(table.name).count_rows("code0 = 1")
        wait_until_loaded(node)
        return measure_cpu_seconds(node, lambda: table.add(create_rows(-1, 1)), 30)

    small_seconds, large_seconds = measure_appends(50), measure_appends(2500)
    assert large_seconds <= 3 * small_seconds


@mark_known_issue("H116: a new leader reads the metadata of every retained version")
def test_reads_of_the_first_cleanup_pass_do_not_grow_with_the_version_count(testbed):
    coordinator = testbed.start_coordinator("--cleanup-interval=1h", store_proxy=True)
    table = coordinator.create_table([{"id": 1, "price": 0}])
    read_sizes = coordinator.store_proxy.record_read_sizes("/metadata/")

    def count_reads_after_upserts(upsert_count):
        for price in range(upsert_count):
            table.upsert([{"id": 1, "price": price}])
        coordinator.stop(signal.SIGTERM)
        read_sizes.clear()
        coordinator.start().wait_until_ready()
        coordinator.send_post("/v1/cleanup", {"dry_run": False}, timeout=300).require_success()
        return len(read_sizes)

    small_count, large_count = count_reads_after_upserts(30), count_reads_after_upserts(270)
    assert large_count <= 3 * small_count
