"""The operations that differ between the synchronous and the asyncio client.

All other logic is written once, as coroutines that await only a `Runtime`. Those of
`BlockingRuntime` block instead of suspending, so `run_blocking` needs no event loop.
"""

import contextlib
import math
import socket
import ssl
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, AbstractContextManager
from typing import Any, Protocol, Self, TypeVar

T = TypeVar("T")
Operation = Coroutine[Any, Any, T]


class OperationRunner(Protocol):
    def __call__(self, operation: Operation[T], /) -> T:
        """Block the calling thread until `operation` has its result."""


class Socket(Protocol):
    """A TCP or TLS connection. A call raises `TimeoutError` after `timeout` seconds."""

    async def send_all(self, data: bytes | memoryview, timeout: float) -> None: ...

    async def receive_into(self, buffer: memoryview, timeout: float) -> int:
        """Return the number of received bytes, which is 0 at the end of the stream."""

    def is_readable(self) -> bool:
        """Return at once whether data, an error or the end has arrived. It may consume a byte."""

    def interrupt(self) -> None:
        """End the stream, also for a call that another thread or task has in progress."""

    def close(self) -> None: ...


class TaskQueue(Protocol):
    """Runs operations concurrently. None of them runs after its `async with` block."""

    async def __aenter__(self) -> Self: ...

    async def __aexit__(self, *exception: object) -> None: ...

    def __len__(self) -> int: ...

    def start_task(self, operation: Operation[object]) -> None: ...

    async def join_oldest_task(self) -> None:
        """Remove the oldest task once it ends, and raise its exception."""


class Runtime(Protocol):
    async def open_socket(
        self, host: str, port: int, tls_context: ssl.SSLContext | None, timeout: float
    ) -> Socket: ...

    async def sleep(self, seconds: float) -> None: ...

    def limit_requests(self) -> AbstractAsyncContextManager[object]:
        """Return the context that a request holds during all its attempts."""

    async def run_conversion(self, convert: Callable[[OperationRunner], T]) -> T:
        """Call `convert`, which may block, and which sends requests through its argument."""

    def create_task_queue(self, max_length: int) -> TaskQueue: ...

    def repeat_operation(
        self, create_operation: Callable[[], Operation[object]], interval: float
    ) -> AbstractContextManager[None]:
        """Run an operation every `interval` seconds, concurrently with the `with` block."""

    async def run_cleanup(self, operation: Operation[object]) -> None:
        """Run `operation` even if the caller is cancelled, without delaying that cancellation."""

    async def join_cleanups(self) -> None: ...


def run_blocking(operation: Operation[T]) -> T:
    """Return the result of `operation`, whose runtime must be a `BlockingRuntime`."""
    try:
        operation.send(None)
    except StopIteration as stop:
        result: T = stop.value
        return result
    operation.close()
    raise RuntimeError(f"{operation!r} suspended, but it has no event loop")


def poll_socket(connection: socket.socket) -> bool:
    """Implement `Socket.is_readable` for the non-blocking `connection`."""
    try:
        connection.recv(1)
    except OSError as error:
        return not isinstance(error, BlockingIOError | ssl.SSLWantReadError)
    return True


def interrupt_socket(connection: socket.socket) -> None:
    """Implement `Socket.interrupt`. `SSLSocket.shutdown` would discard a session that is in use."""
    with contextlib.suppress(OSError):
        socket.socket.shutdown(connection, socket.SHUT_RDWR)


class _BlockingSocket:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection

    async def send_all(self, data: bytes | memoryview, timeout: float) -> None:
        self._set_timeout(timeout)
        self._connection.sendall(data)

    async def receive_into(self, buffer: memoryview, timeout: float) -> int:
        self._set_timeout(timeout)
        return self._connection.recv_into(buffer)

    def is_readable(self) -> bool:
        self._set_timeout(0)
        return poll_socket(self._connection)

    def interrupt(self) -> None:
        interrupt_socket(self._connection)

    def close(self) -> None:
        self._connection.close()

    def _set_timeout(self, timeout: float) -> None:
        seconds = None if timeout == math.inf else timeout
        # Setting it is a system call.
        if seconds != self._connection.gettimeout():
            self._connection.settimeout(seconds)


class _ThreadQueue:
    def __init__(self, max_length: int) -> None:
        self._executor = ThreadPoolExecutor(max_length)
        self._futures: list[Future[object]] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self._executor.shutdown()

    def __len__(self) -> int:
        return len(self._futures)

    def start_task(self, operation: Operation[object]) -> None:
        self._futures.append(self._executor.submit(run_blocking, operation))

    async def join_oldest_task(self) -> None:
        self._futures.pop(0).result()


class BlockingRuntime:
    """Blocking sockets, and threads for concurrency."""

    async def open_socket(
        self, host: str, port: int, tls_context: ssl.SSLContext | None, timeout: float
    ) -> Socket:
        connection = socket.create_connection((host, port), timeout)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            connection = tls_context.wrap_socket(connection, server_hostname=host)
        return _BlockingSocket(connection)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251

    def limit_requests(self) -> AbstractAsyncContextManager[object]:
        return contextlib.nullcontext()

    async def run_conversion(self, convert: Callable[[OperationRunner], T]) -> T:
        return convert(run_blocking)

    def create_task_queue(self, max_length: int) -> TaskQueue:
        return _ThreadQueue(max_length)

    @contextlib.contextmanager
    def repeat_operation(
        self, create_operation: Callable[[], Operation[object]], interval: float
    ) -> Iterator[None]:
        is_finished = threading.Event()

        def repeat_until_finished() -> None:
            while not is_finished.wait(interval):
                run_blocking(create_operation())

        threading.Thread(target=repeat_until_finished, daemon=True).start()
        try:
            yield
        finally:
            is_finished.set()

    async def run_cleanup(self, operation: Operation[object]) -> None:
        await operation

    async def join_cleanups(self) -> None:
        """Each cleanup has ended before its `run_cleanup` returned."""
