"""Writes while one link or one disk of the cluster is faulty, and all processes are running."""

import contextlib
import os
import subprocess
import time
from http.client import HTTPConnection

from harness import create_products, is_listening, require_condition, run_concurrently, wait_for
from stagedex import ScalarIndex, VectorIndex

LEASE_TIMEOUT = 4
LEASE_FLAG = f"--lease-timeout={LEASE_TIMEOUT}s"
LEASE_KEY = "data/cluster/leader"

# A library for LD_PRELOAD. A query node uses positional writes only for its --cache-dir.
HANGING_DISK_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off_t offset) {
    while (access(getenv("HANG_FLAG_PATH"), F_OK) == 0) usleep(100000);
    return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
"""
HANGING_READ_SOURCE = HANGING_DISK_SOURCE.replace("pwrite64", "pread64").replace("const ", "")


def measure_append_seconds(node):
    start_time = time.monotonic()
    node.send_post("append", create_products(1000, 1)).require_success()
    return time.monotonic() - start_time


def test_standby_replaces_a_leader_that_lost_one_store_endpoint(testbed):
    port = testbed.reserve_port()
    flags = [f"--data-dir={testbed.directory}/second-store", f"--listen=127.0.0.1:{port}"]
    testbed.start_process("store", *flags, port=port)
    wait_for("the second store", lambda: is_listening(port))
    hosts = [f"127.0.0.1:{testbed.store.port}", f"127.0.0.1:{port}"]
    testbed.environment["STAGEDEX_STORE_ENDPOINTS"] = ",".join(f"http://{host}" for host in hosts)
    proxy, reachable_hosts = testbed.create_proxy(testbed.store), set(hosts)

    def forward_to_endpoint(request):
        if request.headers["Host"] not in reachable_hosts:
            return None
        with contextlib.closing(HTTPConnection(request.headers["Host"])) as request.upstream:
            return request.forward()

    proxy.handle_http = forward_to_endpoint
    testbed.start_coordinator(LEASE_FLAG, AWS_PROXY_URL=proxy.url)
    node = testbed.start_query_node()
    node.create_table([{"id": 0}])
    testbed.start_coordinator(LEASE_FLAG)
    has_lease_on_first_endpoint = LEASE_KEY in testbed.list_objects("data/cluster")
    reachable_hosts.remove(hosts[1 if has_lease_on_first_endpoint else 0])
    # The keys of one append can all belong to the endpoint that the leader reaches.
    for key in range(1, 11):
        assert node.send_post("append", [{"id": key}], timeout=25).status == 200


def test_append_waits_at_most_a_lease_timeout_while_two_query_nodes_are_partitioned(testbed):
    testbed.start_coordinator(LEASE_FLAG)
    testbed.start_worker()
    first, second = nodes = [testbed.start_query_node(has_peer_proxy=True) for _ in range(2)]
    first.create_table(create_products(0, 1000), ScalarIndex("id"))
    first.peer_proxy.block_process(second)
    second.peer_proxy.block_process(first)
    time.sleep(3 * LEASE_TIMEOUT)
    assert max(run_concurrently(measure_append_seconds, nodes)) < 2 * LEASE_TIMEOUT


def test_appends_skip_an_owner_whose_cache_disk_has_hung_for_a_lease_timeout(testbed):
    library_path, flag_path = testbed.directory / "hanging_disk.so", testbed.directory / "hang"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=HANGING_DISK_SOURCE, text=True, check=True)
    node = testbed.start_cluster(LEASE_FLAG)
    testbed.start_query_node(
        f"--cache-dir={testbed.directory}/cache",
        LD_PRELOAD=str(library_path),
        HANG_FLAG_PATH=str(flag_path),
    )
    node.create_table(create_products(0, 1000), ScalarIndex("id"))
    flag_path.touch()
    durations = [measure_append_seconds(node) for _ in range(5)]
    require_condition(max(durations) >= LEASE_TIMEOUT / 2, "an append to wait for the hung disk")
    assert min(durations[2:]) < LEASE_TIMEOUT / 2, durations


def test_node_finds_the_leader_if_a_read_of_the_lease_takes_over_one_second(testbed):
    testbed.start_coordinator().create_table([{"id": 1}])
    proxy = testbed.create_proxy(testbed.store)
    proxy.delay_requests(1.2, "GET", LEASE_KEY)
    node = testbed.start_query_node(store_proxy=proxy)
    response = node.send_post("append", [{"id": 2}], timeout=20)
    assert response.status == 200, response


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
