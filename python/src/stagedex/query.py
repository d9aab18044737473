"""The query builder."""

import datetime
import json
import math
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import TYPE_CHECKING, Any, Literal, Protocol, Self

import pyarrow as pa

from ._filters import bind_values, is_ambiguous
from ._results import convert_to_list, convert_to_pandas, convert_to_polars
from ._runtime import T, run_blocking
from ._transport import ARROW_MEDIA_TYPE, Transport, encode_json, format_path
from ._versions import VersionTracker
from .errors import InvalidInputError, StagedexError
from .indexes import list_names
from .responses import Metric

if TYPE_CHECKING:
    import pandas
    import polars

_DEFAULT_TIMEOUT_MS = 30_000
# The time in seconds that a node gets, beyond the query's timeout, to deliver its response.
_RESPONSE_TIMEOUT = 2.0
# Up to this size, converting a result on the event loop costs less than a switch of threads.
_MAX_INLINE_CONVERSION_BYTES = 16 << 10


class _Array(Protocol):
    def tolist(self) -> Any: ...


Vector = Sequence[float] | _Array


def _convert_literal(name: str, literal: object) -> object:
    """Return the JSON form of a column's value, which is the argument `name` or one of it."""
    if type(literal).__name__ == "datetime64":
        return str(literal)
    if isinstance(literal, datetime.date | datetime.time):
        return literal.isoformat()
    value = literal.item() if hasattr(literal, "item") else literal
    if isinstance(value, int | str):
        return value
    if isinstance(value, float | Decimal) and math.isfinite(value):
        if isinstance(value, Decimal) and Decimal(repr(float(value))) != value:
            raise InvalidInputError(f"{name} has {value}, which has more digits than a float")
        return float(value)
    raise InvalidInputError(f"{name} has {literal!r}; expected a finite number, a string or a time")


def _convert_number(name: str, number: float) -> float:
    try:
        value = float(number)
    except (TypeError, ValueError, OverflowError):
        value = math.nan
    if not math.isfinite(value):
        raise InvalidInputError(f"{name} is {number!r}; expected a finite number")
    return value


@dataclass(frozen=True)
class QueryResult:
    """The rows of a query, with the version and the index builds that produced them."""

    rows: pa.Table
    version: int
    indexes: dict[str, str]
    staleness_ms: int
    flat_scan_row_count: int
    profile: dict[str, Any] | None = None
    match_count: int | None = None
    facets: list[list[dict[str, Any]]] | None = None
    highlights: list[dict[str, list[Any]]] | None = None


