"""Waits for conditions and threads."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any


class SetupError(Exception):
    """The test could not create the state that it examines."""


def require_condition(condition: object, description: str) -> None:
    if not condition:
        raise SetupError(f"expected {description}")


def poll_until(get_value: Callable[[], Any], timeout: float) -> Any:
    """Return the first true result of `get_value`, or its last one after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def wait_for(description: str, get_value: Callable[[], Any], timeout: float = 30) -> Any:
    value = poll_until(get_value, timeout)
    require_condition(value, f"{description} within {timeout} s")
    return value


def wait_until(get_value: Callable[[], Any], timeout: float = 60) -> Any:
    return wait_for(f"a true result of {get_value}", get_value, timeout)


def run_concurrently(function, arguments, thread_count=None):
    with ThreadPoolExecutor(thread_count or len(arguments)) as executor:
        return list(executor.map(function, arguments))
