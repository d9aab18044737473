"""Sockets for asyncio.

They are not asyncio's transports. Those belong to one event loop, copy each request, and discard a
received response when a write fails, as it does if a node refuses a request before reading it.
"""

import asyncio
import contextlib
import math
import socket
import ssl
from collections.abc import Callable
from typing import Any

from ._runtime import Socket, T, interrupt_socket, poll_socket

# The number of bytes after which a transfer lets other tasks run, even if the socket is ready.
_CHUNK_BYTES = 256 << 10
_MAX_RECORD_BYTES = 16 << 10


async def open_socket(
    host: str, port: int, tls_context: ssl.SSLContext | None, timeout: float
) -> Socket:
    """Connect to the first address of `host` that accepts within `timeout` seconds."""
    try:
        # An IP address needs no lookup, and so no thread.
        flags = socket.AI_NUMERICHOST
        addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)
    except socket.gaierror:
        addresses = await asyncio.get_running_loop().getaddrinfo(
            host, port, type=socket.SOCK_STREAM
        )
    for family, *_, address in addresses[:-1]:
        with contextlib.suppress(OSError):
            connection = await _connect_address(family, address, timeout)
            break
    else:
        family, *_, address = addresses[-1]
        connection = await _connect_address(family, address, timeout)
    if tls_context is None:
        return connection
    try:
        tls_connection = _TlsSocket(connection, tls_context, host)
        await tls_connection.complete_handshake(timeout)
    except BaseException:
        connection.close()
        raise
    return tls_connection


async def _connect_address(family: int, address: Any, timeout: float) -> Socket:
    connection = socket.socket(family)
    try:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        async with _limit_duration(timeout):
            await asyncio.get_running_loop().sock_connect(connection, address)
    except BaseException:
        connection.close()
        raise
    return _TcpSocket(connection)


def _limit_duration(timeout: float) -> asyncio.Timeout:
    return asyncio.timeout(None if timeout == math.inf else timeout)


class _TcpSocket:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._byte_count = 0

    async def send_all(self, data: bytes | memoryview, timeout: float) -> None:
        remainder = memoryview(data)
        while remainder:
            chunk = remainder[:_CHUNK_BYTES]
            try:
                byte_count = self._connection.send(chunk)
            except BlockingIOError:
                byte_count = len(chunk)
                async with _limit_duration(timeout):
                    await asyncio.get_running_loop().sock_sendall(self._connection, chunk)
            remainder = remainder[byte_count:]
            await self._count_bytes(byte_count)

    async def receive_into(self, buffer: memoryview, timeout: float) -> int:
        async with _limit_duration(timeout):
            byte_count = await asyncio.get_running_loop().sock_recv_into(self._connection, buffer)
        await self._count_bytes(byte_count)
        return byte_count

    def is_readable(self) -> bool:
        return poll_socket(self._connection)

    def interrupt(self) -> None:
        interrupt_socket(self._connection)

    def close(self) -> None:
        self._connection.close()

    async def _count_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count
        if self._byte_count >= _CHUNK_BYTES:
            self._byte_count = 0
            await asyncio.sleep(0)


class _TlsSocket:
    def __init__(self, connection: Socket, context: ssl.SSLContext, host: str) -> None:
        self._connection = connection
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_hostname=host)
        self._receive_buffer = memoryview(bytearray(4 * _MAX_RECORD_BYTES))

    async def complete_handshake(self, timeout: float) -> None:
        await self._call_session(self._session.do_handshake, timeout)
        await self._flush_records(timeout)

    async def send_all(self, data: bytes | memoryview, timeout: float) -> None:
        remainder = memoryview(data)
        while remainder:
            remainder = remainder[self._session.write(remainder[:_CHUNK_BYTES]) :]
            await self._flush_records(timeout)

    async def receive_into(self, buffer: memoryview, timeout: float) -> int:
        max_byte_count = min(len(buffer), _MAX_RECORD_BYTES)
        try:
            data = await self._call_session(lambda: self._session.read(max_byte_count), timeout)
        except (ssl.SSLEOFError, ssl.SSLZeroReturnError):
            return 0
        buffer[: len(data)] = data
        return len(data)

    def is_readable(self) -> bool:
        return self._connection.is_readable()

    def interrupt(self) -> None:
        self._connection.interrupt()

    def close(self) -> None:
        self._connection.close()

    async def _call_session(self, function: Callable[[], T], timeout: float) -> T:
        """Call `function` until the session has received the records that it needs."""
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return function()
            await self._flush_records(timeout)
            if byte_count := await self._connection.receive_into(self._receive_buffer, timeout):
                self._incoming.write(self._receive_buffer[:byte_count])
            else:
                self._incoming.write_eof()

    async def _flush_records(self, timeout: float) -> None:
        await self._connection.send_all(self._outgoing.read(), timeout)
