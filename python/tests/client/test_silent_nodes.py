"""Calls that may take long leave a node that has stopped answering, and only such a node."""

import asyncio
import socket
import subprocess
import threading

import pytest
import stagedex
from harness import EXECUTABLE, TABLE, poll_until
from harness.proxies import Reply

# Far below the hour for which these calls may wait for a live node.
FAILOVER_TIMEOUT = 300

CALLS = {
    "delete": lambda _, table: table.delete("id = 1"),
    "verify": lambda _, table: table.verify(),
    "repair": lambda connection, _: connection.repair_table(TABLE, dry_run=True),
}


def call_blocking_client(urls, call, start_fault, request_timeout=1):
    connection = stagedex.connect(urls, request_timeout=request_timeout)
    table = connection.open_table(TABLE)
    start_fault()
    return call(connection, table)


def call_asyncio_client(urls, call, start_fault, request_timeout=1):
    async def run_call():
        async with stagedex.connect_async(urls, request_timeout=request_timeout) as connection:
            table = await connection.open_table(TABLE)
            start_fault()
            return await call(connection, table)

    return asyncio.run(run_call())


@pytest.mark.parametrize("call_client", [call_blocking_client, call_asyncio_client])
@pytest.mark.parametrize("name", CALLS)
def test_call_leaves_a_paused_node_for_the_next_url(testbed, name, call_client):
    testbed.start_coordinator().create_table([{"id": 1}, {"id": 2}])
    node, next_node = testbed.start_query_node(), testbed.start_query_node()
    call = testbed.start_thread(call_client, [node.url, next_node.url], CALLS[name], node.pause)
    has_returned = poll_until(call.done, FAILOVER_TIMEOUT)
    node.resume()
    call.result()
    assert has_returned


@pytest.mark.parametrize("call_client", [call_blocking_client, call_asyncio_client])
def test_verify_is_sent_once_while_its_node_is_live(testbed, call_client):
    testbed.start_coordinator().create_table([{"id": 1}])
    proxy = testbed.create_proxy(testbed.start_query_node())
    paths, is_checked = [], threading.Event()

    def delay_verify(request):
        paths.append(request.path.rpartition("/")[2])
        if request.path == "/healthz":
            if paths.count("healthz") == 3:
                is_checked.set()
            return Reply(200, b"ok")
        if request.path.endswith("/verify"):
            is_checked.wait(FAILOVER_TIMEOUT)
        return request.forward()

    proxy.handle_http = delay_verify
    call_client([proxy.url], CALLS["verify"], lambda: None, request_timeout=10)
    assert is_checked.is_set()
    assert paths.count("verify") == 1


def run_command(urls, *arguments):
    command = [EXECUTABLE, *arguments, "--url", ",".join(urls)]
    return subprocess.run(
        command, env={}, capture_output=True, text=True, timeout=FAILOVER_TIMEOUT, check=False
    )


def test_write_command_leaves_a_silent_node_whose_accept_queue_is_full(testbed):
    coordinator = testbed.start_coordinator()
    coordinator.create_table([{"id": 1}])
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener:
        address = listener.getsockname()
        urls = [f"http://127.0.0.1:{address[1]}", coordinator.url]
        command = testbed.start_thread(run_command, urls, "delete", TABLE, "--filter=id = 1")
        # The command's connection stays open without an answer, and one more fills the queue.
        with listener.accept()[0], socket.create_connection(address):
            result = command.result()
    assert result.returncode == 0, result.stderr


def test_query_command_tries_each_url_after_its_timeout(testbed):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node()
    coordinator.create_table([{"id": 1}])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ports = [testbed.reserve_port(), listener.getsockname()[1]]
        urls = [*(f"http://127.0.0.1:{port}" for port in ports), node.url]
        result = run_command(urls, "query", TABLE)
    assert result.returncode == 0, result.stderr
