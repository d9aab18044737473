"""Finds the dates and times that pyarrow changes when it infers one type for Python objects."""

import datetime
from collections.abc import Iterable
from typing import Any

import pyarrow as pa

from .errors import InvalidInputError


def check_times(column_name: str, values: Iterable[Any], data_type: pa.DataType) -> None:
    """Raise `InvalidInputError` if `data_type` does not keep each date or time in `values`."""
    if not _has_time(data_type):
        return
    if pa.types.is_struct(data_type):
        entries = [value for value in values if isinstance(value, dict)]
        for field in data_type:
            check_times(column_name, (entry.get(field.name) for entry in entries), field.type)
    elif pa.types.is_list(data_type):
        items = (item for value in values if isinstance(value, Iterable) for item in value)
        check_times(column_name, items, data_type.value_type)
    else:
        for value in values:
            if _is_changed(value, data_type):
                raise InvalidInputError(
                    f"column {column_name!r}: {value!r} cannot be stored exactly as {data_type}, "
                    "the type inferred for its values; pass an Arrow table with an explicit type"
                )


def _has_time(data_type: pa.DataType) -> bool:
    fields = map(data_type.field, range(data_type.num_fields))
    return pa.types.is_temporal(data_type) or any(_has_time(field.type) for field in fields)


def _is_changed(value: Any, data_type: pa.DataType) -> bool:
    # NaN and NaT differ from themselves, and become null.
    if isinstance(value, float | datetime.datetime) and value != value:  # noqa: PLR0124
        return False
    if isinstance(value, int | float):
        return True
    if pa.types.is_date(data_type):
        return isinstance(value, datetime.datetime)
    if not isinstance(value, datetime.datetime | datetime.time | datetime.timedelta):
        return False
    # These are attributes of pandas' `Timestamp` and `Timedelta`.
    nanoseconds = getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0)
    has_zone = getattr(value, "tzinfo", None) is not None
    keeps_zone = getattr(data_type, "tz", None) is not None
    return has_zone != keeps_zone or bool(nanoseconds and data_type.unit != "ns")
