"""The `Runtime` of the asyncio client."""

import asyncio
import contextlib
import contextvars
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from typing import Any, Self

from ._asyncio_socket import open_socket
from ._runtime import Operation, OperationRunner, T, TaskQueue


class _AsyncioTaskQueue:
    def __init__(self) -> None:
        self._tasks: list[asyncio.Task[object]] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def __len__(self) -> int:
        return len(self._tasks)

    def start_task(self, operation: Operation[object]) -> None:
        self._tasks.append(asyncio.create_task(operation))

    async def join_oldest_task(self) -> None:
        await self._tasks[0]
        del self._tasks[0]


class _LoopRunner:
    """Runs the operations of a conversion's thread on the event loop, until they are cancelled."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._lock = threading.Lock()
        self._futures: list[Future[Any]] = []
        self._is_cancelled = False

    def __call__(self, operation: Operation[T]) -> T:
        with self._lock:
            if self._is_cancelled:
                operation.close()
                raise CancelledError
            future = asyncio.run_coroutine_threadsafe(operation, self._loop)
            self._futures.append(future)
        return future.result()

    def cancel_operations(self) -> None:
        with self._lock:
            self._is_cancelled = True
            for future in self._futures:
                future.cancel()


class _LoopResources:
    """What neither a later event loop nor a forked process can use."""

    def __init__(self, max_concurrency: int) -> None:
        self.loop = asyncio.get_running_loop()
        self.request_permits = asyncio.Semaphore(max_concurrency)
        # In the loop's default executor, conversions could block the `getaddrinfo` of their requests.
        # A cancelled conversion keeps its thread while its source blocks, but frees its permit.
        self.executor = ThreadPoolExecutor(sys.maxsize, "stagedex")
        self.conversion_permits = asyncio.Semaphore(max_concurrency)
        self.cleanups: set[asyncio.Task[object]] = set()


class AsyncioRuntime:
    """Non-blocking sockets, tasks for concurrency, and threads for conversions."""

    open_socket = staticmethod(open_socket)

    def __init__(self, max_concurrency: int) -> None:
        self._max_concurrency = max_concurrency
        self._resources: _LoopResources | None = None

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def limit_requests(self) -> asyncio.Semaphore:
        return self._get_resources().request_permits

    async def run_conversion(self, convert: Callable[[OperationRunner], T]) -> T:
        resources, runner = self._get_resources(), _LoopRunner()
        context = contextvars.copy_context()
        try:
            async with resources.conversion_permits:
                return await resources.loop.run_in_executor(
                    resources.executor, lambda: context.run(convert, runner)
                )
        finally:
            runner.cancel_operations()

    def create_task_queue(self, max_length: int) -> TaskQueue:
        return _AsyncioTaskQueue()

    @contextlib.contextmanager
    def repeat_operation(
        self, create_operation: Callable[[], Operation[object]], interval: float
    ) -> Iterator[None]:
        async def repeat_until_cancelled() -> None:
            while True:
                await asyncio.sleep(interval)
                await create_operation()

        task = asyncio.create_task(repeat_until_cancelled())
        try:
            yield
        finally:
            task.cancel()

    async def run_cleanup(self, operation: Operation[object]) -> None:
        cleanups, task = self._get_resources().cleanups, asyncio.create_task(operation)
        cleanups.add(task)
        task.add_done_callback(cleanups.discard)
        caller = asyncio.current_task()
        if not (caller and caller.cancelling()):
            await asyncio.shield(task)

    async def join_cleanups(self) -> None:
        if cleanups := self._get_resources().cleanups:
            await asyncio.wait(cleanups)

    def _get_resources(self) -> _LoopResources:
        resources = self._resources
        if resources is None or resources.loop is not asyncio.get_running_loop():
            resources = self._resources = _LoopResources(self._max_concurrency)
        return resources
