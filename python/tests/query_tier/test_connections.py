"""Bursts of connections, and addresses that another program has taken."""

import contextlib
import json
import re
import resource
import signal
import socket
import ssl
import time
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

import trustme
from harness import TABLE, is_listening, wait_for
from harness.proxies import HttpProxy, Reply


def test_connections_that_send_their_first_request_late_are_served(testbed):
    coordinator = testbed.start_coordinator()
    coordinator.create_table()
    for port, status in ((coordinator.port, 200), (testbed.store.port, 403)):
        with contextlib.ExitStack() as stack:
            connections = [HTTPConnection("127.0.0.1", port, timeout=45) for _ in range(600)]
            for connection in connections:
                stack.callback(connection.close)
                connection.connect()
            time.sleep(1)
            for connection in connections:
                connection.request("GET", f"/v1/tables/{TABLE}" if status == 200 else "/stagedex")
                assert connection.getresponse().status == status
                connection.close()


def test_tls_connections_that_send_their_first_request_late_are_served(testbed):
    authority, directory = trustme.CA(), testbed.directory
    certificate, context = authority.issue_cert("127.0.0.1"), ssl.create_default_context()
    authority.configure_trust(context)
    certificate.private_key_pem.write_to_path(directory / "node.key")
    certificate.cert_chain_pems[0].write_to_path(directory / "node.pem")
    flags = [f"--tls-key={directory}/node.key", f"--tls-certificate={directory}/node.pem"]
    port = testbed.start_coordinator(*flags, must_be_ready=False).port
    wait_for("the coordinator", lambda: is_listening(port))
    with contextlib.ExitStack() as stack:
        connections = [HTTPSConnection("127.0.0.1", port, context=context) for _ in range(600)]
        for connection in connections:
            stack.callback(connection.close)
            connection.connect()
        time.sleep(4)
        for connection in connections:
            connection.request("GET", "/v1/tables")
            assert connection.getresponse().status == 200
            connection.close()


def test_write_finds_the_leader_although_the_former_leader_address_answers_200(testbed):
    port = testbed.reserve_port()
    proxy = testbed.stack.enter_context(HttpProxy(port))
    flags = [f"--listen=127.0.0.1:{port}", f"--advertise={proxy.url}"]
    former_leader = testbed.start_process("coordinator", *flags, port=port).wait_until_ready()
    node = testbed.start_query_node()
    node.create_table([{"id": 1}])
    former_leader.stop(signal.SIGTERM)
    proxy.handle_http = lambda request: Reply(200, b"<html>It works</html>")
    testbed.start_coordinator()
    response = node.send_post("append", [{"id": 2}])
    assert response.status == 200, response


def test_silent_connections_leave_file_descriptors_for_a_request(testbed):
    coordinator = testbed.start_coordinator()
    coordinator.create_table()
    resource.prlimit(coordinator.child.pid, resource.RLIMIT_NOFILE, (700, 700))
    address = ("127.0.0.1", coordinator.port)
    with contextlib.ExitStack() as stack:
        for _ in range(750):
            stack.enter_context(socket.create_connection(address, timeout=10))
        connection = stack.enter_context(contextlib.closing(HTTPConnection(*address, timeout=15)))
        connection.request("GET", f"/v1/tables/{TABLE}")
        assert connection.getresponse().status == 200


def test_socket_queues_too_little_to_hide_the_progress_of_a_slow_reader(testbed):
    node = testbed.start_cluster()
    node.create_table([{"id": key, "body": "x" * 4096} for key in range(4000)])
    query = {"limit": 4000, "columns": ["body"], "consistency": "strong"}
    with node.start_post("query", query) as connection:
        client_port = connection.sock.getsockname()[1]
        response = connection.getresponse()
        assert response.status == 200
        time.sleep(1)
        pattern = rf":{node.port:04X} \w+:{client_port:04X} \w+ (\w+):"
        queued_size = int(re.search(pattern, Path("/proc/net/tcp").read_text())[1], 16)
        assert queued_size <= 256 << 10
        assert len(json.load(response)["rows"]) == 4000
