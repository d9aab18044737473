"""Failover, idempotent retries and read-your-writes, in both clients."""

import itertools
import multiprocessing
import os
import signal
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import stagedex
import urllib3
from harness import (
    API_KEY,
    EXECUTABLE,
    READ_API_KEY,
    Cluster,
    find_free_port,
    is_listening,
    pause_processes,
    start_cluster,
    start_process,
    wait_until,
)
from harness.proxies import start_proxy, start_slow_proxy

pytestmark = pytest.mark.usefixtures("client_kind")


def list_ids(table):
    return [row["id"] for row in table.search().limit(100_000).to_list()]


@pytest.fixture
def split_connection(cluster):
    """A connection that sends queries to one node, and all else to another."""
    write_url, query_url = cluster.list_urls()

    def route_request(path, forward):
        return forward(query_url if path.endswith("/query") else write_url)

    with start_proxy(route_request) as url:
        yield cluster.connect([url])


def test_writes_take_effect_once_if_every_first_response_is_lost(cluster, small_parts):
    urls, answered_paths, lost_paths = cluster.list_urls(), set(), []

    def lose_first_response(path, forward):
        if path in answered_paths:
            answered_paths.remove(path)
            return forward(urls[1])
        assert forward(urls[0]).status < 300
        answered_paths.add(path)
        lost_paths.append(path)
        return None

    with start_proxy(lose_first_response) as url:
        connection = cluster.connect([url])
        table = connection.create_table("lost", auto_index=False)
        assert table.add([{"id": -1}]) == {"version": 2, "row_count": 1, "sequence": 0}
        assert table.add({"id": key} for key in range(300)) == {
            "version": 3,
            "row_count": 300,
            "sequence": 0,
        }
        assert table.upsert([{"id": 300}]) == {"version": 4, "row_count": 1, "sequence": 0}
        assert table.delete("id < 0") == {"version": 5, "row_count": 1, "sequence": 0}
        assert table.create_index(stagedex.ScalarIndex("id")).wait()["committed_version"] == 6
        assert table.restore(5) == table.describe()["version"] == 7
        assert list_ids(table) == list(range(301))
        connection.drop_table("lost")
    assert sum("/parts/" in path for path in lost_paths) == 3


@pytest.mark.parametrize("row_count", [1, 300])
def test_callers_key_spans_connections(cluster, table, small_parts, row_count):
    rows = [{"id": key} for key in range(row_count)]
    result = table.add(rows, idempotency_key="load")
    assert cluster.connect().open_table(table.name).add(rows, idempotency_key="load") == result
    with pytest.raises(stagedex.ConflictError):
        table.add([{"id": -1}, *rows], idempotency_key="load")
    assert table.count_rows() == row_count


@pytest.fixture
def lagging_cluster(tmp_path: Path) -> Iterator[tuple[Cluster, str]]:
    """Yield a cluster, and the URL of a further query node that reads each new head 0.1 s late."""
    key_flag, port = "--cluster-key=test-cluster-key", find_free_port()
    with (
        start_cluster(tmp_path, key_flag) as cluster,
        start_slow_proxy(cluster.list_urls("store")[0], 0.1) as store_url,
    ):
        environment = cluster.get_store_environment() | {"AWS_ENDPOINT_URL": store_url}
        flags = [f"--listen=127.0.0.1:{port}", f"--api-key={API_KEY}", "--cache-size=512MiB"]
        with start_process([EXECUTABLE, "query-node", key_flag, *flags], env=environment):
            wait_until(lambda: is_listening(port))
            yield cluster, f"http://127.0.0.1:{port}"


def test_connection_reads_its_writes_on_another_node(lagging_cluster: tuple[Cluster, str]) -> None:
    cluster, lagging_url = lagging_cluster

    def route_request(path, forward):
        return forward(lagging_url if path.endswith("/query") else cluster.list_urls()[0])

    with start_proxy(route_request) as url:
        table = cluster.connect([url]).create_table("items")
        other_table = cluster.connect([lagging_url]).open_table(table.name)
        stale_count = 0
        for key in range(20):
            version = table.add([{"id": key}])["version"]
            stale_count += other_table.search().execute().version < version
            assert list_ids(table) == list(range(key + 1))
    assert stale_count > 0, "the query node never lagged, so the test proves nothing"


