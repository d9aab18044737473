"""HTTP/1.1 messages on one socket. `http.client` can only block, so asyncio could not share it."""

import contextlib
import re
import ssl
from collections.abc import Mapping

import pyarrow as pa

from ._runtime import Socket

_BUFFER_BYTES = 64 << 10
_MAX_HEAD_BYTES = 1 << 20
_EMPTY_LINE_PATTERN = re.compile(rb"^\r?\n", re.MULTILINE)
_LINE_END_PATTERN = re.compile(rb"\n")
_STATUS_PATTERN = re.compile(rb"HTTP/1\.([01]) +(\d{3})\b")
_CHUNK_SIZE_PATTERN = re.compile(rb"([0-9a-fA-F]{1,12})[ \t]*(?:;|\r?$)")
_LENGTH_PATTERN = re.compile(rb"\d{1,12}$")
_STATUSES_WITHOUT_BODY = (204, 304)

Body = bytes | memoryview | None


class ProtocolError(ConnectionError):
    """A response is truncated, or is not HTTP."""


class HttpConnection:
    """Sends one request at a time. After any exception, it must be closed."""

    def __init__(self, socket: Socket) -> None:
        self._socket = socket
        self._receive_buffer = memoryview(bytearray(_BUFFER_BYTES))
        self._unread_bytes = bytearray()
        self._timeout = 0.0
        self.is_reusable = False

    def close(self) -> None:
        self._socket.close()

    def interrupt(self) -> None:
        """Make the request in progress fail."""
        self._socket.interrupt()

    def is_stale(self) -> bool:
        """Whether the peer has closed or written to this idle connection. If so, close it."""
        return self._socket.is_readable()

    async def send_request(
        self, method: str, target: str, headers: Mapping[str, str], body: Body, timeout: float
    ) -> tuple[int, memoryview]:
        """Return the response's status and body. `timeout` limits each wait for the socket."""
        self._timeout, body = timeout, body or b""
        lines = [f"{method} {target} HTTP/1.1", *map(": ".join, headers.items())]
        if body or method == "POST":
            lines.append(f"Content-Length: {len(body)}")
        head = "\r\n".join([*lines, "\r\n"]).encode("ascii")
        # A node may refuse a request, and close the connection, before it reads the body.
        with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            for data in (head + body,) if len(body) < _BUFFER_BYTES else (head, body):
                await self._socket.send_all(data, timeout)
        return await self._read_response()

    async def _read_response(self) -> tuple[int, memoryview]:
        status = 100
        while status < 200:
            status_line = await self._read_until(_LINE_END_PATTERN)
            minor_version, status_text = _match_field(_STATUS_PATTERN, status_line).groups()
            status, head = int(status_text), await self._read_until(_EMPTY_LINE_PATTERN)
        # Every header that is used has a case-insensitive value.
        fields = (line.partition(b":") for line in head.lower().split(b"\n"))
        headers = {name: value.strip() for name, _, value in fields}
        is_persistent = minor_version == b"1" and b"close" not in headers.get(b"connection", b"")
        if status in _STATUSES_WITHOUT_BODY:
            content = memoryview(b"")
        elif headers.get(b"transfer-encoding") == b"chunked":
            content = await self._read_chunks()
        elif length := headers.get(b"content-length"):
            content = await self._read_exactly(int(_match_field(_LENGTH_PATTERN, length)[0]))
        else:
            content, is_persistent = await self._read_to_end(), False
        self.is_reusable = is_persistent and not self._unread_bytes
        return status, content

    async def _read_chunks(self) -> memoryview:
        content = bytearray()
        while True:
            size_line = await self._read_until(_LINE_END_PATTERN)
            if not (size := int(_match_field(_CHUNK_SIZE_PATTERN, size_line)[1], 16)):
                break
            content += await self._read_exactly(size)
            if (await self._read_until(_LINE_END_PATTERN)).strip():
                raise ProtocolError(f"a chunk of the response exceeds its size of {size} bytes")
        # Skip the trailers.
        await self._read_until(_EMPTY_LINE_PATTERN)
        return memoryview(content)

    async def _read_until(self, delimiter: re.Pattern[bytes]) -> bytes:
        """Consume the next `delimiter`, and return the bytes before it."""
        while not (match := delimiter.search(self._unread_bytes)):
            if len(self._unread_bytes) > _MAX_HEAD_BYTES:
                raise ProtocolError(f"the response's headers exceed {_MAX_HEAD_BYTES} bytes")
            if not await self._receive_bytes():
                raise ProtocolError("the connection was closed before the end of the response")
        content = bytes(self._unread_bytes[: match.start()])
        del self._unread_bytes[: match.end()]
        return content

    async def _read_exactly(self, length: int) -> memoryview:
        # Unlike a `bytearray`, this buffer is not filled with zeros first.
        content = memoryview(pa.allocate_buffer(length)).cast("B")
        offset = min(length, len(self._unread_bytes))
        content[:offset] = self._unread_bytes[:offset]
        del self._unread_bytes[:offset]
        while offset < length:
            if not (byte_count := await self._socket.receive_into(content[offset:], self._timeout)):
                raise ProtocolError(f"the connection was closed after {offset} of {length} bytes")
            offset += byte_count
        return content

    async def _read_to_end(self) -> memoryview:
        while await self._receive_bytes():
            pass
        if not self._unread_bytes:
            raise ProtocolError("the response has neither a length nor a body")
        return await self._read_exactly(len(self._unread_bytes))

    async def _receive_bytes(self) -> int:
        byte_count = await self._socket.receive_into(self._receive_buffer, self._timeout)
        self._unread_bytes += self._receive_buffer[:byte_count]
        return byte_count


def _match_field(pattern: re.Pattern[bytes], field: bytes) -> re.Match[bytes]:
    if match := pattern.match(field):
        return match
    raise ProtocolError(f"the response has {field[:80]!r}, which is not HTTP/1.1")
