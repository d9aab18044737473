"""Loopback proxies whose faults a test can change while they run."""

import contextlib
import functools
import http.client
import select
import socket
import socketserver
import threading
import time
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler

import urllib3

from .sockets import is_connected_to_process


@dataclass
class Reply:
    status: int
    body: bytes = b""
    headers: dict[str, object] = field(default_factory=dict)


def create_store_error(status, code, message=""):
    return Reply(status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode())


class LoopbackServer(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, handler, target_port):
        super().__init__(("127.0.0.1", 0), handler)
        self.target_port = target_port
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class HttpRequest(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.upstream = http.client.HTTPConnection("127.0.0.1", self.server.target_port, timeout=60)
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()
        self.upstream.close()

    def matches(self, method, path_part=""):
        return self.command == method and path_part in self.path

    def forward(self):
        self.upstream.request(self.command, self.path, self.body or None, dict(self.headers))
        response = self.upstream.getresponse()
        headers = {name.lower(): value for name, value in response.getheaders()}
        headers.pop("transfer-encoding", None)
        return Reply(response.status, response.read(), headers)

    def answer_request(self):
        self.body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        reply = self.server.handle_http(self)
        if reply is None:
            self.close_connection = True
            return
        self.send_response_only(reply.status)
        if self.command != "HEAD" or "content-length" not in reply.headers:
            reply.headers["content-length"] = len(reply.body)
        for name, value in reply.headers.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(reply.body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer_request


class HttpProxy(LoopbackServer):
    """`handle_http` gets each `HttpRequest`, and returns a `Reply`, or None to disconnect."""

    def __init__(self, target_port):
        self.clear_fault()
        super().__init__(HttpRequest, target_port)

    def clear_fault(self):
        self.handle_http = HttpRequest.forward

    def refuse_requests(self):
        self.handle_http = lambda request: None

    def intercept_requests(self, method, path_part, handle_match):
        self.handle_http = lambda request: (
            handle_match(request) if request.matches(method, path_part) else request.forward()
        )

    def delay_requests(self, delay, method=None, path_part=""):
        def forward_late(request):
            if request.matches(method or request.command, path_part):
                time.sleep(delay)
            return request.forward()

        self.handle_http = forward_late

    def record_read_sizes(self, path_part):
        """Return a list that gets the size of each matching GET's response."""
        sizes = []

        def record_size(request):
            reply = request.forward()
            sizes.append(len(reply.body))
            return reply

        self.intercept_requests("GET", path_part, record_size)
        return sizes

    @contextlib.contextmanager
    def hold_first_response(self, method, path_part):
        """Withhold the first matching response within the block. Yield an event of its arrival."""
        has_arrived, is_released = threading.Event(), threading.Event()

        def hold_response(request):
            self.clear_fault()
            reply = request.forward()
            has_arrived.set()
            is_released.wait()
            return reply

        self.intercept_requests(method, path_part, hold_response)
        try:
            yield has_arrived
        finally:
            is_released.set()


class TcpConnection(socketserver.BaseRequestHandler):
    def handle(self):
        proxy, target = self.server, ("127.0.0.1", self.server.target_port)
        start_time = time.monotonic()
        is_from_process = functools.cache(self.is_from_process)
        with contextlib.suppress(OSError), socket.create_connection(target) as upstream:
            ends, poller = (self.request, upstream), select.poll()
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                poller.register(end, select.POLLIN)
            while not proxy.is_blocked(is_from_process):
                for descriptor, _ in poller.poll(50):
                    source, sink = reversed(ends) if descriptor == upstream.fileno() else ends
                    if source is upstream and proxy.response_delay:
                        time.sleep(proxy.response_delay)
                    if not (data := source.recv(1 << 20)):
                        return
                    if start_time > proxy.stall_time:
                        sink.sendall(proxy.edit_data(data))

    def is_from_process(self, process):
        return is_connected_to_process(self.request, process.child.pid)


class TcpProxy(LoopbackServer):
    def __init__(self, target_port):
        self.is_blocked, self.stall_time = lambda is_from_process: False, 0
        self.replacement, self.response_delay = None, 0
        super().__init__(TcpConnection, target_port)

    def edit_data(self, data):
        """Apply `replacement`, a pair of old and new bytes, to the first data that has the old."""
        if (replacement := self.replacement) and replacement[0] in data:
            self.replacement = None
            return data.replace(*replacement)
        return data

    def block_process(self, process):
        """Close the present and future connections of `process`."""
        self.is_blocked = lambda is_from_process: is_from_process(process)

    def block_all_processes(self, exempt_processes=()):
        self.is_blocked = lambda is_from_process: not any(map(is_from_process, exempt_processes))

    def stall_open_connections(self):
        """Keep the present connections open, and discard their data. New ones work."""
        self.stall_time = time.monotonic()


@contextlib.contextmanager
def start_proxy(handle_request):
    """Yield the URL of a proxy that serves one request on each connection.

    `handle_request` gets the path, and a function that sends the request to a node's URL. It returns
    a response of urllib3, or None to disconnect.
    """

    def route_request(request):
        def forward(url):
            options = {"body": request.body, "headers": dict(request.headers)}
            return urllib3.request(request.command, url + request.path, **options)

        response = handle_request(request.path, forward)
        return response and Reply(response.status, response.data, {"connection": "close"})

    with HttpProxy(target_port=0) as proxy:
        proxy.handle_http = route_request
        yield proxy.url


@contextlib.contextmanager
def start_slow_proxy(url, delay):
    """Yield a URL that forwards to the server at `url`, and delays its data by `delay` seconds."""
    with TcpProxy(urllib3.util.parse_url(url).port) as proxy:
        proxy.response_delay = delay
        yield proxy.url
