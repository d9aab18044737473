"""Request bodies in each input format, with random spellings of the same schema."""

import json
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from numpy.random import Generator

from .sampling import choose_count, choose_item

ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream"
JSON_MEDIA_TYPE = "application/x-ndjson"
MAX_JSON_BYTES = 1_000_000
MAX_BATCH_COUNT = 200


def respell_rows(random: Generator, rows: pa.RecordBatch) -> pa.Table:
    """Return `rows` with another column order, equivalent types, and slices as batches."""
    columns = {}
    for name in random.permutation(rows.schema.names).tolist():
        column = rows[name]
        if column.type == pa.string():
            dictionary = pa.dictionary(pa.int32(), pa.string())
            types = [pa.string(), pa.large_string(), pa.string_view(), dictionary]
            column = column.cast(choose_item(random, types))
        elif name == "embedding" and column.null_count < len(column):
            item_types, values = [pa.float32(), pa.float64()], column.flatten()
            if values.cast(pa.float16()).cast(values.type) == values:
                item_types += [pa.float16()] * 2
            item_type = choose_item(random, item_types)
            fixed_size_list = pa.list_(item_type, column.type.list_size)
            types = [fixed_size_list, pa.list_(item_type), pa.large_list(item_type)]
            column = column.take(pa.arange(0, len(column))).cast(choose_item(random, types))
        columns[name] = column
    return pa.Table.from_batches(pa.table(columns).to_batches(choose_batch_size(random, len(rows))))


def choose_batch_size(random: Generator, row_count: int) -> int:
    size = choose_item(random, [row_count, choose_count(random, row_count)])
    return size if size * MAX_BATCH_COUNT >= row_count else max(2048, row_count // MAX_BATCH_COUNT)


def encode_rows(random: Generator, rows: pa.RecordBatch, has_schema: bool) -> tuple[str, bytes]:
    """Return a media type and a body. JSON Lines needs the types from the table's schema."""
    draw = random.random()
    if draw < 0.3 and has_schema and rows.nbytes < MAX_JSON_BYTES:
        try:
            return JSON_MEDIA_TYPE, encode_json_lines(random, rows)
        except (TypeError, ValueError):
            pass  # A value has no JSON form.
    table, sink = respell_rows(random, rows), pa.BufferOutputStream()
    if draw < 0.65:
        options = pa.ipc.IpcWriteOptions(compression=choose_item(random, [None, "lz4", "zstd"]))
        with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
            writer.write_table(table)
        return ARROW_MEDIA_TYPE, sink.getvalue().to_pybytes()
    # INT96 has no unit, so a first append without nanoseconds would fix microseconds.
    allows_int96 = has_schema or "timestamp[ns]" not in str(pa.struct(rows.schema))
    pq.write_table(
        table,
        sink,
        row_group_size=choose_batch_size(random, len(rows)),
        compression=choose_item(random, ["none", "snappy", "lz4", "zstd"]),
        use_dictionary=choose_item(random, [False, True]),
        data_page_size=choose_item(random, [1024, None]),
        data_page_version=choose_item(random, ["1.0", "2.0"]),
        write_page_checksum=choose_item(random, [False, True]),
        use_deprecated_int96_timestamps=allows_int96 and choose_item(random, [False, True]),
        write_page_index=choose_item(random, [False, True]),
    )
    return "application/vnd.apache.parquet", sink.getvalue().to_pybytes()


def encode_json_lines(random: Generator, rows: pa.RecordBatch) -> bytes:
    text = "\n".join(map(encode_json_value, rows.to_struct_array())).encode()
    codec = choose_item(random, [None, None, "gzip", "zstd"])
    return pa.compress(text, codec, asbytes=True) if codec else text


def encode_json_value(value: pa.Scalar) -> str:
    if not value.is_valid:
        return "null"
    if isinstance(value, pa.StructScalar | pa.MapScalar):
        if isinstance(value, pa.StructScalar):
            members = list(value.items())
        else:
            members = [(entry[0].as_py(), entry[1]) for entry in value.values]
        return "{" + ",".join(f'"{key}":{encode_json_value(item)}' for key, item in members) + "}"
    if isinstance(value, pa.ListScalar):
        return "[" + ",".join(map(encode_json_value, value.values)) + "]"
    if pa.types.is_duration(value.type):
        exponent = {"s": 0, "ms": -3, "us": -6, "ns": -9}[value.type.unit]
        sign = "-" if value.value < 0 else ""
        return f'"{sign}PT{Decimal(abs(value.value)).scaleb(exponent):f}S"'
    if pa.types.is_temporal(value.type):
        return json.dumps(value.cast(pa.string()).as_py())
    item = value.as_py()
    if isinstance(item, bytes):
        raise TypeError("binary values have no documented JSON form")
    if isinstance(item, float):  # As in JavaScript, 80.0 is written as 80.
        return json.dumps(item, allow_nan=False).removesuffix(".0")
    return f"{item:f}" if isinstance(item, Decimal) else json.dumps(item, allow_nan=False)
