"""Reusable HTTP connections to one URL."""

import contextlib
import os
import re
import ssl
import time
from collections.abc import Callable, Iterator, Mapping
from urllib.parse import quote, urlsplit

from ._http import Body, HttpConnection
from ._runtime import Runtime
from .errors import InvalidInputError

_CONNECT_TIMEOUT = 5.0
_LIVENESS_INTERVAL = 5.0


class ConnectError(OSError):
    """No connection was opened, so the request was not sent. `__cause__` has the reason."""

    def __repr__(self) -> str:
        return repr(self.__cause__)


class ConnectionPool:
    def __init__(self, runtime: Runtime, url: str, tls_ca: str | None) -> None:
        self.url = url
        self.has_connected = False
        self._runtime = runtime
        try:
            parts = urlsplit(url)
            is_secure = parts.scheme == "https"
            port = (443 if is_secure else 80) if parts.port is None else parts.port
            if not parts.hostname or re.search(r"[\0- @]", parts.netloc):
                raise ValueError("expected a host, without spaces or a user name")
            self._address = parts.hostname, port
            name, colon, suffix = parts.netloc.partition(":")
            host = name.encode("idna").decode() + colon + suffix
        except ValueError as error:
            raise InvalidInputError(f"urls has {url!r}: {error}") from error
        self._headers = {"Host": host, "Accept-Encoding": "identity"}
        self._path_prefix = quote(parts.path.rstrip("/"), safe="/%:@!$&'()*+,;=")
        self._tls_context = ssl.create_default_context(cafile=tls_ca) if is_secure else None
        self._idle_connections: list[HttpConnection] = []
        self._process_id = os.getpid()

    def close(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    async def send_request(
        self,
        method: str,
        path: str,
        body: Body,
        headers: Mapping[str, str],
        timeout: float,
        on_resend: Callable[[], None],
        liveness_timeout: float | None = None,
    ) -> tuple[int, memoryview]:
        """Return the response's status and body. The request must be safe to send twice.

        `on_resend` is called if it was sent on an idle connection and got no response there.
        With `liveness_timeout`, the node must answer `/healthz` within it during the request.
        """

        async def exchange_messages(connection: HttpConnection) -> tuple[int, memoryview]:
            target, all_headers = self._path_prefix + path, {**self._headers, **headers}
            try:
                with self._monitor_liveness(connection, liveness_timeout):
                    response = await connection.send_request(
                        method, target, all_headers, body, timeout
                    )
            except BaseException:
                # After a cancellation too, the next request would get this one's response.
                connection.close()
                raise
            if connection.is_reusable:
                self._idle_connections.append(connection)
            else:
                connection.close()
            return response

        if self._process_id != os.getpid():
            # A forked process would otherwise read its parent's responses from shared sockets.
            self.close()
            self._process_id = os.getpid()
        while (connection := self._take_idle_connection()) and connection.is_stale():
            connection.close()
        if connection:
            try:
                return await exchange_messages(connection)
            except (ConnectionError, ssl.SSLError):
                # The peer may have closed the connection before or after it read the request.
                on_resend()
        return await exchange_messages(await self._open_connection())

    @contextlib.contextmanager
    def _monitor_liveness(
        self, connection: HttpConnection, timeout: float | None
    ) -> Iterator[None]:
        """Fail the request on `connection` once `/healthz` has had no answer for `timeout` seconds.

        The kernel of a paused node keeps its connections open, so only a request shows the pause.
        """
        if timeout is None:
            yield
            return
        answer_time, is_silent = time.monotonic(), False

        async def check_liveness() -> None:
            nonlocal answer_time, is_silent
            try:
                await self.send_request("GET", "/healthz", None, {}, timeout, lambda: None)
            except OSError as error:
                # A node that shuts down refuses new connections while it finishes its requests.
                cause = error.__cause__ if isinstance(error, ConnectError) else error
                if isinstance(cause, TimeoutError):
                    if time.monotonic() - answer_time >= timeout:
                        is_silent = True
                        connection.interrupt()
                    return
            answer_time = time.monotonic()

        try:
            with self._runtime.repeat_operation(check_liveness, min(timeout, _LIVENESS_INTERVAL)):
                yield
        except OSError as error:
            if is_silent:
                raise TimeoutError(f"/healthz had no answer for {timeout} s") from error
            raise

    def _take_idle_connection(self) -> HttpConnection | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    async def _open_connection(self) -> HttpConnection:
        try:
            socket = await self._runtime.open_socket(
                *self._address, self._tls_context, _CONNECT_TIMEOUT
            )
        except OSError as error:
            raise ConnectError from error
        self.has_connected = True
        return HttpConnection(socket)
