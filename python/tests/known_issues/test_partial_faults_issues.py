"""Open bugs in the subject of `query_tier/test_partial_faults.py`."""

import os
import subprocess
import time

from harness import create_products, run_concurrently, wait_for
from query_tier.test_partial_faults import HANGING_DISK_SOURCE, LEASE_FLAG, LEASE_TIMEOUT
from stagedex import VectorIndex

from . import mark_known_issue

HANGING_READ_SOURCE = HANGING_DISK_SOURCE.replace("pwrite64", "pread64").replace("const ", "")


@mark_known_issue("H67: the queue of a node whose cache disk hangs counts as an overload")
def test_healthy_node_answers_while_the_cache_disk_of_the_only_whole_replica_hangs(testbed):
    library_path, flag_path = testbed.directory / "hanging_disk.so", testbed.directory / "hang"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=HANGING_READ_SOURCE, text=True, check=True)
    cache_directory = testbed.directory / "cache"
    # The index exceeds `cache_size`, so `faulty_node` is the only whole replica.
    node = testbed.start_cluster(LEASE_FLAG, cache_size="64KiB")
    faulty_node = testbed.start_query_node(
        f"--cache-dir={cache_directory}",
        thread_count=1,
        LD_PRELOAD=str(library_path),
        HANG_FLAG_PATH=str(flag_path),
    )
    bodies = [os.urandom(1500) for _ in range(4000)]
    rows = create_products(0, 4000, 256).append_column("body", [bodies])
    node.create_table(rows, VectorIndex("embedding"))

    def get_query_status():
        return node.send_query(vector=[1] * 256, columns=["body"], timeout_ms=2000).status

    def is_disk_read_by_query():
        read_bytes = faulty_node.sum_metric("cache_disk_read_bytes_total")
        get_query_status()
        return faulty_node.sum_metric("cache_disk_read_bytes_total") > read_bytes

    # A load can raise the counter too, so one increase is not enough.
    for _ in range(10):
        wait_for("a query that reads the cache disk", is_disk_read_by_query)
    flag_path.touch()
    # On any file system, a truncated file misses the page cache, so the node calls pread64.
    for path in cache_directory.rglob("*.blocks"):
        os.truncate(path, 0)
    # Only queries after `deadline` count, so the tier has time to detect the fault.
    deadline = time.monotonic() + 2 * LEASE_TIMEOUT

    def get_last_statuses(client_index):
        time.sleep(client_index / 8)
        while time.monotonic() < deadline:
            get_query_status()
            time.sleep(0.05)
        return [get_query_status() for _ in range(3)]

    statuses = run_concurrently(get_last_statuses, range(8))
    assert statuses == [[200] * 3] * 8, statuses
