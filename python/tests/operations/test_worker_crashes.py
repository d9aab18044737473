"""Workers that end one after another while they run the only task of an import."""

import queue
import re
import signal
import threading

import pyarrow as pa
import pytest
from harness import HANG_TIMEOUT, IMPORT_PREFIX, encode_parquet, poll_until

# A worker stays idle even while one is replaced and the task has a backup attempt.
FLEET_SIZE = 5
MAX_CONSECUTIVE_LOSS_COUNT = 12
MAX_KILL_COUNT = 128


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


def test_task_whose_workers_are_killed_without_a_report_fails_its_build(testbed):
    """SIGKILL stands for the kernel's. It hits only the task's workers, and never an idle one.

    The leader counts again if an isolated attempt outlives the lost ones, as on a busy machine. So
    this checks the count in its error, and the simulation bounds the total of killed workers.
    """
    coordinator = testbed.start_coordinator()
    testbed.write_object("incoming/rows.parquet", encode_parquet(pa.table({"id": [1, 2]})))
    is_released, workers, reader_indexes = threading.Event(), [], queue.Queue()
    testbed.stack.callback(is_released.set)

    def start_worker():
        proxy, index = testbed.create_proxy(testbed.store), len(workers)

        def hold_read(_):
            reader_indexes.put(index)
            is_released.wait()

        proxy.intercept_requests("GET", "rows.parquet", hold_read)
        workers.append(testbed.start_worker(store_proxy=proxy))

    for _ in range(FLEET_SIZE):
        start_worker()
    job = coordinator.create_table().import_parquet(IMPORT_PREFIX)

    def has_ended():
        return job.status()["state"] != "running"

    while len(workers) < FLEET_SIZE + MAX_KILL_COUNT:
        poll_until(lambda: not reader_indexes.empty() or has_ended(), HANG_TIMEOUT)
        if has_ended():
            break
        worker = workers[reader_indexes.get_nowait()]
        if worker.is_running():
            worker.stop()
            start_worker()
    status = job.status()
    assert status["state"] == "failed", status
    loss_count = int(re.search(r"disconnected (\d+) times in a row", status["error"])[1])
    assert loss_count <= MAX_CONSECUTIVE_LOSS_COUNT, status