class QueryBuilder:
    """The methods that `Query` and `AsyncQuery` share. Each returns a new query."""

    def __init__(
        self,
        transport: Transport,
        tracker: VersionTracker,
        table_name: str,
        fields: Mapping[str, Any],
    ) -> None:
        self._transport = transport
        self._tracker = tracker
        self._table_name = table_name
        self._fields = fields

    def _replace_fields(self, **fields: object) -> Self:
        return type(self)(
            self._transport, self._tracker, self._table_name, {**self._fields, **fields}
        )

    def vector(
        self, vector: Vector, *, index: str | None = None, column: str | None = None
    ) -> Self:
        """Rank by `_distance` to `vector`. With `text` or `phrase`, the search is hybrid."""
        is_typed_view = isinstance(vector, memoryview) and vector.format not in ("B", "c")
        if not is_typed_view and (
            is_ambiguous(vector) or isinstance(vector, str | set | frozenset)
        ):
            raise InvalidInputError(
                f"vector must be a sequence of numbers, not a {type(vector).__name__}"
            )
        values = vector.tolist() if hasattr(vector, "tolist") else vector
        try:
            components = list(map(float, values))
        except (TypeError, ValueError) as error:
            raise InvalidInputError(f"vector must be a sequence of numbers: {error}") from error
        return self._replace_fields(
            vector=components, vector_key=None, vector_index=index, vector_column=column
        )

    def vector_key(
        self, key: int | str, *, index: str | None = None, column: str | None = None
    ) -> Self:
        """Like `vector`, with the stored vector of the row that has `key`, which is no match."""
        value = _convert_literal("key", key)
        return self._replace_fields(
            vector=None, vector_key=value, vector_index=index, vector_column=column
        )

    def max_distance(self, distance: float) -> Self:
        """Remove the nearest rows whose `_distance` exceeds `distance`."""
        return self._replace_fields(max_distance=_convert_number("distance", distance))

    def vector_weight(self, weight: float) -> Self:
        """Weight the vector's ranking in a hybrid query. That of the text has the weight 1."""
        return self._replace_fields(vector_weight=_convert_number("weight", weight))

    def text(
        self,
        text: str,
        *,
        index: str | None = None,
        columns: str | Sequence[str] | None = None,
        operator: Literal["or", "and"] | None = None,
        weights: Mapping[str, float] | None = None,
        combine: Literal["sum", "max"] | None = None,
        prefix: bool | None = None,
        max_edits: int | None = None,
        synonyms: Mapping[str, str | Sequence[str]] | None = None,
    ) -> Self:
        """Rank the rows that contain any word of `text` by `_score`. It has no query syntax.

        `operator="and"` requires every word, each in any column. `weights` multiplies the scores of
        the columns that it names. `combine="max"` scores each word by its best column only.

        A word also matches its `synonyms`, and the words within `max_edits` typos (at most 2). With
        `prefix`, the last word also matches the words that start with it.
        """
        return self._replace_fields(
            text=text,
            text_index=index,
            text_columns=None if columns is None else list_names(columns),
            operator=operator,
            text_weights=None if weights is None else _convert_weights(weights),
            combine=combine,
            prefix=prefix,
            max_edits=max_edits,
            synonyms=None if synonyms is None else _convert_synonyms(synonyms),
        )

    def phrase(
        self,
        phrase: str,
        *,
        index: str | None = None,
        columns: str | Sequence[str] | None = None,
        weights: Mapping[str, float] | None = None,
        combine: Literal["sum", "max"] | None = None,
    ) -> Self:
        """Like `text`, for consecutive words."""
        query = self.text(phrase, index=index, columns=columns, weights=weights, combine=combine)
        return query._replace_fields(phrase=phrase, text=self._fields.get("text"))

    def where(self, predicate: str, *values: object) -> Self:
        """Keep the rows that match a SQL predicate, in which each `?` stands for one of `values`.

        It applies before ranking. Repeated calls are combined with AND.
        """
        predicate = bind_values(predicate, values)
        if "filter" in self._fields:
            predicate = f"({self._fields['filter']}\n) AND ({predicate}\n)"
        return self._replace_fields(filter=predicate)

    def select(self, columns: str | Sequence[str], *more_columns: str) -> Self:
        """Return these columns in addition to the key."""
        return self._replace_fields(columns=[*list_names(columns), *more_columns])

    def limit(self, row_count: int) -> Self:
        """Return at most `row_count` rows: 10 by default, and at most 100,000."""
        return self._replace_fields(limit=row_count)

    def offset(self, row_count: int) -> Self:
        """Skip the first `row_count` rows."""
        return self._replace_fields(offset=row_count)

    def candidate_count(self, row_count: int) -> Self:
        """Search for `row_count` nearest rows, or fuse that many of each ranking of a hybrid query.

        Pages that share it and `version` neither repeat nor skip a row.
        """
        return self._replace_fields(candidate_count=row_count)

    def count(self) -> Self:
        """Set `QueryResult.match_count`: the exact number of matches. `limit` may then be 0."""
        return self._replace_fields(count=True)

    def facet(
        self, column: str, *, limit: int | None = None, bounds: Iterable[object] | None = None
    ) -> Self:
        """Add a list to `QueryResult.facets`, with exact counts of all matches.

        It has the `limit` most frequent values of `column` (10 by default), or the ranges between
        the ascending `bounds`. Its values have their JSON form, so a time is a string.
        """
        values = None if bounds is None else [_convert_literal("bounds", it) for it in bounds]
        facet = {"column": column, "limit": limit, "bounds": values}
        return self._replace_fields(facets=[*self._fields.get("facets", ()), facet])

    def order_by(self, column: str, *, descending: bool = False) -> Self:
        """Sort all matches by `column`, with nulls last. Up to two more calls break ties."""
        entry = {"column": column, "descending": descending}
        return self._replace_fields(order_by=[*self._fields.get("order_by", ()), entry])

    def collapse(self, column: str) -> Self:
        """Keep only the first row of each value of `column`, and every row where it is null."""
        return self._replace_fields(collapse=column)

    def boost(
        self,
        column: str,
        *,
        midpoint: float | None = None,
        origin: object = None,
        half_life: float | datetime.timedelta | None = None,
        weight: float = 1,
    ) -> Self:
        """Add `weight * f` to the factor of each row's `_score`, which starts at 1.

        With `midpoint`, f is `x / (x + midpoint)` for the row's value x of `column`. With `origin`
        and `half_life`, it is `0.5 ** (abs(x - origin) / half_life)`, in seconds for a time.
        """
        if isinstance(half_life, datetime.timedelta):
            half_life = half_life.total_seconds()
        numbers = {"midpoint": midpoint, "half_life": half_life, "weight": weight}
        return self._add_boost(
            column=column,
            origin=None if origin is None else _convert_literal("origin", origin),
            **{name: _convert_number(name, it) for name, it in numbers.items() if it is not None},
        )

    def boost_where(self, predicate: str, *values: object, weight: float = 1) -> Self:
        """Like `boost`, with an f of 1 for the rows that match `predicate`, as in `where`."""
        return self._add_boost(
            filter=bind_values(predicate, values), weight=_convert_number("weight", weight)
        )

    def _add_boost(self, **boost: object) -> Self:
        return self._replace_fields(boosts=[*self._fields.get("boosts", ()), boost])

    def highlight(self, columns: str | Sequence[str], *more_columns: str) -> Self:
        """Set `QueryResult.highlights`: for each row and column, the `[start, end]` of each match.

        They are indexes into the string, as in `text[start:end]`.
        """
        return self._replace_fields(highlight=[*list_names(columns), *more_columns])

    def profile(self) -> Self:
        """Set `QueryResult.profile`: the plan, and each step's time, rows and bytes."""
        return self._replace_fields(profile=True)

    def metric(self, metric: Metric) -> Self:
        return self._replace_fields(metric=metric)

    def nprobes(self, partition_count: int) -> Self:
        return self._replace_fields(nprobes=partition_count)

    def exhaustive(self) -> Self:
        """Compare with the table's own vectors, which is exact."""
        return self._replace_fields(exhaustive=True)

    def version(self, version: int) -> Self:
        """Read exactly `version`."""
        return self._replace_fields(version=version)

    def staged_build(self, build_id: str) -> Self:
        """Answer as if the staged build `build_id` were committed now."""
        return self._replace_fields(staged_build=build_id)

    def consistency(self, consistency: Literal["bounded", "strong"]) -> Self:
        """With `strong`, also see every commit that other connections had acknowledged."""
        return self._replace_fields(consistency=consistency)

    def timeout(self, seconds: float) -> Self:
        return self._replace_fields(timeout_ms=round(seconds * 1000))

    async def _execute(self) -> QueryResult:
        if self._fields.get("version") is not None:
            result = await self._send_request()
            self._tracker.record_version(result.version)
            return result
        min_version, start_time = self._tracker.version, time.monotonic()

        def is_outdated(version: int, staleness_ms: int) -> bool:
            # `staleness_ms` is rounded down.
            latest_time = start_time - (staleness_ms + 1) / 1000
            return version < min_version or not self._tracker.is_after_reset(latest_time)

        try:
            result = await self._send_request()
            needs_repeat = is_outdated(result.version, result.staleness_ms)
        except StagedexError as error:
            # An outdated version may lack a column, an index or the row of `vector_key`.
            needs_repeat = error._checked_version is not None and is_outdated(
                *error._checked_version
            )
            if not needs_repeat:
                raise
        if needs_repeat:
            # Sending `min_version` instead would block if the table had been created again.
            result = await self.consistency("strong")._send_request()
            if result.version < min_version:
                self._tracker.reset_version()
        self._tracker.record_version(result.version)
        return result

    async def _send_request(self) -> QueryResult:
        try:
            body = encode_json(self._fields)
        except ValueError as error:
            raise InvalidInputError("vector has a NaN or infinite element") from error
        timeout = self._fields.get("timeout_ms", _DEFAULT_TIMEOUT_MS) / 1000
        response = await self._transport.send_request(
            "POST",
            format_path("tables", self._table_name, "query"),
            body,
            {"Accept": ARROW_MEDIA_TYPE},
            timeout=max(0, timeout) + _RESPONSE_TIMEOUT,
            deadline=time.monotonic() + min(timeout, self._transport.retry_timeout),
        )
        rows = pa.ipc.open_stream(response).read_all()
        summary = json.loads(rows.schema.metadata[b"stagedex"])
        return QueryResult(
            rows.replace_schema_metadata(),
            summary["version"],
            summary["indexes"],
            summary["staleness_ms"],
            summary["flat_scan_row_count"],
            summary.get("profile"),
            summary.get("match_count"),
            summary.get("facets"),
            summary.get("highlights"),
        )