def test_vector_key_finds_a_row_that_the_connection_wrote(lagging_cluster):
    cluster, lagging_url = lagging_cluster
    statuses = []

    def route_request(path, forward):
        response = forward(lagging_url if path.endswith("/query") else cluster.list_urls()[0])
        statuses.append(response.status)
        return response

    with start_proxy(route_request) as url:
        table = cluster.connect([url]).create_table("vectors")
        for key in range(20):
            table.add([{"id": key, "embedding": [float(key), 1.0]}])
            table.search().vector_key(key).execute()
        assert 404 in statuses, "the query node never lagged, so the test proves nothing"
        with pytest.raises(stagedex.NotFoundError):
            table.search().vector_key(-1).execute()


@pytest.mark.parametrize("call", ["query", "list_versions", "list_files", "verify"])
def test_connection_never_reads_a_version_before_one_that_it_saw(cluster, table, call):
    old_version = table.add([{"id": 1}])["version"]
    responses = []

    def replay_first_response(path, forward):
        if not path.endswith("/query"):
            return forward(cluster.list_urls()[0])
        responses.append(forward(cluster.list_urls()[0]))
        # The last query first gets the answer of a node that lags.
        return responses[0] if len(responses) == (3 if call == "query" else 2) else responses[-1]

    with start_proxy(replay_first_response) as url:
        reader = cluster.connect([url]).open_table(table.name)
        query = reader.search()
        query.version(old_version).execute()
        new_version = table.add([{"id": 2}])["version"]
        (query.version(new_version).execute if call == "query" else getattr(reader, call))()
        assert query.execute().version == new_version


def test_restore_may_take_longer_than_the_request_timeout(cluster, table):
    def delay_restore(path, forward):
        response = forward(cluster.list_urls()[0])
        time.sleep(0.5 if path.endswith("/restore") else 0)
        return response

    table.add([{"id": 1}])
    with start_proxy(delay_restore) as url:
        slow_table = cluster.connect([url], retry_timeout=0).open_table(table.name)
        slow_table._handle._transport.request_timeout = 0.2
        assert slow_table.restore(1) == 3


def test_connection_reads_its_new_columns_on_another_node(lagging_cluster):
    cluster, lagging_url = lagging_cluster

    def route_request(path, forward):
        return forward(lagging_url if path.endswith("/query") else cluster.list_urls()[0])

    with start_proxy(route_request) as url:
        table = cluster.connect([url]).create_table("columns", schema={"id": "Int64"})
        for key in range(10):
            table.add([{"id": key}])
            assert table.search().version(None).to_arrow().num_rows == key + 1
            table.add_column(f"column{key}", "Int64")
            assert table.search().select(f"column{key}").to_arrow().num_rows == key + 1


def test_request_timeout_can_be_disabled(cluster, table):
    connection = cluster.connect(request_timeout=None)
    assert connection.open_table(table.name).add([{"id": 1}])["row_count"] == 1


def test_connection_never_reads_a_table_that_it_replaced(split_connection):
    for key in range(10):
        table = split_connection.create_table("replaced")
        table.add([{"id": key}])
        assert list_ids(table) == [key]
        split_connection.drop_table("replaced")


def test_query_follows_a_table_that_another_connection_replaced(cluster, products):
    products.delete("id = 0")
    other_connection = cluster.connect()
    other_connection.drop_table(products.name)
    other_connection.create_table(products.name).add([{"id": -1}])
    assert products.search().timeout(5).to_list() == [{"id": -1}]


def test_unresponsive_node_is_skipped(cluster, products):
    table = cluster.connect(request_timeout=2).open_table(products.name)
    with pause_processes(cluster.list_processes("query-node")[:1]):
        assert table.add([{"id": 200}])["version"] == 3
        assert table.search().where("id = 200").to_list() == [{"id": 200}]
    with pause_processes(cluster.list_processes("query-node")[1:]):
        assert table.search().limit(1).timeout(1).to_list() == [{"id": 0}]
    assert table.count_rows() == 201


