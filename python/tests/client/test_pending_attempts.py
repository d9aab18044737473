"""A refusal that follows an attempt without an answer, which may still commit."""

import socket
import subprocess

import pytest
import stagedex
import urllib3
from harness import API_KEY, EXECUTABLE, find_free_port
from harness.proxies import HttpProxy, start_proxy

pytestmark = pytest.mark.usefixtures("client_kind")


def create_handler(cluster, path_suffix):
    """Return a proxy's handler that disconnects the first request of `path_suffix`."""
    lost_paths = []

    def lose_first_request(path, forward):
        if path.split("?")[0].endswith(path_suffix) and not lost_paths:
            lost_paths.append(path)
            return None
        return forward(cluster.list_urls()[0])

    return lose_first_request


def test_refusal_after_an_unanswered_attempt_is_an_unknown_outcome(cluster, table):
    table.add([{"id": 1}])
    with start_proxy(create_handler(cluster, "/upsert")) as url:
        proxied_table = cluster.connect([url]).open_table(table.name)
        with pytest.raises(stagedex.UnavailableError, match=r"may still take effect.*brand"):
            proxied_table.upsert([{"id": 1, "brand": "x"}])
        with pytest.raises(stagedex.InvalidInputError):
            proxied_table.upsert([{"id": 1, "brand": "x"}])


def test_refusal_after_an_unanswered_attempt_on_a_pooled_connection_is_unknown(cluster, table):
    table.add([{"id": 1}])
    with HttpProxy(urllib3.util.parse_url(cluster.list_urls()[0]).port) as proxy:
        proxied_table = cluster.connect([proxy.url]).open_table(table.name)
        # It returns None, which disconnects.
        proxy.intercept_requests("POST", "/upsert", lambda request: proxy.clear_fault())
        with pytest.raises(stagedex.UnavailableError, match=r"may still take effect.*brand"):
            proxied_table.upsert([{"id": 1, "brand": "x"}])


def test_refusal_after_the_close_of_an_idle_connection_is_definite(cluster, table):
    table.add([{"id": 1}])
    connections = []

    def record_connection(request):
        connections.append(request.connection)
        return request.forward()

    with HttpProxy(urllib3.util.parse_url(cluster.list_urls()[0]).port) as proxy:
        proxy.handle_http = record_connection
        proxied_table = cluster.connect([proxy.url]).open_table(table.name)
        for _ in range(2):
            with pytest.raises(stagedex.InvalidInputError, match="brand"):
                proxied_table.upsert([{"id": 1, "brand": "x"}])
            assert len(set(connections)) == 1
            connections[0].shutdown(socket.SHUT_RDWR)
            connections.clear()


def test_refusal_after_a_refused_connection_is_definite(cluster, table):
    table.add([{"id": 1}])
    connection = cluster.connect([f"http://127.0.0.1:{find_free_port()}", *cluster.list_urls()])
    with pytest.raises(stagedex.InvalidInputError):
        connection.create_table("invalid", replica_count=0)


def test_existing_table_is_opened_after_an_unanswered_attempt(cluster, table):
    with start_proxy(create_handler(cluster, "/tables")) as url:
        assert cluster.connect([url]).create_table(table.name, exist_ok=True).name == table.name


def test_command_reports_the_unanswered_attempt(cluster, table, tmp_path):
    table.add([{"id": 1}])
    path = tmp_path / "rows.jsonl"
    path.write_text('{"id": 1, "brand": "x"}\n')
    with start_proxy(create_handler(cluster, "/upsert")) as url:
        command = [EXECUTABLE, "upsert", table.name, path, f"--url={url}", f"--api-key={API_KEY}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "may still take effect" in result.stderr and "brand" in result.stderr
