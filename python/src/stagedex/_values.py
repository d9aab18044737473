"""Conversion of Python objects to an Arrow array, without changing any value.

pyarrow infers one type for objects of different types, and casts them to it unchecked. So it is
given only the values of one leaf at a time, after they were found to be of one kind.
"""

import contextlib
import datetime
import decimal
import itertools
import numbers
from array import ArrayType
from collections import UserList, deque
from collections.abc import Callable, Mapping, ValuesView
from types import NoneType
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._column_types import StoredType, ValuePath
from ._modules import get_imported_module
from .errors import InvalidInputError
from .times import NanosecondTime

# The first entry that matches a type applies: a `bool` is an `int`, and a `datetime` is a `date`.
_KINDS: list[tuple[Any, type]] = [
    (bool, bool),
    (numbers.Real | decimal.Decimal, numbers.Number),
    (str, str),
    (bytes | bytearray | memoryview, bytes),
    (datetime.datetime, datetime.datetime),
    (datetime.date, datetime.date),
    (datetime.time, datetime.time),
    (datetime.timedelta, datetime.timedelta),
    (Mapping, dict),
    (list | tuple | set | ValuesView | ArrayType | deque | UserList, list),
]
_ENTRY_NAMES = ["key", "value"]
# The table's type at a path below some values. A call may send a request.
_TypeGetter = Callable[[ValuePath], StoredType | None]


def convert_values(
    column_name: object, values: list[Any], get_type: _TypeGetter, *, is_nan_null: bool
) -> pa.Array:
    """Return `values` as an array, or raise `InvalidInputError` if no type keeps all of them.

    `is_nan_null` does not apply among the numbers of a list or a field.
    """
    try:
        return _convert_level(values, get_type, is_nan_null, is_nested=False)
    except (pa.ArrowException, ArithmeticError, RecursionError, TypeError, ValueError) as error:
        raise InvalidInputError(f"column {column_name!r}: {error}") from error


def _get_kind(value_type: type) -> type:
    """Return the type that stands for all types whose values may share an array."""
    if numpy := get_imported_module("numpy"):
        # numpy registers `timedelta64` as an integer, and `bool_` as no number.
        numpy_kinds = [(numpy.timedelta64,) * 2, (numpy.bool_, bool), (numpy.ndarray, list)]
    else:
        numpy_kinds = []
    kinds = (kind for types, kind in numpy_kinds + _KINDS if issubclass(value_type, types))
    return next(kinds, value_type)


def _is_nan(number: Any) -> bool:
    return bool(number != number)  # noqa: PLR0124


def _create_change_error(value: object, reason: str) -> ValueError:
    return ValueError(
        f"{value!r:.80} cannot be stored exactly {reason}; "
        "give the column values of one type, or pass an Arrow table with an explicit type"
    )


def _bind_path(get_type: _TypeGetter, *prefix: str | None) -> _TypeGetter:
    return lambda path: get_type((*prefix, *path))


def _convert_level(
    values: list[Any], get_type: _TypeGetter, is_nan_null: bool, *, is_nested: bool = True
) -> pa.Array:
    value_types = set(map(type, values))
    pandas = get_imported_module("pandas")
    null_types = value_types & {type(pandas.NaT), type(pandas.NA)} if pandas else set()
    if masked_arrays := get_imported_module("numpy.ma"):
        null_types |= value_types & {type(masked_arrays.masked)}
    if is_nan_null and is_nested:
        kinds = set(map(_get_kind, value_types - null_types - {NoneType}))
        is_nan_null = kinds != {numbers.Number}
    if value_types <= {float, NoneType}:
        floats = pa.array(values, pa.float64(), from_pandas=is_nan_null)
        return floats if floats.null_count < len(values) else pa.nulls(len(values))
    nan_types = {each for each in value_types if is_nan_null and _get_kind(each) is numbers.Number}
    if null_types or nan_types:

        def is_missing(value: Any) -> bool:
            return type(value) in null_types or (type(value) in nan_types and _is_nan(value))

        values = [None if is_missing(value) else value for value in values]
        value_types = set(map(type, values))
    value_types.discard(NoneType)
    if not value_types:
        return pa.nulls(len(values))
    if all(map(_is_map_candidate, values)) and get_type(()) is StoredType.MAP:
        return _convert_maps(values, get_type, is_nan_null)
    numpy = get_imported_module("numpy")
    if numpy and numpy.datetime64 in value_types and len(value_types) > 1:
        is_distant = list(map(is_distant_time, values))
        if any(is_distant):
            return _convert_distant_times(values, is_distant)
    first_value = next(value for value in values if value is not None)
    kind = _get_kind(type(first_value))
    if other_types := {each for each in value_types if _get_kind(each) is not kind}:
        other_value = next(value for value in values if type(value) in other_types)
        raise _create_change_error(other_value, f"beside {first_value!r:.80}")
    if kind is list:
        return _convert_lists(values, value_types, get_type, is_nan_null)
    if kind is dict:
        return _convert_structs(values, get_type, is_nan_null)
    if kind is numbers.Number:
        return _convert_numbers(values, value_types)
    if kind.__name__ in ("datetime64", "timedelta64"):
        _check_time_units({value.dtype for value in values if value is not None})
    array = _create_array(values)
    if (
        pa.types.is_timestamp(array.type)
        and all(value is None or is_distant_time(value) for value in values)
        and get_type(()) is StoredType.ZONED_TIMESTAMP
    ):
        return array.view(pa.timestamp(array.type.unit, "UTC"))
    if kind in (datetime.datetime, datetime.timedelta) and any(map(_get_nanoseconds, values)):
        is_duration = kind is datetime.timedelta
        array = pa.array(
            values, pa.duration("ns") if is_duration else pa.timestamp("ns", array.type.tz)
        )
    if NanosecondTime in value_types:
        array = _add_nanoseconds(array, values)
    if kind in (datetime.datetime, datetime.time, datetime.timedelta):
        _check_times(values, array.type)
    return array


