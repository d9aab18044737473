"""Conversion of the caller's rows to Arrow IPC streams."""

import contextlib
import functools
import itertools
import json
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.compute as pc

from ._column_types import StoredType, ValuePath, find_stored_types
from ._modules import is_instance
from ._pandas_index import list_sent_levels, reset_named_index
from ._values import convert_values
from .errors import InvalidInputError
from .responses import ColumnDescription

# Far below the service's limit on one Arrow message.
_BATCH_BYTES = 4 << 20
# Makes the service type the values of a field as it does those of JSON Lines.
_INFERRED_TYPE_METADATA = {"stagedex:inferred": "true"}
# Lets the structs of a field lack any of the table's fields, as dicts may.
_OBJECTS_METADATA = {"stagedex:objects": "true"}
# Marks a Boolean field that is true in the rows that omit the column named by the value.
_OMISSION_METADATA_KEY = "stagedex:omits"
# Makes such a marker apply to a field of a struct column, given as a JSON array of names.
_OMITTED_FIELD_METADATA_KEY = "stagedex:omits_field"
# DuckDB exports the values of these types as other numbers, without their offsets, or as its bytes.
_LOSSY_DUCKDB_TYPES = {"bignum", "bit", "time with time zone", "uhugeint", "varint"}
# Earlier IPC writers shift the strings of a slice whose first value offset is not 0.
_MIN_PYARROW_VERSION = 21
_MIN_STREAMING_DUCKDB_VERSION = 2

if int(pa.__version__.partition(".")[0]) < _MIN_PYARROW_VERSION:
    raise ImportError(f"stagedex needs pyarrow>={_MIN_PYARROW_VERSION}, not {pa.__version__}")


