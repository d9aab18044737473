"""Conversion of a query's rows to dicts and data frames, without changing any value."""

import datetime
import gc
import os
import re
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.compute as pc

from .times import NanosecondTime

if TYPE_CHECKING:
    import pandas
    import polars

# polars knows only the offsets that have a zone `Etc/GMT+N`.
_POLARS_ZONE_PATTERN = re.compile(r"[^+-].*|(\+(0\d|1[0-4])|-(0\d|1[0-2])):00")
_POLARS_DECIMAL_PRECISION = 38
_MILLISECONDS_PER_DAY = 86_400_000

# The threads that have disabled the garbage collector, and will enable it again.
_disabling_threads: set[int] = set()


def _restore_collector() -> None:
    if _disabling_threads:
        _disabling_threads.clear()
        gc.enable()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_restore_collector)


def convert_to_list(table: pa.Table) -> list[dict[str, Any]]:
    # The new objects have no cycles, and collections would take over half of the time.
    # Only a thread that will enable the collector again may disable it.
    if was_enabled := gc.isenabled():
        _disabling_threads.add(threading.get_ident())
        gc.disable()
    try:
        table, time_columns = _extract_nanosecond_times(table)
        try:
            rows: list[dict[str, Any]] = table.to_pylist()
        except OverflowError:
            columns = [map(_convert_scalar, column) for column in table.columns]
            rows = [
                dict(zip(table.column_names, row, strict=True))
                for row in zip(*columns, strict=True)
            ]
        for name, values in time_columns.items():
            for row, value in zip(rows, values, strict=True):
                row[name] = value
    finally:
        if was_enabled:
            gc.enable()
            _disabling_threads.discard(threading.get_ident())
    return rows


def convert_to_pandas(table: pa.Table) -> "pandas.DataFrame":
    import pandas

    table, object_columns = _extract_nanosecond_times(table)
    for index, (name, column) in enumerate(zip(table.column_names, table.columns, strict=True)):
        # pyarrow would make such a time an integer, and such a null NaN.
        if pa.types.is_nested(column.type) and (
            _has_nanosecond_field(column.type)
            or any(map(_has_null_float_item, column.chunks))
            or any(map(_has_distant_field, column.chunks))
            or _has_items_unknown_to_numpy(column.type)
        ):
            try:
                object_columns[name] = column.to_pylist()
            except OverflowError:
                object_columns[name] = list(map(_convert_scalar, column))
            table = table.set_column(index, name, pa.nulls(len(column)))
    # By default, integers beside a null become floats, which round them.
    frame: pandas.DataFrame = table.to_pandas(integer_object_nulls=True)
    for name, column in zip(table.column_names, table.columns, strict=True):
        if object_columns.get(name):
            # pandas would infer timestamps for numpy dates.
            frame[name] = pandas.Series(object_columns[name], frame.index, dtype=object)
        elif pa.types.is_integer(column.type) and column.null_count:
            prefix = "Int" if pa.types.is_signed_integer(column.type) else "UInt"
            frame[name] = frame[name].astype(f"{prefix}{column.type.bit_width}")
    return frame


def _extract_nanosecond_times(table: pa.Table) -> tuple[pa.Table, dict[str, list[Any]]]:
    """Convert the columns with a time that pyarrow would truncate or refuse, and make them null."""
    _check_times(table)
    time_columns = {}
    for index, (name, column) in enumerate(zip(table.column_names, table.columns, strict=True)):
        arrays = list(_iterate_time_arrays(column))
        if any(map(_exceeds_date_range, arrays)) or any(map(_has_truncated_time, arrays)):
            time_columns[name] = list(map(_convert_scalar, column))
            table = table.set_column(index, name, pa.nulls(len(column)))
    return table, time_columns


def _iterate_time_arrays(column: pa.Array | pa.ChunkedArray) -> Iterator[pa.Array]:
    """Yield the arrays of times of day and of dates in `column`, at any depth."""
    is_leaf = pa.types.is_time(column.type) or pa.types.is_date(column.type)
    if is_leaf or pa.types.is_nested(column.type):
        for array in getattr(column, "chunks", [column]):
            if is_leaf:
                yield array
            else:
                for child in array.flatten() if pa.types.is_struct(array.type) else [array.values]:
                    yield from _iterate_time_arrays(child)


def _check_times(table: pa.Table) -> None:
    """Refuse a time such as 24:00, which an earlier release could store, and pyarrow would wrap."""
    for name, column in zip(table.column_names, table.columns, strict=True):
        for times in _iterate_time_arrays(column):
            try:
                times.validate(full=pa.types.is_time(times.type))
            except pa.ArrowInvalid as error:
                raise ValueError(f"column {name!r}: {error}; use to_arrow") from error


def _exceeds_date_range(times: pa.Array) -> bool:
    if not pa.types.is_date(times.type):
        return False
    is_outside = pc.or_(pc.less(times, datetime.date.min), pc.greater(times, datetime.date.max))
    return bool(pc.any(is_outside).as_py())


