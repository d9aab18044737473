import asyncio
import functools
import inspect
import os
import threading

import pytest
import stagedex
from stagedex import _rows, _upload

ASYNC_TYPES = (
    stagedex.AsyncConnection | stagedex.AsyncTable | stagedex.AsyncQuery | stagedex.AsyncBuildJob
)


@functools.cache
def start_event_loop(process_id):
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


class AsyncioAdapter:
    """Gives an object of the asyncio client the synchronous interface, through an event loop."""

    def __init__(self, handle):
        self._handle = handle

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def __getattr__(self, name):
        attribute = getattr(self._handle, name)

        def call_method(*arguments, **keywords):
            result = attribute(*arguments, **keywords)
            if inspect.iscoroutine(result):
                loop = start_event_loop(os.getpid())
                result = asyncio.run_coroutine_threadsafe(result, loop).result()
            return AsyncioAdapter(result) if isinstance(result, ASYNC_TYPES) else result

        return call_method if callable(attribute) else attribute


@pytest.fixture(params=["synchronous", "asyncio"])
def client_kind(request, monkeypatch):
    """Run a test with each client behind `stagedex.connect`. It must precede `connection`."""

    def connect_adapter(*arguments, **keywords):
        return AsyncioAdapter(stagedex.connect_async(*arguments, **keywords))

    if request.param == "asyncio":
        monkeypatch.setattr(stagedex, "connect", connect_adapter)
    return request.param


@pytest.fixture
def small_parts(monkeypatch):
    monkeypatch.setattr(_rows, "_BATCH_BYTES", 800)
    monkeypatch.setattr(_upload, "PART_BYTES", 800)