def is_distant_time(value: Any) -> bool:
    """Whether `value` is a `datetime64` outside the years 1 to 9999. Results have those in UTC."""
    # These units cannot be converted to days.
    if type(value).__name__ != "datetime64" or value.dtype.name.endswith(("ps]", "fs]", "as]")):
        return False
    return isinstance(value.astype("datetime64[D]").item(), int)


def _convert_distant_times(values: list[Any], is_distant: list[bool]) -> pa.Array:
    """Join the distant times, which are in UTC if the others have a zone, with the others."""
    distant, others = (
        _convert_level(
            [
                value if flag == kind else None
                for value, flag in zip(values, is_distant, strict=True)
            ],
            lambda path: None,
            is_nan_null=False,
        )
        for kind in (True, False)
    )
    data_type = distant.type
    if pa.types.is_timestamp(data_type) and pa.types.is_timestamp(others.type):
        data_type = pa.timestamp(data_type.unit, others.type.tz)
    elif not pa.types.is_date(others.type):
        raise _create_change_error(values[is_distant.index(True)], f"beside {others.type}")
    # A cast refuses to truncate a time.
    return pc.coalesce(distant.view(data_type), others.cast(data_type))


def _get_nanoseconds(time: Any) -> int:
    """These are attributes of pandas' `Timestamp` and `Timedelta`."""
    return getattr(time, "nanosecond", 0) or getattr(time, "nanoseconds", 0)


def _check_time_units(dtypes: set[Any]) -> None:
    """Refuse a numpy unit such as `10s`, whose factor pyarrow ignores."""
    for dtype in dtypes:
        if dtype.kind in "mM" and dtype.name.partition("[")[2][:1].isdigit():
            raise ValueError(f"{dtype} has a multiple of a unit; convert it with astype()")


def _create_array(values: list[Any]) -> pa.Array:
    array = pa.array(values)
    if isinstance(array, pa.ChunkedArray):
        # The values exceed 32-bit offsets, which only those of a large type can replace.
        if pa.types.is_list(array.type):
            return pa.array(values, pa.large_list(array.type.value_type))
        is_string = pa.types.is_string(array.type)
        return pa.array(values, pa.large_string() if is_string else pa.large_binary())
    return array


def _create_null_mask(values: list[Any]) -> pa.Array:
    return pa.array([value is None for value in values], pa.bool_())


