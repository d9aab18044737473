"""Bursts of connections, and addresses that another program has taken."""

import contextlib
import signal
import time
from http.client import HTTPConnection

from .harness import TABLE
from .proxies import HttpProxy, Reply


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
