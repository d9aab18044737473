"""Reusable HTTP connections to one URL. urllib3 would double the CPU time of a small query."""

import contextlib
import math
import os
import ssl
from collections.abc import Mapping
from http.client import HTTPConnection, HTTPException, HTTPSConnection, IncompleteRead
from urllib.parse import urlsplit

_CONNECT_TIMEOUT = 5.0


class ConnectionPool:
    def __init__(self, url: str, tls_ca: str | None) -> None:
        self.url = url
        self.has_connected = False
        parts = urlsplit(url)
        self._address, self._path_prefix = parts.netloc, parts.path.rstrip("/")
        is_secure = parts.scheme == "https"
        self._tls_context = ssl.create_default_context(cafile=tls_ca) if is_secure else None
        self._idle_connections: list[HTTPConnection] = []
        self._process_id = os.getpid()

    def close(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | memoryview | None,
        headers: Mapping[str, str],
        timeout: float,
    ) -> tuple[int, bytes]:
        """Return the response's status and body. The request must be safe to send twice."""

        def exchange_messages(connection: HTTPConnection) -> tuple[int, bytes]:
            try:
                connection.sock.settimeout(None if timeout == math.inf else timeout)
                # A node may refuse a request, and close the connection, before it reads the body.
                with contextlib.suppress(ConnectionError):
                    connection.request(method, self._path_prefix + path, body, headers)
                response = connection.getresponse()
                has_length = response.chunked or response.length is not None
                content = response.read()
                # `http.client` takes the end of the connection for the end of the headers.
                if not (has_length or content):
                    raise IncompleteRead(content)
            except BaseException:
                connection.close()
                raise
            if not response.will_close:
                self._idle_connections.append(connection)
            return response.status, content

        if self._process_id != os.getpid():
            # A forked process would otherwise read its parent's responses from shared sockets.
            self.close()
            self._process_id = os.getpid()
        if connection := self._take_idle_connection():
            # The node may have closed the connection while it was idle.
            with contextlib.suppress(ConnectionError, HTTPException, ssl.SSLError):
                return exchange_messages(connection)
        return exchange_messages(self._open_connection())

    def _take_idle_connection(self) -> HTTPConnection | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    def _open_connection(self) -> HTTPConnection:
        connection = (
            HTTPSConnection(self._address, timeout=_CONNECT_TIMEOUT, context=self._tls_context)
            if self._tls_context
            else HTTPConnection(self._address, timeout=_CONNECT_TIMEOUT)
        )
        connection.connect()
        self.has_connected = True
        return connection
