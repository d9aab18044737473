"""The upgrade procedure for releases of one protocol, and the cluster view of releases."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import stagedex
import urllib3
from harness import EXECUTABLE, find_free_port, start_cluster, start_process, wait_until


def restart_process(cluster, process):
    """Send SIGTERM, and wait until `stagedex up` has replaced one of a role's two processes."""
    os.kill(process["pid"], signal.SIGTERM)

    def is_replaced():
        pids = [other["pid"] for other in cluster.list_processes(process["role"])]
        return len(pids) == 2 and process["pid"] not in pids

    wait_until(is_replaced)
    if process["url"]:
        wait_until(lambda: is_ready(process["url"]))


def is_ready(url):
    try:
        return urllib3.request("GET", url + "/readyz", retries=False).status == 200
    except urllib3.exceptions.HTTPError:
        return False


def test_rolling_restart_fails_no_query_write_or_build(tmp_path):
    with start_cluster(tmp_path, "--query-nodes=2", "--coordinators=2") as cluster:
        table = cluster.connect().create_table("products")
        table.add([{"id": 0, "title": "shoes"}])
        is_stopped = threading.Event()

        def write_and_query():
            row_count = 1
            while not is_stopped.wait(0.05):
                table.add([{"id": row_count, "title": "shoes"}])
                row_count += 1
                assert len(table.search("shoes").limit(100_000).to_list()) == row_count

        def rebuild_index():
            while not is_stopped.wait(0.2):
                table.create_index(stagedex.TextIndex("title")).wait()

        with ThreadPoolExecutor() as executor:
            loads = [executor.submit(write_and_query), executor.submit(rebuild_index)]
            try:
                for role in ["query-node", "coordinator", "worker"]:
                    for process in cluster.list_processes(role):
                        restart_process(cluster, process)
            finally:
                is_stopped.set()
            for load in loads:
                load.result()
        assert table.count_rows() > 1 and table.describe()["indexes"] and table.verify()["ok"]


def test_cluster_view_has_the_release_of_every_node(cluster):
    release = cluster.run_command("--version").split()[1]
    view = cluster.describe()
    nodes = [*view["workers"], *view["query_nodes"]]
    assert view["workers"] and view["query_nodes"]
    assert {view["leader_release"], *(node["release"] for node in nodes)} == {release}
    assert cluster.run_command("cluster").count(release) == len(nodes) + 1


def test_ipv6_address_without_brackets_is_advertised(cluster):
    port = find_free_port()
    flags = [f"--listen=[::1]:{port}", f"--advertise=http://::1:{port}"]
    environment = cluster.get_store_environment() | {"STAGEDEX_STORE": "s3://stagedex/ipv6"}
    url = f"http://[::1]:{port}"
    with start_process([EXECUTABLE, "coordinator", *flags], env=environment):
        wait_until(lambda: is_ready(url))
        assert urllib3.request("GET", url + "/v1/cluster").json()["leader"] == url
