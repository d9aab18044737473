"""Binding of values to the placeholders of a SQL predicate."""

import datetime
import decimal
import math
import numbers
import re
from collections import UserString
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from collections.abc import Set as AbstractSet
from typing import Any, cast

from ._modules import get_imported_module
from ._values import is_distant_time
from .errors import InvalidInputError

# Strings, quoted names and comments are matched so that a question mark in them is skipped.
_TOKEN_PATTERN = re.compile(r"""'[^']*'|"[^"]*"|`[^`]*`|--[^\n]*|/\*|\?""")
# Block comments nest, and quotes mean nothing in them.
_COMMENT_PATTERN = re.compile(r"/\*|\*/")
_TYPE_NAME_PATTERN = re.compile(r"\b(DATE\w*|TIMESTAMP\w*|TIME\s+ZONE)\s*$", re.IGNORECASE)


def bind_values(predicate: str, values: Sequence[object]) -> str:
    """Replace each `?` in `predicate` with the SQL literal of the next of `values`."""
    offsets = list(_find_placeholders(predicate))
    if len(offsets) != len(values):
        raise InvalidInputError(
            f"predicate has {len(offsets)} placeholders, but {len(values)} values were given"
        )
    bound_text, start = "", 0
    for offset, literal in zip(offsets, map(_format_literal, values), strict=True):
        bound_text += predicate[start:offset]
        # After a comma, a collection is the array of `array_has_any` or `array_has_all`.
        if literal.startswith("(") and bound_text.rstrip().endswith(","):
            literal = f"[{literal[1:-1]}]"
        # In `DATE ?`, the predicate names the type.
        if _TYPE_NAME_PATTERN.search(bound_text[-40:]):
            literal = literal.removeprefix("DATE ").removeprefix("TIMESTAMP ")
        # The spaces keep a literal from merging with an adjacent token, as in `-` and `-1`.
        bound_text += f" {literal} "
        start = offset + 1
    return bound_text + predicate[start:]


def _find_placeholders(predicate: str) -> Iterator[int]:
    offset = comment_depth = 0
    while token := (_COMMENT_PATTERN if comment_depth else _TOKEN_PATTERN).search(
        predicate, offset
    ):
        offset = token.end()
        comment_depth += {"/*": 1, "*/": -1}.get(token[0], 0)
        if token[0] == "?":
            yield token.start()


def _format_literal(value: object) -> str:
    match value:
        case None:
            return "NULL"
        case bool():
            return str(value).upper()
        case _ if (numpy := get_imported_module("numpy")) and isinstance(value, numpy.bool_):
            return _format_literal(bool(value))
        case str():
            return "'" + value.replace("'", "''") + "'"
        # These have no literal, although they pass for a number or a collection.
        case _ if is_ambiguous(value):
            pass
        case numbers.Integral():
            return str(int(value))
        case decimal.Decimal() if value.is_finite():
            return f"{value:f}"
        case numbers.Real() if math.isfinite(value) and (number := float(value)) == value:
            # The shortest digits of a large float would name another integer.
            is_integer = number.is_integer() and abs(number) <= 2**64
            return f"{number:.1f}" if is_integer else repr(number)
        case _ if is_distant_time(value):
            return _format_distant_time(f"{value!s}Z" if "T" in str(value) else str(value))
        # Only a pandas `Timestamp` has such a year.
        case datetime.datetime() if value.year < datetime.MINYEAR or value.year > datetime.MAXYEAR:
            return _format_distant_time(value.isoformat())
        # `NaT` is a `datetime` that differs from itself.
        case datetime.date() if value == value:  # noqa: PLR0124
            # As a plain string, it would also be greater than "" and than text that is no date.
            type_name = "TIMESTAMP" if isinstance(value, datetime.datetime) else "DATE"
            return f"{type_name} {_format_literal(value.isoformat())}"
        case datetime.time():
            return _format_literal(value.isoformat())
        case Collection() if getattr(value, "ndim", 1) > 0:
            literals = list(map(_format_literal, _list_items(value)))
            # A repeat with the same idempotency key needs the same text, in any process.
            if isinstance(value, AbstractSet):
                literals.sort()
            return "(" + ", ".join(literals) + ")"
    raise InvalidInputError(
        f"{value!r:.200} of type {type(value).__name__} cannot be a value in a predicate; pass a "
        "string, a finite number, a boolean, a date, a time, None, or a list or a column of those"
    )


def _format_distant_time(text: str) -> str:
    """ISO 8601 gives such a year a sign. As a plain string, it would be less than every date."""
    return "TIMESTAMP '" + re.sub(r"^-?\d+", lambda year: f"{int(year[0]):+05}", text) + "'"


def _list_items(values: Any) -> Iterable[object]:
    """Iterating over a polars column would truncate its times to microseconds."""
    polars = get_imported_module("polars")
    if polars is None or not isinstance(values, polars.Series):
        return cast(Iterable[object], values)
    is_time = values.dtype == polars.Time
    has_nanoseconds = is_time or (
        values.dtype == polars.Datetime and values.dtype.time_unit == "ns"
    )
    if has_nanoseconds and (values.to_physical() % 1000 != 0).any():
        time_format = "%T%.9f" if is_time else "%FT%T%.9f"
        if not is_time and values.dtype.time_zone:
            values, time_format = values.dt.convert_time_zone("UTC"), time_format + "%:z"
        values = values.dt.to_string(time_format)
    return cast(Iterable[object], values)


def is_ambiguous(value: object) -> bool:
    """Whether `value` is binary data, a mapping, a data frame or a numpy duration."""
    return (
        isinstance(value, bytes | bytearray | memoryview | Mapping | UserString)
        or hasattr(type(value), "columns")
        or type(value).__name__ == "timedelta64"
    )
