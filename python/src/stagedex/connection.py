"""The entry point of the client."""

import math
import os
from collections.abc import Mapping, Sequence
from typing import Any, Self

from ._blocking import BlockingWrapper, wrap_method
from ._runtime import BlockingRuntime, Runtime
from ._transport import Transport, create_write_headers, format_path
from ._versions import VersionTracker
from .errors import ConflictError, InvalidInputError, UnavailableError
from .responses import ColumnDescription, RepairResult
from .table import AsyncTable, Table

_DEFAULT_URL = "http://127.0.0.1:7700"
_DEFAULT_REQUEST_TIMEOUT = 75.0
_DEFAULT_RETRY_TIMEOUT = 60.0


def connect(
    urls: str | Sequence[str] | None = None,
    *,
    api_key: str | None = None,
    request_timeout: float | None = _DEFAULT_REQUEST_TIMEOUT,
    retry_timeout: float = _DEFAULT_RETRY_TIMEOUT,
    tls_ca: str | None = None,
) -> "Connection":
    """Return a connection to a cluster. It sends no request yet.

    Args:
        urls: Query nodes or coordinators in order of preference, as a sequence or separated by
            commas. The default is `STAGEDEX_URL`, or `http://127.0.0.1:7700`.
        api_key: The default is `STAGEDEX_API_KEY`.
        request_timeout: The seconds after which an unresponsive node is abandoned for the next one.
            `None` disables it. Queries have their own timeout.
        retry_timeout: The seconds for which a failed request is retried.
        tls_ca: A PEM file of the certificate authorities to trust instead of the system's. The
            default is `STAGEDEX_TLS_CA`. With it, `http://` URLs are refused.
    """
    return Connection(
        _create_connection(BlockingRuntime(), urls, api_key, request_timeout, retry_timeout, tls_ca)
    )


def connect_async(
    urls: str | Sequence[str] | None = None,
    *,
    api_key: str | None = None,
    request_timeout: float | None = _DEFAULT_REQUEST_TIMEOUT,
    retry_timeout: float = _DEFAULT_RETRY_TIMEOUT,
    tls_ca: str | None = None,
    max_concurrency: int = 100,
) -> "AsyncConnection":
    """Like `connect`, for asyncio. It sends no request yet, so it is not a coroutine.

    Args:
        max_concurrency: The most requests in progress. Later ones wait, in order.
    """
    # Importing asyncio would delay the start of every synchronous program.
    from ._asyncio_runtime import AsyncioRuntime

    if not isinstance(max_concurrency, int) or max_concurrency < 1:
        raise InvalidInputError(f"max_concurrency is {max_concurrency!r}; expected 1 or more")
    runtime = AsyncioRuntime(max_concurrency)
    return _create_connection(runtime, urls, api_key, request_timeout, retry_timeout, tls_ca)


def _create_connection(
    runtime: Runtime,
    urls: str | Sequence[str] | None,
    api_key: str | None,
    request_timeout: float | None,
    retry_timeout: float,
    tls_ca: str | None,
) -> "AsyncConnection":
    if urls is None:
        urls = os.environ.get("STAGEDEX_URL", _DEFAULT_URL)
    if isinstance(urls, str):
        urls = [url.strip() for url in urls.split(",")]
    api_key = api_key or os.environ.get("STAGEDEX_API_KEY") or None
    tls_ca = tls_ca or os.environ.get("STAGEDEX_TLS_CA") or None
    request_timeout = math.inf if request_timeout is None else request_timeout
    return AsyncConnection(
        Transport(runtime, list(urls), api_key, request_timeout, retry_timeout, tls_ca)
    )


class AsyncConnection:
    """A cluster. Queries through one connection see all of its earlier writes and reads."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._trackers: dict[str, VersionTracker] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the idle sockets."""
        await self._transport.close()

    async def create_table(
        self,
        name: str,
        *,
        key: str = "id",
        schema: Mapping[str, str] | Sequence[ColumnDescription] | None = None,
        auto_index: bool = True,
        replica_count: int | None = None,
        exist_ok: bool = False,
    ) -> AsyncTable:
        """Create an empty table.

        Args:
            schema: Each column's type by name, such as `{"id": "Int64", "image": "vector[512]"}`,
                or the `schema` of `Table.describe`. By default the first `add` implies it.
            replica_count: The least number of query nodes that hold each shard; by default 2.
            exist_ok: Open an existing table instead, if it has the same `key`.
        """
        fields: dict[str, Any] = {"name": name, "key": key, "auto_index": auto_index}
        if replica_count is not None:
            fields["replica_count"] = replica_count
        if isinstance(schema, Mapping):
            fields["schema"] = [{"name": column, "type": schema[column]} for column in schema]
        elif isinstance(schema, Sequence):
            fields["schema"] = list(schema)
        elif schema is not None:
            raise InvalidInputError(f"schema has type {type(schema).__name__}, not dict or list")
        table = AsyncTable(self._transport, self._get_tracker(name), name)
        try:
            await self._transport.post_json(format_path("tables"), fields)
        except (ConflictError, UnavailableError) as error:
            # The conflict may have followed an attempt without an answer.
            exists = isinstance(error, ConflictError) or isinstance(error.__cause__, ConflictError)
            if not (exist_ok and exists) or (await table.describe())["key"] != key:
                raise
        else:
            self._get_tracker(name).reset_version()
        return table

    async def open_table(self, name: str) -> AsyncTable:
        table = AsyncTable(self._transport, self._get_tracker(name), name)
        await table.describe()
        return table

    async def drop_table(self, name: str) -> None:
        """Delete a table and abort its builds."""
        path = format_path("tables", name)
        await self._transport.send_request("DELETE", path, headers=create_write_headers(None))
        self._get_tracker(name).reset_version()

    async def repair_table(
        self, name: str, *, dry_run: bool = False, manifest: str | None = None
    ) -> RepairResult:
        """Replace a table's damaged or missing head, or its damaged archive.

        Args:
            dry_run: Report what a repair would do, and change nothing.
            manifest: The one of a dry run's `candidates` whose content the table gets.
        """
        fields = {"dry_run": dry_run, "manifest": manifest}
        result: RepairResult = await self._transport.post_scan(
            format_path("tables", name, "repair"), fields
        )
        return result

    async def list_tables(self) -> list[str]:
        response = await self._transport.get_json(format_path("tables"))
        tables = response["tables"] + response.get("damaged_tables", [])
        return sorted(table["name"] for table in tables)

    def _get_tracker(self, name: str) -> VersionTracker:
        return self._trackers.setdefault(name, VersionTracker())


class Connection(BlockingWrapper[AsyncConnection]):
    __doc__ = AsyncConnection.__doc__

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    close = wrap_method(AsyncConnection.close)
    create_table = wrap_method(AsyncConnection.create_table, Table)
    open_table = wrap_method(AsyncConnection.open_table, Table)
    drop_table = wrap_method(AsyncConnection.drop_table)
    repair_table = wrap_method(AsyncConnection.repair_table)
    list_tables = wrap_method(AsyncConnection.list_tables)