def _is_map_candidate(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return all(
            isinstance(pair, list | tuple) and len(pair) == len(_ENTRY_NAMES) for pair in value
        )
    return value is None or isinstance(value, Mapping)


def _convert_maps(values: list[Any], get_type: _TypeGetter, is_nan_null: bool) -> pa.Array:
    """Return a list of entries for each dict or list of pairs. The service checks their keys."""
    maps = [value.items() if isinstance(value, Mapping) else value or () for value in values]
    pairs = list(itertools.chain.from_iterable(maps))
    fields = [
        _convert_level(
            [pair[index] for pair in pairs], _bind_path(get_type, None, name), is_nan_null
        )
        for index, name in enumerate(_ENTRY_NAMES)
    ]
    entries = pa.StructArray.from_arrays(fields, _ENTRY_NAMES)
    offsets = pa.array([0, *itertools.accumulate(map(len, maps))], pa.int32())
    return pa.ListArray.from_arrays(offsets, entries, mask=_create_null_mask(values))


def _convert_lists(
    values: list[Any], value_types: set[type], get_type: _TypeGetter, is_nan_null: bool
) -> pa.Array:
    numpy = get_imported_module("numpy")
    if numpy and all(issubclass(each, numpy.ndarray) for each in value_types):
        dtypes = {value.dtype for value in values if value is not None}
        _check_time_units(dtypes)
        has_numeric_dtype = len(dtypes) == 1 and dtypes.pop().kind in "biufmM"
        # pyarrow reads the buffer of any subclass, such as `memmap`, but ignores a mask.
        if has_numeric_dtype and (
            value_types == {numpy.ndarray} or not any(map(numpy.ma.is_masked, values))
        ):
            return _create_array(values)
    if numpy and any(issubclass(each, numpy.ndarray) for each in value_types):
        if any(isinstance(value, numpy.ndarray) and value.ndim == 0 for value in values):
            raise ValueError("a numpy array has no dimensions; pass its item()")
        # `tolist` makes masked elements `None`, but times with nanoseconds integers.
        values = [
            value.tolist()
            if isinstance(value, numpy.ndarray) and value.dtype.kind not in "mM"
            else value
            for value in values
        ]
    if any(issubclass(each, set) for each in value_types):
        values = [_sort_set(value) if isinstance(value, set) else value for value in values]
    lists = [() if value is None else value for value in values]
    items = _convert_level(
        list(itertools.chain.from_iterable(lists)), _bind_path(get_type, None), is_nan_null
    )
    offsets = pa.array([0, *itertools.accumulate(map(len, lists))], pa.int32())
    return pa.ListArray.from_arrays(offsets, items, mask=_create_null_mask(values))


def _sort_set(values: set[Any]) -> list[Any]:
    """Return `values` in the same order in every process, as a repeated idempotency key needs."""
    items = sorted(values, key=repr)
    # `None` and NaN have no order.
    with contextlib.suppress(TypeError, decimal.InvalidOperation):
        return sorted(items)
    return items


def _convert_structs(values: list[Any], get_type: _TypeGetter, is_nan_null: bool) -> pa.Array:
    dicts: list[Any] = [{} if value is None else value for value in values]
    keys = dict.fromkeys(itertools.chain.from_iterable(dicts))
    for key in keys:
        if not isinstance(key, str):
            raise _create_change_error(key, "as the name of a field, which must be a string")
    if not keys:
        return pa.array([None if value is None else {} for value in values])
    # The fields have the order that they have in a table that pyarrow converted.
    names = [field.name for field in pa.infer_type([keys])]
    fields = [
        _convert_level(
            [entry.get(name) for entry in dicts], _bind_path(get_type, name), is_nan_null
        )
        for name in names
    ]
    return pa.StructArray.from_arrays(fields, names, mask=_create_null_mask(values))


def _convert_numbers(values: list[Any], value_types: set[type]) -> pa.Array:
    if len(value_types) > 1:
        values = _unify_numbers(values, value_types)
    try:
        array = pa.array(values)
    except OverflowError:
        # pyarrow infers no unsigned type.
        return pa.array(values, pa.uint64())
    # pyarrow infers the least precision, which a new column would impose on all later values.
    if pa.types.is_decimal128(array.type):
        # JSON results have a decimal of over 15 digits as a string.
        precision = 15 if array.type.precision <= 15 else 38
        return array.cast(pa.decimal128(precision, array.type.scale))
    if pa.types.is_decimal256(array.type):
        return array.cast(pa.decimal256(76, array.type.scale))
    return array


def _unify_numbers(values: list[Any], value_types: set[type]) -> list[Any]:
    """Return `values` as one of `int`, `Decimal` and `float`."""
    integer_types = {each for each in value_types if issubclass(each, numbers.Integral)}
    values = [int(value) if type(value) in integer_types else value for value in values]
    if integer_types == value_types:
        return values
    is_decimal = all(issubclass(each, decimal.Decimal) for each in value_types - integer_types)
    number_type = decimal.Decimal if is_decimal else float
    converted = [None if value is None else number_type(value) for value in values]
    for value, number in zip(values, converted, strict=True):
        if number != value and not _is_nan(value):
            raise _create_change_error(value, f"as {number_type.__name__}")
    return converted


def _add_nanoseconds(truncated_times: pa.Array, values: list[Any]) -> pa.Array:
    """Add the `nanosecond` of each of `values`, which pyarrow ignores, to `truncated_times`."""
    time_type = pa.time64("ns")
    remainders = pa.array([getattr(value, "nanosecond", 0) for value in values], pa.int64())
    return pc.add(truncated_times.cast(time_type).cast(pa.int64()), remainders).cast(time_type)


def _check_times(values: list[Any], data_type: pa.DataType) -> None:
    keeps_zone = getattr(data_type, "tz", None) is not None
    for value in values:
        has_zone = getattr(value, "tzinfo", None) is not None
        if value is not None and (
            has_zone != keeps_zone
            or (_get_nanoseconds(value) and data_type.unit != "ns")
            or _exceeds_base_type(value)
        ):
            raise _create_change_error(value, f"as {data_type}, the type inferred for its column")


def _exceeds_base_type(value: Any) -> bool:
    """Whether pandas holds `value` outside the fields of its base class, which pyarrow reads."""
    if isinstance(value, datetime.datetime):
        return not datetime.MINYEAR <= value.year <= datetime.MAXYEAR
    return isinstance(value, datetime.timedelta) and abs(value.days) > datetime.timedelta.max.days