def test_killed_nodes_lose_and_duplicate_no_row(tmp_path):
    flags = ["--query-nodes=2", "--coordinators=2", "--lease-timeout=2s"]
    with start_cluster(tmp_path, *flags) as cluster, ThreadPoolExecutor(4) as executor:
        table = cluster.connect().create_table("items")

        def add_and_read(key):
            table.add([{"id": key}])
            assert table.search().where("id = ?", key).to_list() == [{"id": key}]

        calls = [executor.submit(add_and_read, key) for key in range(200)]
        processes = cluster.list_processes("query-node") + cluster.list_processes("coordinator")
        for index, process in enumerate(processes):
            calls[30 * index + 10].result()
            os.kill(process["pid"], signal.SIGKILL)
            assert not calls[-1].done()
        for call in calls:
            call.result()
        assert list_ids(table) == list(range(200))


def test_gateway_errors_are_retried_until_the_timeout(cluster, client_kind):
    statuses = itertools.chain([502, 429, None], itertools.repeat(504))

    def fail_request(path, forward):
        if status := next(statuses):
            return urllib3.HTTPResponse(b"<html>", status=status)
        return forward(cluster.list_urls()[0])

    with start_proxy(fail_request) as url:
        name = f"behind-gateway-{client_kind}"
        assert cluster.connect([url]).create_table(name).name == name
        with pytest.raises(stagedex.UnavailableError, match="504"):
            cluster.connect([url], retry_timeout=0.1).list_tables()


def test_wait_outlasts_unavailable_build_status(cluster, table):
    table.add([{"id": 1}])
    build_id = table.create_index(stagedex.ScalarIndex("id")).build_id
    body = b'{"error": {"code": "unavailable", "message": "no store", "retryable": true}}'
    request_indexes = itertools.count()

    def fail_first_polls(path, forward):
        if "wait_ms" in path and next(request_indexes) < 6:
            return urllib3.HTTPResponse(body, status=503)
        return forward(cluster.list_urls()[0])

    with start_proxy(fail_first_polls) as url:
        # This `retry_timeout` permits at most two attempts of each poll.
        job = cluster.connect([url], retry_timeout=0.001).open_table(table.name).get_build(build_id)
        with pytest.raises(TimeoutError, match="no known outcome"):
            job.wait(timeout=0)
        assert job.wait()["state"] == "committed"


def test_restarted_node_costs_no_retry(cluster, products):
    table = cluster.connect(cluster.list_urls()[:1], retry_timeout=0).open_table(products.name)
    node = cluster.list_processes("query-node")[0]
    os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.list_processes("query-node")[0]["pid"] not in (None, node["pid"]))
    wait_until(lambda: is_listening(urlsplit(node["url"]).port))
    assert table.count_rows() == 200


def test_upload_that_is_refused_early_reports_the_cause(cluster, table):
    read_only_table = cluster.connect(api_key=READ_API_KEY).open_table(table.name)
    with pytest.raises(stagedex.AuthenticationError):
        read_only_table.upsert([{"id": key, "body": "x" * 1_000_000} for key in range(50)])
    assert read_only_table.count_rows() == 0


def test_wrong_address_fails_without_retries(cluster, table):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{unused_socket.getsockname()[1]}"
        start_time = time.monotonic()
        with pytest.raises(stagedex.UnavailableError, match=url):
            cluster.connect([url], retry_timeout=60).list_tables()
        assert time.monotonic() - start_time < 60
        assert table.name in cluster.connect([url, *cluster.list_urls()]).list_tables()
    with pytest.raises(stagedex.InvalidInputError, match="http://"):
        stagedex.connect("localhost")


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_process_gets_its_own_responses(products):
    def check_queries(key):
        for _ in range(200):
            query = products.search().where("id = ?", key).timeout(5)
            assert query.to_list() == [{"id": key}]

    child = multiprocessing.get_context("fork").Process(target=check_queries, args=(1,))
    child.start()
    check_queries(2)
    child.join()
    assert child.exitcode == 0