class ArrowStream(Protocol):
    """A pyarrow table, batch or reader, a pandas or polars data frame, or a DuckDB relation."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows = ArrowStream | Iterable[Mapping[str, Any]]
# The objects of some columns and their array, by the index of the column.
_ObjectColumns = dict[int, tuple[list[Any], pa.Array]]
_ColumnGetter = Callable[[], list[ColumnDescription]]


def read_batches(
    rows: Rows, get_columns: Callable[[], list[ColumnDescription]], *, is_repeatable: bool = False
) -> Generator[pa.RecordBatch, None, None]:
    """Return at least one batch. `get_columns` returns the table's schema, which dicts use.

    Only this call uses `get_columns`; the iterator does not.
    With `is_repeatable`, the bytes depend on `rows` alone, as the caller's idempotency key needs.
    """
    return _read_source(_convert_to_arrow(rows, get_columns, is_repeatable), is_repeatable)


def _read_source(source: Any, is_repeatable: bool) -> Generator[pa.RecordBatch, None, None]:
    # The C stream interface passes only the buffers of a batch, and would hide its own schema.
    # It also truncates the buffer of an empty slice, but keeps its offset.
    if isinstance(source, pa.RecordBatch):
        source = pa.RecordBatchReader.from_batches(source.schema, [source])
    elif isinstance(source, pa.Table):
        source = source.to_reader()
    if isinstance(source, pa.RecordBatchReader):
        yield from _iterate_batches(source, is_repeatable)
        return
    # A DuckDB connection runs no other query while its stream is open.
    with pa.RecordBatchReader.from_stream(source) as reader:
        yield from _iterate_batches(reader, is_repeatable)


def _iterate_batches(reader: Any, is_repeatable: bool) -> Iterator[pa.RecordBatch]:
    schema = pa.schema(map(_replace_views, reader.schema), reader.schema.metadata or {})
    for field in schema:
        _check_opaque_type(field.name, field.type)
    is_empty = True
    for batch in reader:
        _check_batch_schema(batch.schema, reader.schema)
        # The reader's metadata applies, because it may mark omissions.
        if not batch.schema.equals(schema, check_metadata=True):
            try:
                batch = pa.RecordBatch.from_arrays(batch.columns, schema=schema)
            except pa.ArrowException as error:
                raise InvalidInputError(f"a batch violates its reader's schema: {error}") from error
        for batch_slice in _split_batch(batch):
            is_empty = False
            yield _clear_null_slots(batch_slice) if is_repeatable else batch_slice
    if is_empty:
        yield pa.RecordBatch.from_pylist([], schema)


def _check_batch_schema(actual: pa.Schema, expected: pa.Schema) -> None:
    if actual.equals(expected):
        return
    if list(map(_make_field_nullable, actual)) != list(map(_make_field_nullable, expected)):
        raise InvalidInputError(
            f"a batch has the columns {pa.struct(actual)}, but its reader has "
            f"{pa.struct(expected)}; select and cast each batch to the reader's schema"
        )


def _map_children(data_type: pa.DataType, convert: Callable[[pa.Field], pa.Field]) -> pa.DataType:
    """Return `data_type` with `convert` applied to its struct fields or its list elements."""
    if pa.types.is_struct(data_type):
        return pa.struct(map(convert, data_type))
    if pa.types.is_list(data_type):
        return pa.list_(convert(data_type.value_field))
    if pa.types.is_large_list(data_type):
        return pa.large_list(convert(data_type.value_field))
    if pa.types.is_fixed_size_list(data_type):
        return pa.list_(convert(data_type.value_field), data_type.list_size)
    return data_type


def _make_field_nullable(field: pa.Field) -> pa.Field:
    return pa.field(field.name, _map_children(field.type, _make_field_nullable))


def _replace_views(field: pa.Field) -> pa.Field:
    """A slice of a view array is serialized with the buffers of the whole array."""
    data_type = _map_children(field.type, _replace_views)
    if pa.types.is_map(data_type):
        key, item = map(_replace_views, (data_type.key_field, data_type.item_field))
        data_type = pa.map_(key, item, data_type.keys_sorted)
    elif pa.types.is_string_view(data_type):
        data_type = pa.large_string()
    elif pa.types.is_binary_view(data_type):
        data_type = pa.large_binary()
    return field.with_type(data_type)


def group_batches(
    batches: Iterable[pa.RecordBatch], group_bytes: int
) -> Iterator[list[pa.RecordBatch]]:
    group: list[pa.RecordBatch] = []
    size_bytes = 0
    for batch in batches:
        if size_bytes >= group_bytes:
            yield group
            group, size_bytes = [], 0
        group.append(batch)
        size_bytes += _measure_batch(batch)
    yield group


def encode_batches(batches: list[pa.RecordBatch]) -> memoryview:
    def write_stream(sink: pa.NativeFile) -> None:
        with pa.ipc.new_stream(sink, batches[0].schema) as writer:
            for batch in batches:
                writer.write_batch(batch)

    # A first pass that only counts bytes avoids the copies of a growing buffer.
    counter = pa.MockOutputStream()
    write_stream(counter)
    buffer = pa.allocate_buffer(counter.size())
    write_stream(pa.FixedSizeBufferWriter(buffer))
    return memoryview(buffer)


def _measure_batch(batch: pa.RecordBatch) -> int:
    try:
        return int(batch.nbytes)
    except pa.ArrowTypeError:
        # pyarrow 21 has no `nbytes` for view types.
        return int(batch.get_total_buffer_size())


def _split_batch(batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    slice_row_count = max(1, batch.num_rows * _BATCH_BYTES // max(1, _measure_batch(batch)))
    for offset in range(0, batch.num_rows, slice_row_count):
        yield batch.slice(offset, slice_row_count)


def _clear_null_slots(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Copy each column that may have nulls, in whose slots DuckDB leaves arbitrary bytes."""
    indexes, columns = pc.indices_nonzero(pa.repeat(True, batch.num_rows)), batch.columns
    for index, column in enumerate(columns):
        if column.null_count or pa.types.is_nested(column.type):
            with contextlib.suppress(pa.ArrowNotImplementedError):
                # `take` misreads the offset of nested fixed-size lists; a copy has offset 0.
                columns[index] = pa.concat_arrays([column]).take(indexes)
    return pa.RecordBatch.from_arrays(columns, schema=batch.schema)


