"""TCP proxies that add latency, limit bandwidth and cut a process off, adjustable while they run."""

import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

CHUNK_BYTES = 256 << 10
# Each takes two threads. Further ones wait in the listen queue.
MAX_CONNECTION_COUNT = 1024

Address = tuple[str, int]


def list_local_ports(pid: int) -> set[int]:
    """Returns those of the TCP sockets of the process `pid`."""
    descriptors = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            descriptors.add(str(path.readlink()))
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    return {int(fields[1][-4:], 16) for fields in sockets if f"socket:[{fields[9]}]" in descriptors}


class Partition:
    """Holds back the traffic to `address`, and all proxied traffic of the process `pid`. With a
    `response`, the proxy answers each of its HTTP requests with that instead."""

    def __init__(self, pid: int, address: Address | None, response: bytes) -> None:
        self.pid, self.address, self.response = pid, address, response
        self.healed = threading.Event()
        self.listing_time, self.ports = time.monotonic(), list_local_ports(pid)

    def is_client(self, port: int, connection_time: float) -> bool:
        is_listed = connection_time < self.listing_time
        return port in (self.ports if is_listed else list_local_ports(self.pid))


class Network:
    """What all proxies of a cluster share."""

    def __init__(self) -> None:
        self.partition: Partition | None = None

    @contextmanager
    def isolate_process(
        self, pid: int, address: Address | None, response: bytes = b""
    ) -> Iterator[None]:
        self.partition = partition = Partition(pid, address, response)
        try:
            yield
        finally:
            self.partition = None
            partition.healed.set()


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    allow_reuse_address = True
    request_queue_size = 4096

    def __init__(self, network: Network, address: Address, target_address: Address) -> None:
        super().__init__(address, ProxyConnection)
        self.network, self.target_address = network, target_address
        self.latency_seconds = 0.0
        # For both directions of all connections together.
        self.bytes_per_second = float("inf")
        self.lock, self.link_free_time = threading.Lock(), 0.0
        self.connection_slots = threading.Semaphore(MAX_CONNECTION_COUNT)

    def get_request(self) -> tuple[socket.socket, Address]:
        if not self.connection_slots.acquire(timeout=1):
            raise TimeoutError
        return self.socket.accept()

    def close_request(self, request: Any) -> None:
        super().close_request(request)
        self.connection_slots.release()

    def wait_for_bandwidth(self, byte_count: int) -> None:
        with self.lock:
            now = time.monotonic()
            start_time = max(self.link_free_time, now)
            self.link_free_time = start_time + byte_count / self.bytes_per_second
        if start_time > now:
            time.sleep(start_time - now)


class ProxyConnection(socketserver.BaseRequestHandler):
    server: Proxy

    def handle(self) -> None:
        self.expects_request, self.start_time = True, time.monotonic()
        self.is_affected: dict[Partition, bool] = {}
        with suppress(OSError), socket.create_connection(self.server.target_address) as target:
            responses = threading.Thread(target=self.copy_stream, args=(target, self.request))
            responses.start()
            self.copy_stream(self.request, target)
            responses.join()

    def find_partition(self) -> Partition | None:
        """Returns the partition that affects this connection."""
        partition = self.server.network.partition
        if partition and partition not in self.is_affected:
            is_target = partition.address == self.server.target_address
            port = self.client_address[1]
            self.is_affected[partition] = is_target or partition.is_client(port, self.start_time)
        return partition if partition and self.is_affected[partition] else None

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        is_request = source is self.request
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(CHUNK_BYTES):
                partition = self.find_partition()
                if partition and not partition.response:
                    partition.healed.wait()
                elif partition and is_request:
                    if b" HTTP/1.1\r\n" in chunk:
                        source.sendall(partition.response)
                    continue
                # In HTTP/1.1, the client's first bytes after a response start a new request.
                if is_request and self.expects_request and self.server.latency_seconds:
                    time.sleep(self.server.latency_seconds)
                self.expects_request = not is_request
                self.server.wait_for_bandwidth(len(chunk))
                destination.sendall(chunk)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
