"""The handles of a table."""

import contextlib
import functools
from collections.abc import Generator, Mapping
from typing import Any, Literal, TypeVar

import pyarrow as pa

from ._blocking import BlockingWrapper, wrap_method
from ._filters import bind_values
from ._pandas_index import select_index
from ._rows import Rows, read_batches
from ._runtime import OperationRunner
from ._transport import SCAN_TIMEOUT, Transport, create_write_headers, decode_json, format_path
from ._upload import append_batches, post_rows
from ._versions import VersionTracker
from .build import AsyncBuildJob, BuildJob
from .indexes import Index
from .query import AsyncQuery, Query, QueryBuilder, Vector
from .responses import (
    FileDescription,
    TableDescription,
    VerifyResult,
    VersionDescription,
    WriteResult,
)

_QueryType = TypeVar("_QueryType", bound=QueryBuilder)


class RestoredVersion(int):
    """The number of the version that a restore committed."""

    # The number of versions with row writes that the restore has undone.
    undone_version_count: int


class AsyncTable:
    """A table on the cluster. Threads or tasks may share it.

    Each write takes effect once, however often it is retried. Pass `idempotency_key` to extend
    that to a repeated call, such as one from a restarted process.

    For a pandas frame, `index=True` stores its index and `index=False` ignores it. One of them is
    required for an unnamed index other than the default one, if the table has `__index_level_0__`.
    """

    def __init__(self, transport: Transport, tracker: VersionTracker, name: str) -> None:
        self._transport = transport
        self._tracker = tracker
        self.name = name

    def __repr__(self) -> str:
        return f"AsyncTable(name={self.name!r})"

    async def add(
        self, rows: Rows, *, index: bool | None = None, idempotency_key: str | None = None
    ) -> WriteResult:
        """Append `rows` as one version. Keys are not checked for uniqueness."""
        batches = await self._transport.runtime.run_conversion(
            functools.partial(self._read_batches, rows, index, idempotency_key)
        )
        try:
            result = await append_batches(self._transport, self.name, batches, idempotency_key)
        finally:
            # A traceback would keep the source's stream open. After a cancellation, a thread may
            # still be reading it, which raises `ValueError`.
            with contextlib.suppress(ValueError):
                batches.close()
        return self._record_write(result)

    async def import_parquet(
        self,
        source: str,
        *,
        format: Literal["parquet", "delta", "iceberg"] | None = None,
        source_version: int | None = None,
        ignore_extensions: bool = False,
        mode: Literal["append", "upsert", "replace"] = "append",
        since_version: int | None = None,
        if_greater: str | None = None,
        publish: Literal["auto", "manual"] = "auto",
        staged_timeout: float | None = None,
        idempotency_key: str | None = None,
    ) -> AsyncBuildJob:
        """Start to import the Parquet objects at or below the URL `source` as one version.

        `source` may also be the root of a Delta Lake table or an Iceberg `*.metadata.json`, whose
        version or snapshot id `source_version` selects. `format` overrides the recognition.

        Workers read the files, so `source` must be within the coordinator's `--import-prefixes`.
        `upsert` deletes the other rows of their keys, and takes `if_greater` like `upsert`.
        `replace` commits exactly their rows, with every index rebuilt. It ends in `conflict` if rows
        are written after `since_version`, which is `describe()["version"]` from before the export.
        That is required if rows were written since the last `replace` without `if_greater`. With
        that, it instead keeps greater stored rows, and later writes that raise that column.
        `publish` and `staged_timeout` are those of `create_index`.
        """
        fields: dict[str, object] = {"source": source, "ignore_extensions": ignore_extensions}
        if (mode, since_version, if_greater) != ("append", None, None):
            fields |= {"mode": mode, "since_version": since_version, "if_greater": if_greater}
        options = {"format": format, "source_version": source_version}
        fields |= {name: value for name, value in options.items() if value is not None}
        fields |= _describe_publication(publish, staged_timeout)
        return await self._start_job("imports", fields, idempotency_key)

    async def upsert(
        self,
        rows: Rows,
        *,
        if_greater: str | None = None,
        index: bool | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Write `rows`, and delete every other row that has one of their keys.

        It is refused if a row omits a column whose stored value is not null; `None` clears a value.
        With `if_greater`, a row is skipped unless its value in that column exceeds the stored one.
        """
        return await self._post_rows("upsert", rows, if_greater, index, idempotency_key)

    async def update(
        self,
        rows: Rows,
        *,
        if_greater: str | None = None,
        index: bool | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Change the rows that have the keys of `rows`, and keep the values that `rows` omit.

        `None` clears a value. A key that does not exist is skipped, and with `if_greater` also a
        row whose value in that column does not exceed the stored one.
        """
        return await self._post_rows("update", rows, if_greater, index, idempotency_key)

    async def add_column(
        self, name: str, column_type: str, *, idempotency_key: str | None = None
    ) -> int:
        """Add a column that is null in the existing rows, and return the new version.

        `column_type` is spelled as in `create_table`, such as `Int64` or `vector[768]`.
        """
        path, fields = self._format_path("columns"), {"name": name, "type": column_type}
        return self._record_version(await self._transport.post_json(path, fields, idempotency_key))

    async def delete(
        self, predicate: str, *values: object, idempotency_key: str | None = None
    ) -> WriteResult:
        """Delete the rows that match a SQL predicate; each `?` stands for one of `values`."""
        path, fields = self._format_path("delete"), {"filter": bind_values(predicate, values)}
        return self._record_write(
            await self._transport.post_json(path, fields, idempotency_key, max_timeout=SCAN_TIMEOUT)
        )

    async def restore(
        self, version: int, *, indexes_only: bool = False, idempotency_key: str | None = None
    ) -> RestoredVersion:
        """Commit a new version that equals `version`, and return its number.

        With `indexes_only`, it has the indexes of `version` and the current rows.
        """
        path = self._format_path("restore")
        fields = {"version": version, "indexes_only": indexes_only}
        response = await self._transport.post_json(
            path, fields, idempotency_key, max_timeout=SCAN_TIMEOUT
        )
        restored = RestoredVersion(self._record_version(response))
        restored.undone_version_count = response.get("undone_version_count", 0)
        return restored

    async def create_index(
        self,
        *indexes: Index,
        task_row_count: int | None = None,
        shard_count: int | None = None,
        replica_count: int | None = None,
        publish: Literal["auto", "manual"] = "auto",
        staged_timeout: float | None = None,
        idempotency_key: str | None = None,
    ) -> AsyncBuildJob:
        """Start a build that creates or replaces all `indexes` in one commit.

        With `publish="manual"` it stays staged until `BuildJob.publish`, for at most
        `staged_timeout` seconds (6 hours by default).
        """
        fields = {
            "indexes": [index.to_dict() for index in indexes],
            "task_row_count": task_row_count,
            "shard_count": shard_count,
            "replica_count": replica_count,
            **_describe_publication(publish, staged_timeout),
        }
        return await self._start_job("builds", fields, idempotency_key)

    async def rebuild_indexes(
        self,
        *,
        task_row_count: int | None = None,
        shard_count: int | None = None,
        replica_count: int | None = None,
        purge: bool = False,
        publish: Literal["auto", "manual"] = "auto",
        staged_timeout: float | None = None,
        idempotency_key: str | None = None,
    ) -> AsyncBuildJob:
        """Start a build that rebuilds every index as it is defined, in one commit.

        It also compacts the table. `purge` makes it rewrite every data file that has a deleted row.
        `publish` and `staged_timeout` are those of `create_index`.
        """
        fields = {
            "task_row_count": task_row_count,
            "shard_count": shard_count,
            "replica_count": replica_count,
            "purge": purge,
            **_describe_publication(publish, staged_timeout),
        }
        return await self._start_job("builds", fields, idempotency_key)

    async def plan_build(
        self,
        *indexes: Index,
        task_row_count: int | None = None,
        shard_count: int | None = None,
        purge: bool = False,
        fleet: Mapping[str, int] | None = None,
    ) -> dict[str, Any]:
        """Return the tasks and the estimated cost of a build of `indexes`, by default of all.

        It starts no build. `fleet` overrides the assumed machines, as in the HTTP API.
        """
        fields = {
            "indexes": [index.to_dict() for index in indexes] or None,
            "task_row_count": task_row_count,
            "shard_count": shard_count,
            "purge": purge,
            "dry_run": True,
            "fleet": dict(fleet or {}),
        }
        return dict(await self._transport.post_json(self._format_path("builds"), fields))

    async def drop_index(
        self, name: str, *, next_default: str | None = None, idempotency_key: str | None = None
    ) -> int:
        """Commit a version without the index `name`, and return its number.

        The index `next_default` inherits its age. It is required if queries that name no index
        would move to an index of another column, metric or tokenizer.
        """
        path = self._format_path("indexes", name, next_default=next_default)
        headers = create_write_headers(idempotency_key)
        response = await self._transport.send_request("DELETE", path, headers=headers)
        return self._record_version(decode_json(response))

    def get_build(self, build_id: str) -> AsyncBuildJob:
        return AsyncBuildJob(self._transport, self._tracker, self.name, build_id)

    def search(self, query: str | Vector | None = None) -> AsyncQuery:
        """Search by the words of a string or by a vector. Without `query`, return rows by key."""
        return self._create_query(AsyncQuery, query)

    async def describe(self, version: int | None = None) -> TableDescription:
        """Return the row count, schema and indexes of `version`, by default the latest."""
        description: TableDescription = await self._transport.get_json(
            self._format_path(version=version)
        )
        self._tracker.record_version(description["version"])
        return description

    async def count_rows(self, filter: str | None = None, *values: object) -> int:
        """Count the rows of the latest version, or those that match the SQL predicate `filter`.

        Each `?` in it stands for one of `values`.
        """
        if filter is None:
            return (await self.describe())["row_count"]
        query = self.search().where(filter, *values).count().limit(0).consistency("strong")
        return (await query.execute()).match_count or 0

    async def list_versions(self) -> list[VersionDescription]:
        """Return the retained versions, oldest first."""
        versions = list((await self._transport.get_json(self._format_path("versions")))["versions"])
        self._tracker.record_version(max((each["version"] for each in versions), default=0))
        return versions

    async def list_files(self, version: int | None = None) -> list[FileDescription]:
        """Return every object that `version` needs. Each `path` is a key in the bucket."""
        response = await self._transport.get_json(self._format_path("files", version=version))
        self._tracker.record_version(response["version"])
        return list(response["files"])

    async def verify(self, version: int | None = None) -> VerifyResult:
        """Read every file of `version`, and check its checksums and its indexes' coverage."""
        result: VerifyResult = await self._transport.post_scan(
            self._format_path("verify"), {"version": version}
        )
        self._tracker.record_version(result["version"])
        return result

    def _create_query(self, query_type: type[_QueryType], query: str | Vector | None) -> _QueryType:
        builder = query_type(self._transport, self._tracker, self.name, {})
        if query is None:
            return builder
        return builder.text(query) if isinstance(query, str) else builder.vector(query)

    def _format_path(self, *segments: str, **parameters: object) -> str:
        return format_path("tables", self.name, *segments, **parameters)

    async def _start_job(
        self, route: str, fields: Mapping[str, object], idempotency_key: str | None
    ) -> AsyncBuildJob:
        status = await self._transport.post_json(self._format_path(route), fields, idempotency_key)
        return self.get_build(status["build_id"])

    def _record_version(self, response: Mapping[str, Any]) -> int:
        version: int = response["version"]
        self._tracker.record_version(version)
        return version

    async def _post_rows(
        self,
        route: str,
        rows: Rows,
        if_greater: str | None,
        index: bool | None,
        idempotency_key: str | None,
    ) -> WriteResult:
        path = self._format_path(route, file_name="rows", if_greater=if_greater)
        headers = create_write_headers(idempotency_key)
        batches = await self._transport.runtime.run_conversion(
            lambda runner: list(self._read_batches(rows, index, idempotency_key, runner))
        )
        if index:
            # The service replaces a stored index only with columns that no metadata marks as one.
            batches = [batch.replace_schema_metadata() for batch in batches]
        return self._record_write(await post_rows(self._transport, path, batches, headers))

    def _read_batches(
        self,
        rows: Rows,
        index: bool | None,
        idempotency_key: str | None,
        run_operation: OperationRunner,
    ) -> Generator[pa.RecordBatch, None, None]:
        is_repeatable = idempotency_key is not None
        get_columns = functools.cache(lambda: run_operation(self.describe())["schema"])
        rows = select_index(rows, index, get_columns)
        return read_batches(rows, get_columns, is_repeatable=is_repeatable)

    def _record_write(self, result: WriteResult) -> WriteResult:
        self._tracker.record_version(result["version"])
        return result


class Table(BlockingWrapper[AsyncTable]):
    __doc__ = AsyncTable.__doc__

    def __init__(self, handle: AsyncTable) -> None:
        super().__init__(handle)
        self.name = handle.name

    def __repr__(self) -> str:
        return repr(self._handle).removeprefix("Async")

    add = wrap_method(AsyncTable.add)
    import_parquet = wrap_method(AsyncTable.import_parquet, BuildJob)
    upsert = wrap_method(AsyncTable.upsert)
    update = wrap_method(AsyncTable.update)
    add_column = wrap_method(AsyncTable.add_column)
    delete = wrap_method(AsyncTable.delete)
    restore = wrap_method(AsyncTable.restore)
    create_index = wrap_method(AsyncTable.create_index, BuildJob)
    rebuild_indexes = wrap_method(AsyncTable.rebuild_indexes, BuildJob)
    plan_build = wrap_method(AsyncTable.plan_build)
    drop_index = wrap_method(AsyncTable.drop_index)
    describe = wrap_method(AsyncTable.describe)
    count_rows = wrap_method(AsyncTable.count_rows)
    list_versions = wrap_method(AsyncTable.list_versions)
    list_files = wrap_method(AsyncTable.list_files)
    verify = wrap_method(AsyncTable.verify)

    def get_build(self, build_id: str) -> BuildJob:
        return BuildJob(self._handle.get_build(build_id))

    def search(self, query: str | Vector | None = None) -> Query:
        """Search by the words of a string or by a vector. Without `query`, return rows by key."""
        return self._handle._create_query(Query, query)


def _describe_publication(publish: str, staged_timeout: float | None) -> dict[str, object]:
    """Omit the defaults, which a node of release 0.4.0 would refuse."""
    fields: dict[str, object] = {} if publish == "auto" else {"publish": publish}
    if staged_timeout is not None:
        fields["staged_timeout_ms"] = round(staged_timeout * 1000)
    return fields