def _convert_to_arrow(
    rows: Any, get_columns: Callable[[], list[ColumnDescription]], is_repeatable: bool
) -> Any:
    try:
        if is_instance(rows, "pandas", "DataFrame"):
            return _convert_pandas(reset_named_index(rows), get_columns)
        if is_instance(rows, "polars", "DataFrame"):
            return _convert_polars(rows, get_columns)
    except (pa.ArrowException, OverflowError, ValueError) as error:
        raise InvalidInputError("; ".join(map(str, error.args))) from error
    if is_instance(rows, "duckdb", "DuckDBPyRelation"):
        for name, data_type in zip(rows.columns, rows.types, strict=True):
            _check_duckdb_type(name, data_type)
        if _has_unreliable_duckdb_streams():
            return rows.to_arrow_table()
    if hasattr(rows, "__arrow_c_stream__") and not _has_objects(rows):
        return rows
    return _convert_dicts(list(rows), get_columns, is_repeatable)


def _has_unreliable_duckdb_streams() -> bool:
    """DuckDB 1.x ends a stream like a complete one when its connection runs another query."""
    import duckdb

    return int(duckdb.__version__.partition(".")[0]) < _MIN_STREAMING_DUCKDB_VERSION


def _create_duckdb_error(column_name: str, type_name: object) -> InvalidInputError:
    return InvalidInputError(
        f"column {column_name!r}: DuckDB exports values of type {type_name} as other values; "
        "cast them to another type, such as VARCHAR"
    )


def _check_duckdb_type(column_name: str, data_type: Any) -> None:
    if data_type.id in _LOSSY_DUCKDB_TYPES:
        raise _create_duckdb_error(column_name, data_type)
    if data_type.id in ("array", "list", "map", "struct", "tuple"):
        for _, child in data_type.children:
            # One child of an array is its size.
            if not isinstance(child, int):
                _check_duckdb_type(column_name, child)


def _check_opaque_type(column_name: str, data_type: pa.DataType) -> None:
    """Refuse DuckDB's internal bytes, which `arrow_lossless_conversion` gives for a `HUGEINT`."""
    if isinstance(data_type, pa.OpaqueType) and data_type.vendor_name == "DuckDB":
        raise _create_duckdb_error(column_name, data_type.type_name)
    for index in range(data_type.num_fields):
        _check_opaque_type(column_name, data_type.field(index).type)


def _has_objects(values: Any) -> bool:
    """Whether `values` is a series or an index of Python objects, which have no Arrow type yet."""
    if is_instance(values, "polars", "Series"):
        import polars

        return bool(values.dtype == polars.Object)
    if is_instance(values, "pandas", "Series") or is_instance(values, "pandas", "Index"):
        return bool(getattr(values.dtype, "categories", values).dtype == object)
    return False


def _convert_pandas(frame: Any, get_columns: _ColumnGetter) -> pa.Table:
    columns = [values for _, values in frame.items()]
    typed_frame = frame.copy(deep=False)
    for index, values in enumerate(columns):
        if _has_objects(values):
            typed_frame.isetitem(index, False)
    columns += list_sent_levels(frame)
    object_columns = _convert_object_columns(columns, get_columns, is_nan_null=True)
    for index, values in enumerate(columns):
        categories = getattr(values.dtype, "categories", None)
        # pyarrow before 25 drops the zone of categories.
        if getattr(categories, "tz", None) is not None:
            object_columns[index] = [], pa.array(values.astype(values.dtype.categories.dtype))
    # As in Parquet, an unnamed index other than a range becomes `__index_level_N__`.
    return _replace_columns(pa.Table.from_pandas(typed_frame), object_columns)


def _convert_polars(frame: Any, get_columns: _ColumnGetter) -> pa.Table:
    # `to_arrow` gives the addresses of objects.
    object_columns = _convert_object_columns(frame.get_columns(), get_columns, is_nan_null=False)
    return _replace_columns(frame.to_arrow(), object_columns)


def _get_stored_type(
    get_columns: _ColumnGetter, column_name: object, path: ValuePath
) -> StoredType | None:
    types = (column["type"] for column in get_columns() if column["name"] == str(column_name))
    return find_stored_types(next(types, "")).get(path)


