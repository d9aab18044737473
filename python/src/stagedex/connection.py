"""The entry point of the client."""

import math
import os
from collections.abc import Mapping, Sequence
from typing import Any, Self

from ._transport import SCAN_TIMEOUT, Transport, create_write_headers, format_path
from ._versions import VersionTracker
from .errors import ConflictError, InvalidInputError
from .responses import ColumnDescription, RepairResult
from .table import Table

_DEFAULT_URL = "http://127.0.0.1:7700"


def connect(
    urls: str | Sequence[str] | None = None,
    *,
    api_key: str | None = None,
    request_timeout: float | None = 75.0,
    retry_timeout: float = 60.0,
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
    if urls is None:
        urls = os.environ.get("STAGEDEX_URL", _DEFAULT_URL)
    if isinstance(urls, str):
        urls = [url.strip() for url in urls.split(",")]
    api_key = api_key or os.environ.get("STAGEDEX_API_KEY") or None
    tls_ca = tls_ca or os.environ.get("STAGEDEX_TLS_CA") or None
    request_timeout = math.inf if request_timeout is None else request_timeout
    return Connection(Transport(list(urls), api_key, request_timeout, retry_timeout, tls_ca))


class Connection:
    """A cluster. Queries through one connection see all of its earlier writes and reads."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._trackers: dict[str, VersionTracker] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle sockets."""
        self._transport.close()

    def create_table(
        self,
        name: str,
        *,
        key: str = "id",
        schema: Mapping[str, str] | Sequence[ColumnDescription] | None = None,
        auto_index: bool = True,
        replica_count: int | None = None,
        exist_ok: bool = False,
    ) -> Table:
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
        table = Table(self._transport, self._get_tracker(name), name)
        try:
            self._transport.post_json(format_path("tables"), fields)
        except ConflictError:
            if not exist_ok or table.describe()["key"] != key:
                raise
        else:
            self._get_tracker(name).reset_version()
        return table

    def open_table(self, name: str) -> Table:
        table = Table(self._transport, self._get_tracker(name), name)
        table.describe()
        return table

    def drop_table(self, name: str) -> None:
        """Delete a table and abort its builds."""
        path = format_path("tables", name)
        self._transport.send_request("DELETE", path, headers=create_write_headers(None))
        self._get_tracker(name).reset_version()

    def repair_table(
        self, name: str, *, dry_run: bool = False, manifest: str | None = None
    ) -> RepairResult:
        """Replace a table's damaged or missing head, or its damaged archive.

        Args:
            dry_run: Report what a repair would do, and change nothing.
            manifest: The one of a dry run's `candidates` whose content the table gets.
        """
        fields = {"dry_run": dry_run, "manifest": manifest}
        result: RepairResult = self._transport.post_json(
            format_path("tables", name, "repair"), fields, timeout=SCAN_TIMEOUT
        )
        return result

    def list_tables(self) -> list[str]:
        response = self._transport.get_json(format_path("tables"))
        tables = response["tables"] + response.get("damaged_tables", [])
        return sorted(table["name"] for table in tables)

    def _get_tracker(self, name: str) -> VersionTracker:
        return self._trackers.setdefault(name, VersionTracker())