def _has_truncated_time(times: pa.Array) -> bool:
    if pa.types.is_date32(times.type):
        return False
    if pa.types.is_date64(times.type):
        instants = times.view(pa.timestamp("ms"))
        return bool(pc.any(pc.not_equal(instants, pc.floor_temporal(instants, unit="day"))).as_py())
    return times.type.unit == "ns" and bool(pc.max(pc.nanosecond(times)).as_py())


def _convert_scalar(scalar: pa.Scalar) -> Any:
    """Like `scalar.as_py()`, but keep the nanoseconds of a time, and the time of a `Date64`."""
    if not scalar.is_valid:
        return None
    if pa.types.is_struct(scalar.type):
        return {name: _convert_scalar(field) for name, field in scalar.items()}
    if pa.types.is_map(scalar.type):
        return [(_convert_scalar(pair[0]), _convert_scalar(pair[1])) for pair in scalar.values]
    if pa.types.is_list(scalar.type):
        return list(map(_convert_scalar, scalar.values))
    if scalar.type == pa.time64("ns") and scalar.value % 1000:
        return NanosecondTime.from_nanoseconds(scalar.value)
    if pa.types.is_date64(scalar.type) and scalar.value % _MILLISECONDS_PER_DAY:
        scalar = pa.scalar(scalar.value, pa.timestamp("ms"))
    try:
        return scalar.as_py()
    except OverflowError:
        # Only numpy holds a time outside the years 1 to 9999.
        return pa.array([scalar]).to_numpy(zero_copy_only=False)[0]


def _has_nanosecond_field(data_type: pa.DataType) -> bool:
    """Whether a struct or a map in `data_type` has a timestamp or a duration in nanoseconds."""
    child_types = [data_type.field(index).type for index in range(data_type.num_fields)]
    if pa.types.is_struct(data_type) and any(
        (pa.types.is_timestamp(child) or pa.types.is_duration(child)) and child.unit == "ns"
        for child in child_types
    ):
        return True
    return any(map(_has_nanosecond_field, child_types))


def _has_distant_field(array: pa.Array) -> bool:
    """Whether a struct or a map in `array` has a timestamp that `datetime` cannot hold."""
    if not pa.types.is_struct(array.type):
        return pa.types.is_nested(array.type) and _has_distant_field(array.values)
    for field in array.flatten():
        if pa.types.is_timestamp(field.type):
            try:
                pc.min_max(field).as_py()
            except OverflowError:
                return True
    return any(map(_has_distant_field, array.flatten()))


def _has_items_unknown_to_numpy(data_type: pa.DataType) -> bool:
    """Whether pyarrow would drop the zone of a list's items, or refuse their type."""
    child_types = [data_type.field(index).type for index in range(data_type.num_fields)]
    if pa.types.is_list(data_type):
        item_type = data_type.value_type
        is_narrow_decimal = pa.types.is_decimal(item_type) and item_type.bit_width < 128
        is_fixed_size = pa.types.is_fixed_size_binary(item_type)
        if is_narrow_decimal or is_fixed_size or getattr(item_type, "tz", None):
            return True
    return any(map(_has_items_unknown_to_numpy, child_types))


def _has_null_float_item(array: pa.Array) -> bool:
    if pa.types.is_struct(array.type):
        return any(map(_has_null_float_item, array.flatten()))
    if pa.types.is_map(array.type):
        return _has_null_float_item(array.items)
    if not pa.types.is_list(array.type):
        return False
    items = array.flatten()
    return items.null_count > 0 if pa.types.is_floating(items.type) else _has_null_float_item(items)


def convert_to_polars(table: pa.Table) -> "polars.DataFrame":
    import polars

    _check_times(table)
    for index, field in enumerate(table.schema):
        if (polars_field := _choose_polars_field(field)) != field:
            table = table.set_column(index, polars_field, table[index].cast(polars_field.type))
    return polars.DataFrame(table)


def _choose_polars_field(field: pa.Field) -> pa.Field:
    """Replace each type in `field` that polars lacks with one that holds the same values."""
    data_type = field.type
    if pa.types.is_struct(data_type):
        data_type = pa.struct(map(_choose_polars_field, data_type))
    elif pa.types.is_map(data_type):
        data_type = pa.map_(*map(_choose_polars_field, (data_type.key_field, data_type.item_field)))
    elif pa.types.is_list(data_type):
        data_type = pa.list_(_choose_polars_field(data_type.value_field))
    elif pa.types.is_decimal256(data_type):
        is_narrow = data_type.precision <= _POLARS_DECIMAL_PRECISION
        data_type = pa.decimal128(data_type.precision, data_type.scale) if is_narrow else pa.utf8()
    elif getattr(data_type, "tz", None) and not _POLARS_ZONE_PATTERN.fullmatch(data_type.tz):
        data_type = pa.timestamp(data_type.unit, "UTC")
    # polars has no seconds, and its own cast to milliseconds wraps on overflow.
    if data_type == pa.duration("s"):
        data_type = pa.duration("ms")
    elif pa.types.is_timestamp(data_type) and data_type.unit == "s":
        data_type = pa.timestamp("ms", data_type.tz)
    return field.with_type(data_type)