class Query(QueryBuilder):
    """An immutable query. Each builder method returns a new one; `execute` and `to_*` run it."""

    def execute(self) -> QueryResult:
        return run_blocking(self._execute())

    def to_arrow(self) -> pa.Table:
        return self.execute().rows

    def to_list(self) -> list[dict[str, Any]]:
        return convert_to_list(self.to_arrow())

    def to_pandas(self) -> "pandas.DataFrame":
        """Return the rows. An integer column with a null has a nullable dtype, such as `Int64`."""
        return convert_to_pandas(self.to_arrow())

    def to_polars(self) -> "polars.DataFrame":
        """Return the rows. Times with an offset that polars lacks, such as +05:30, are in UTC."""
        return convert_to_polars(self.to_arrow())


class AsyncQuery(QueryBuilder):
    """A `Query` whose `execute` and `to_*` are coroutines."""

    async def execute(self) -> QueryResult:
        return await self._execute()

    async def to_arrow(self) -> pa.Table:
        return (await self._execute()).rows

    async def to_list(self) -> list[dict[str, Any]]:
        rows = await self.to_arrow()
        if rows.get_total_buffer_size() <= _MAX_INLINE_CONVERSION_BYTES:
            return convert_to_list(rows)
        return await self._convert_rows(convert_to_list, rows)

    async def to_pandas(self) -> "pandas.DataFrame":
        return await self._convert_rows(convert_to_pandas, await self.to_arrow())

    async def to_polars(self) -> "polars.DataFrame":
        return await self._convert_rows(convert_to_polars, await self.to_arrow())

    async def _convert_rows(self, convert: Callable[[pa.Table], T], rows: pa.Table) -> T:
        return await self._transport.runtime.run_conversion(lambda _: convert(rows))


def _convert_weights(weights: Mapping[str, float]) -> dict[str, float]:
    try:
        return {column: float(weight) for column, weight in weights.items()}
    except (AttributeError, TypeError, ValueError) as error:
        raise InvalidInputError(f"weights must map column names to numbers: {error}") from error


def _convert_synonyms(synonyms: Mapping[str, str | Sequence[str]]) -> dict[str, list[str]]:
    try:
        return {word: [it] if isinstance(it, str) else list(it) for word, it in synonyms.items()}
    except (AttributeError, TypeError) as error:
        raise InvalidInputError(f"synonyms must map words to lists of words: {error}") from error
