"""A query that waits for the store or a cache disk holds nothing that cached queries need."""

import contextlib
import os
import subprocess
import threading
import time

from harness import (
    MIN_NODE_MEMORY_MIB,
    create_products,
    create_vectors,
    require_condition,
    wait_for,
)
from known_issues.tables import wait_until_loaded
from stagedex import ScalarIndex, VectorIndex

# A library for LD_PRELOAD. A query node uses positional reads only for its --cache-dir. Each read
# appends a byte to the flag's file, and waits until that is removed.
HANGING_READ_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t size, off_t offset) {
    int flag = open(getenv("HANG_FLAG_PATH"), O_WRONLY | O_APPEND);
    if (flag >= 0 && write(flag, "r", 1) == 1) close(flag);
    while (access(getenv("HANG_FLAG_PATH"), F_OK) == 0) usleep(100000);
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""
LONG_TIMEOUT = {"timeout_ms": 600_000}
CACHED_TIMEOUT = {"timeout_ms": 25_000}


def test_only_owner_answers_from_the_store_while_its_cache_disk_hangs(testbed):
    library_path, flag_path = testbed.directory / "hanging_disk.so", testbed.directory / "hang"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=HANGING_READ_SOURCE, text=True, check=True)
    cache_directory = testbed.directory / "cache"
    testbed.start_coordinator()
    testbed.start_worker()
    bodies = [os.urandom(1500) for _ in range(4000)]
    rows = create_products(0, 4000).append_column("body", [bodies])
    testbed.coordinator.create_table(rows, ScalarIndex("id"))
    variables = {"LD_PRELOAD": str(library_path), "HANG_FLAG_PATH": str(flag_path)}
    node = testbed.start_query_node(f"--cache-dir={cache_directory}", thread_count=1, **variables)

    def create_query(key):
        return {"filter": f"id = {key}", "columns": ["body"]}

    expected = [node.send_query(**create_query(key)).require_success()["rows"] for key in range(9)]
    wait_until_loaded(node)
    flag_path.touch()
    # On any file system, a truncated file misses the page cache, so the node calls pread64.
    for path in cache_directory.rglob("*.blocks"):
        os.truncate(path, 0)
    with contextlib.ExitStack() as stack:
        stack.callback(flag_path.unlink)
        # The node has two slots for cheap jobs.
        for key in range(4):
            stack.enter_context(node.start_post("query", create_query(key) | LONG_TIMEOUT))
        wait_for("four reads of the disk at once", lambda: flag_path.stat().st_size >= 4, 120)

        def is_store_read():
            return node.send_query(**create_query(4), timeout_ms=5000).status == 200

        wait_for("an answer from the store", is_store_read, 120)
        for key in range(5, 9):
            response = node.send_query(**create_query(key), **CACHED_TIMEOUT)
            assert response.require_success()["rows"] == expected[key]


def test_cached_query_is_answered_beside_uncached_ones_in_a_store_outage(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(create_products(0, 5000, 768), VectorIndex("embedding"))
    node = testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB, store_proxy=True)
    query = {"vector": create_vectors(1, 768)[0].as_py(), "columns": ["id", "title"]}
    node.send_query(**query, consistency="strong").require_success()
    wait_until_loaded(node)
    node.store_proxy.refuse_requests()
    assert node.send_query(**query).status == 200
    uncached_query = query | {"columns": ["embedding"]}
    with contextlib.ExitStack() as connections:
        for _ in range(30):
            for _ in range(50):
                with contextlib.suppress(OSError):
                    connections.enter_context(node.start_post("query", uncached_query))
            time.sleep(0.2)
            response = node.send_query(**query)
            assert response.status == 200, response.body


def test_cached_expensive_query_is_answered_while_others_wait_for_the_store(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(create_products(0, 400_000, 16), ScalarIndex("id"))
    node = testbed.start_query_node(thread_count=1, store_proxy=True)
    cached_query = {"filter": "title LIKE '%word77 %item9%'", "count": True, "columns": []}
    node.send_query(**cached_query, consistency="strong").require_success()
    wait_until_loaded(node)

    def count_expensive_jobs():
        return node.sum_metric("query_slow_jobs_total", '"expensive"')

    start_count, is_released = count_expensive_jobs(), threading.Event()
    expected = node.send_query(**cached_query).require_success()["match_count"]
    require_condition(count_expensive_jobs() > start_count, "an expensive query")

    def hold_read(request):
        is_released.wait()
        return request.forward()

    node.store_proxy.intercept_requests("GET", "/files/", hold_read)
    export = {"columns": ["embedding"], "limit": 10_000, "filter": "title LIKE '%word7%'"}
    start_count = count_expensive_jobs()
    try:
        # A table has three slots for expensive jobs.
        exports = [
            testbed.start_thread(node.send_query, **export, **LONG_TIMEOUT) for _ in range(6)
        ]
        wait_for("the exports", lambda: count_expensive_jobs() >= start_count + 6, 300)
        response = node.send_query(**cached_query, **CACHED_TIMEOUT)
        assert response.require_success()["match_count"] == expected
        require_condition(not any(it.done() for it in exports), "exports that need the store")
    finally:
        is_released.set()
    assert [len(it.result().require_success()["rows"]) for it in exports] == [10_000] * 6


def test_query_node_starts_with_an_unreadable_file_in_its_cache_directory(testbed):
    testbed.start_coordinator()
    path = testbed.directory / "cache" / f"{1:032x}.blocks"
    path.parent.mkdir()
    # As for a damaged inode, `stat` fails for a link to itself.
    path.symlink_to(path)
    node = testbed.start_query_node(f"--cache-dir={path.parent}", must_be_ready=False)
    wait_for("readiness or an exit", lambda: not node.is_running() or node.is_ready(), 120)
    assert node.is_running(), node.log_path.read_text()
    assert not path.is_symlink()
