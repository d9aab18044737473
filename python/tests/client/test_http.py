"""The forms of HTTP responses that a proxy in front of a node may send, in both clients."""

import contextlib
import socketserver
import time

import pytest
import stagedex
from harness.proxies import LoopbackServer

pytestmark = pytest.mark.usefixtures("client_kind")

BODY = b'{"tables": [{"name": "items"}]}'
SIZED_RESPONSE = b"HTTP/1.1 200 OK\r\nCONTENT-LENGTH:  31 \r\n\r\n" + BODY
CHUNKED_HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: Chunked\r\n\r\n"
CHUNKED_RESPONSE = CHUNKED_HEAD + b"5;a=b\r\n%b\r\n1A\r\n%b\r\n0\r\nTrailer: 1\r\n\r\n" % (
    BODY[:5],
    BODY[5:],
)


class MockConnection(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        server, heads = self.server, []
        server.connections.append(heads)
        with contextlib.suppress(ConnectionError):
            while head := b"".join(iter(lambda: self.rfile.readline() or b"\r\n", b"\r\n")):
                heads.append(head)
                for offset in range(0, len(server.response), server.write_size):
                    self.wfile.write(server.response[offset : offset + server.write_size])
                    time.sleep(0.001)
                if not server.is_persistent:
                    return


@pytest.fixture
def server():
    """Answers each request with `response`. `connections` has the request heads of each socket."""
    with LoopbackServer(MockConnection, target_port=0) as server:
        server.connections, server.is_persistent, server.write_size = [], True, 1 << 16
        yield server


@pytest.mark.parametrize("write_size", [1, 1000])
@pytest.mark.parametrize(
    "response",
    [
        SIZED_RESPONSE,
        CHUNKED_RESPONSE,
        SIZED_RESPONSE.replace(b"\r\n", b"\n"),
        b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103\r\nLink: a\r\n\r\n" + SIZED_RESPONSE,
    ],
    ids=["length", "chunks", "line feeds", "interim"],
)
def test_delimited_response_keeps_its_connection(server, response, write_size):
    server.response, server.write_size = response, write_size
    with stagedex.connect(server.url + "/base path/", retry_timeout=0) as connection:
        assert connection.list_tables() == connection.list_tables() == ["items"]
    [[first_head, _]] = server.connections
    assert first_head.startswith(b"GET /base%20path/v1/tables HTTP/1.1\r\nHost: 127.0.0.1:")


@pytest.mark.parametrize(
    ("response", "is_persistent"),
    [
        (b"HTTP/1.1 200 OK\r\n\r\n" + BODY, False),
        (SIZED_RESPONSE.replace(b"1.1", b"1.0"), True),
        (SIZED_RESPONSE.replace(b"OK", b"OK\r\nConnection: Close"), True),
        (SIZED_RESPONSE + SIZED_RESPONSE.replace(b"items", b"other"), True),
    ],
    ids=["no length", "HTTP/1.0", "close", "surplus bytes"],
)
def test_final_response_ends_its_connection(server, response, is_persistent):
    server.response, server.is_persistent = response, is_persistent
    with stagedex.connect(server.url, retry_timeout=0) as connection:
        assert connection.list_tables() == connection.list_tables() == ["items"]
    assert list(map(len, server.connections)) == [1, 1]


@pytest.mark.parametrize("response", [SIZED_RESPONSE, CHUNKED_RESPONSE], ids=["length", "chunks"])
def test_response_that_is_cut_at_any_byte_is_no_answer(server, response):
    connection, server.is_persistent = stagedex.connect(server.url, retry_timeout=0), False
    for length in range(len(response)):
        server.response = response[:length]
        with pytest.raises(stagedex.UnavailableError, match="closed"):
            connection.list_tables()


@pytest.mark.parametrize(
    ("response", "message"),
    [
        (b"-ERR unknown command\r\n", "not HTTP"),
        (SIZED_RESPONSE.replace(b"31", b"-1"), "not HTTP"),
        (SIZED_RESPONSE.replace(b"31", b"3x"), "not HTTP"),
        (CHUNKED_HEAD + b"-5\r\n", "not HTTP"),
        (CHUNKED_RESPONSE.replace(b"5;", b"4;"), "exceeds its size"),
        (b"HTTP/1.1 200 OK\r\n" + b"A: b\r\n" * 200_000, "headers exceed"),
    ],
    ids=["protocol", "negative length", "length", "negative size", "size", "headers"],
)
def test_malformed_response_is_reported(server, response, message):
    server.response = response
    with pytest.raises(stagedex.UnavailableError, match=message):
        stagedex.connect(server.url, retry_timeout=0).list_tables()


def test_host_name_is_resolved(server):
    server.response = SIZED_RESPONSE
    with stagedex.connect(server.url.replace("127.0.0.1", "localhost")) as connection:
        assert connection.list_tables() == ["items"]


def test_port_does_not_count_toward_the_length_of_a_host_name():
    # A connection sends no request before its first use.
    stagedex.connect(f"http://{'a' * 63}:8080").close()
    with pytest.raises(stagedex.InvalidInputError, match="urls has"):
        stagedex.connect(f"http://{'a' * 64}:8080")


@pytest.mark.parametrize(
    "address", ["", "127.0.0.1:port", "user@127.0.0.1", "[::1", "a..b", "local host"]
)
def test_malformed_url_is_refused(address):
    with pytest.raises(stagedex.InvalidInputError, match="urls has"):
        stagedex.connect(f"http://{address}")