def _convert_object_columns(
    columns: list[Any], get_columns: _ColumnGetter, *, is_nan_null: bool
) -> _ObjectColumns:
    converted = {}
    for index, column in enumerate(columns):
        if _has_objects(column):
            values = column.to_list()
            get_type = functools.partial(_get_stored_type, get_columns, column.name)
            array = convert_values(column.name, values, get_type, is_nan_null=is_nan_null)
            converted[index] = values, array
    return converted


def _replace_columns(table: pa.Table, object_columns: _ObjectColumns) -> pa.Table:
    for index, (values, array) in object_columns.items():
        name = table.field(index).name
        metadata = _OBJECTS_METADATA if _has_struct(array.type) else None
        table = table.set_column(index, pa.field(name, array.type, metadata=metadata), array)
        table = _add_field_markers(table, name, values, array.type)
    return table


def _has_struct(data_type: pa.DataType) -> bool:
    if pa.types.is_list(data_type):
        return _has_struct(data_type.value_type)
    return bool(pa.types.is_struct(data_type))


def _convert_dicts(
    rows: list[Mapping[str, Any]],
    get_columns: Callable[[], list[ColumnDescription]],
    is_repeatable: bool,
) -> pa.Table:
    # Checking each type once avoids an abstract `isinstance` for each row.
    if not all(issubclass(row_type, Mapping) for row_type in set(map(type, rows))):
        index = next(index for index, row in enumerate(rows) if not isinstance(row, Mapping))
        raise InvalidInputError(f"rows[{index}] has type {type(rows[index]).__name__}, not dict")
    # A table without any column cannot carry the number of rows.
    columns = [] if is_repeatable and any(rows) else get_columns()
    column_types = {column["name"]: column["type"] for column in columns}
    arrays = {}
    for name in dict.fromkeys(itertools.chain(itertools.chain.from_iterable(rows), column_types)):
        values = [row.get(name) for row in rows]
        get_type = functools.partial(_get_stored_type, get_columns, name)
        array = convert_values(name, values, get_type, is_nan_null=False)
        # The service stores vectors as float32, so wider elements would only lengthen the upload.
        if column_types.get(name) == "vector" and array.type == pa.list_(pa.float64()):
            array = array.cast(pa.list_(pa.float32()), safe=False)
        arrays[name] = array
    fields = [
        pa.field(name, array.type, metadata=_INFERRED_TYPE_METADATA)
        for name, array in arrays.items()
    ]
    table = pa.table(arrays, schema=pa.schema(fields))
    for name, array in arrays.items():
        if array.null_count:
            marker = pa.field(f"omits {name}", pa.bool_(), metadata={_OMISSION_METADATA_KEY: name})
            table = table.append_column(marker, pa.array([name not in row for row in rows]))
        table = _add_field_markers(table, name, (row.get(name) for row in rows), array.type)
    return table


def _add_field_markers(
    table: pa.Table, name: str, values: Iterable[Any], data_type: pa.DataType
) -> pa.Table:
    """Mark the struct fields that `values`, the objects of the column `name`, omit."""
    for path, is_omitted in _find_omitted_fields(values, data_type):
        metadata = {_OMISSION_METADATA_KEY: name, _OMITTED_FIELD_METADATA_KEY: json.dumps(path)}
        marker = pa.field(f"omits {name} {path}", pa.bool_(), metadata=metadata)
        table = table.append_column(marker, pa.array(is_omitted))
    return table


def _find_omitted_fields(
    values: Iterable[Any], data_type: pa.DataType
) -> Iterator[tuple[list[str], list[bool]]]:
    """Yield the path of each struct field that some dicts in `values` lack, and a flag per row."""
    if not pa.types.is_struct(data_type):
        return
    dicts = [value if isinstance(value, Mapping) else None for value in values]
    for field in data_type:
        is_omitted = [value is not None and field.name not in value for value in dicts]
        if any(is_omitted):
            yield [field.name], is_omitted
        field_values = [value.get(field.name) if value else None for value in dicts]
        for path, is_omitted in _find_omitted_fields(field_values, field.type):
            yield [field.name, *path], is_omitted
