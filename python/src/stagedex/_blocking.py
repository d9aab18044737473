"""Derivation of the synchronous client's methods from those of the asyncio client."""

import functools
import inspect
from collections.abc import Callable
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar, overload

from ._runtime import Operation, T, run_blocking

P = ParamSpec("P")
Handle = TypeVar("Handle")
Wrapper = TypeVar("Wrapper")


class BlockingWrapper(Generic[Handle]):
    """Wraps an asynchronous handle whose transport has a `BlockingRuntime`."""

    def __init__(self, handle: Handle) -> None:
        self._handle = handle


@overload
def wrap_method(
    method: Callable[Concatenate[Any, P], Operation[T]],
) -> Callable[Concatenate[Any, P], T]: ...


@overload
def wrap_method(
    method: Callable[Concatenate[Any, P], Operation[T]], wrap_result: Callable[[T], Wrapper]
) -> Callable[Concatenate[Any, P], Wrapper]: ...


def wrap_method(method: Any, wrap_result: Any = None) -> Any:
    """Return a method of a `BlockingWrapper`, with the parameters and the docstring of `method`."""

    @functools.wraps(method)
    def call_method(self: BlockingWrapper[Any], *arguments: Any, **keywords: Any) -> Any:
        result = run_blocking(method(self._handle, *arguments, **keywords))
        return wrap_result(result) if wrap_result else result

    # `help` would otherwise show the asynchronous class and result.
    call_method.__qualname__ = method.__qualname__.removeprefix("Async")
    if wrap_result:
        signature = inspect.signature(method).replace(return_annotation=wrap_result)
        vars(call_method)["__signature__"] = signature
    return call_method
