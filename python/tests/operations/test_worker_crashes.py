"""Workers that end one after another while they run the only task of an import."""

import queue
import signal
import threading

import pyarrow as pa
import pytest
from harness import HANG_TIMEOUT, IMPORT_PREFIX, encode_parquet


@pytest.mark.parametrize(
    ("signal_number", "expected_state"),
    [(signal.SIGKILL, "committed"), (signal.SIGTERM, "committed"), (signal.SIGABRT, "failed")],
)
def test_only_workers_that_abort_fail_a_build(testbed, signal_number, expected_state):
    coordinator = testbed.start_coordinator()
    testbed.write_object("incoming/rows.parquet", encode_parquet(pa.table({"id": [1, 2]})))
    job = coordinator.create_table().import_parquet(IMPORT_PREFIX)
    is_released = threading.Event()
    testbed.stack.callback(is_released.set)
    for _ in range(6):
        proxy, reads = testbed.create_proxy(testbed.store), queue.Queue()

        def hold_read(request, reads=reads):
            reads.put(request)
            is_released.wait()

        proxy.intercept_requests("GET", "rows.parquet", hold_read)
        worker = testbed.start_worker(store_proxy=proxy)
        reads.get(timeout=HANG_TIMEOUT)
        worker.stop(signal_number)
    testbed.start_worker()
    status = coordinator.wait_for_build(job)
    assert status["state"] == expected_state, status
    if expected_state == "failed":
        assert "workers crashed" in status["error"] and "rows.parquet" in status["error"]
