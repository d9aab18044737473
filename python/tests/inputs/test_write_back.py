"""Every result can be written back unchanged, in each format, for seeded types and values."""

import csv
import io
import json
import random
import struct
from decimal import Decimal

import pyarrow as pa
import pytest
import urllib3
from harness.cluster import API_KEY

UNITS = ["s", "ms", "us", "ns"]
UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
ZONES = [None, "UTC", "+05:30", "America/New_York"]
# From the year 1 to the year 9999, with a day to spare for a zone.
SECONDS_RANGE = (-62_135_510_400, 253_402_128_000)
TEXTS = ["", "a", " ", "007", "null", 'é,"\n\\', "2024-01-31", "😀", "[1]"]
LEAF_TYPES = [
    *(pa.bool_(), pa.int8(), pa.int32(), pa.int64(), pa.uint16(), pa.uint64()),
    *(pa.float16(), pa.float32(), pa.float64(), pa.string(), pa.binary(), pa.binary(3)),
    *(pa.decimal32(5, 2), pa.decimal64(18, 0), pa.decimal128(15, 15), pa.decimal128(38, 10)),
    *(pa.decimal256(70, 5), pa.date32(), pa.date64()),
    *(pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")),
    *map(pa.duration, UNITS),
    *(pa.timestamp(unit, zone) for unit in UNITS for zone in ZONES),
]


def choose_type(generator, depth):
    kind = generator.choice(["leaf", "list", "struct", "map"]) if depth else "leaf"
    if kind == "leaf":
        return generator.choice(LEAF_TYPES)
    first, second = (choose_type(generator, depth - 1) for _ in range(2))
    if kind == "list":
        return pa.list_(first)
    # The text of a key that is a map would depend on the order of its entries.
    if kind == "struct" or "map<" in str(first):
        return pa.struct({"a": first, "b": second})
    return pa.map_(first, second)


def choose_integer(generator, low, high):
    ordinary = generator.randint(max(low, -999), min(high, 999))
    return generator.choice([low, high, ordinary, generator.randint(low, high)])


def find_range(data_type):
    """Return the least and the greatest integer that stores a value of `data_type`."""
    if pa.types.is_time(data_type):
        return 0, 86_400 * UNITS_PER_SECOND[data_type.unit] - 1
    if pa.types.is_date32(data_type):
        return tuple(seconds // 86_400 for seconds in SECONDS_RANGE)
    if pa.types.is_date64(data_type) or (
        pa.types.is_timestamp(data_type) and data_type.unit != "ns"
    ):
        factor = UNITS_PER_SECOND[getattr(data_type, "unit", "ms")]
        return tuple(seconds * factor for seconds in SECONDS_RANGE)
    if pa.types.is_unsigned_integer(data_type):
        return 0, 2**data_type.bit_width - 1
    return -(2 ** (data_type.bit_width - 1)), 2 ** (data_type.bit_width - 1) - 1


def choose_leaf(generator, data_type):
    if pa.types.is_boolean(data_type):
        return generator.random() < 0.5
    if pa.types.is_string(data_type):
        return generator.choice(TEXTS)
    if pa.types.is_binary(data_type) or pa.types.is_fixed_size_binary(data_type):
        is_fixed = pa.types.is_fixed_size_binary(data_type)
        return generator.randbytes(3 if is_fixed else generator.randrange(3))
    if pa.types.is_decimal(data_type):
        limit = 10**data_type.precision - 1
        return Decimal(f"{choose_integer(generator, -limit, limit)}e-{data_type.scale}")
    if pa.types.is_floating(data_type):
        code = {16: "e", 32: "f", 64: "d"}[data_type.bit_width]
        (value,) = struct.unpack(code, generator.randbytes(data_type.byte_width))
        # JSON has no NaN and no infinity.
        return value if abs(value) < float("inf") else 0.5
    return choose_integer(generator, *find_range(data_type))


def choose_value(generator, data_type, null_fraction=0.15):
    if generator.random() < null_fraction:
        return None
    if pa.types.is_map(data_type):
        keys = [choose_value(generator, data_type.key_type, 0) for _ in range(3)]
        keys = list({repr(key): key for key in keys}.values())[: generator.randrange(3)]
        return [(key, choose_value(generator, data_type.item_type)) for key in keys]
    if pa.types.is_list(data_type):
        return [
            choose_value(generator, data_type.value_type) for _ in range(generator.randrange(3))
        ]
    if pa.types.is_struct(data_type):
        return {field.name: choose_value(generator, field.type) for field in data_type}
    return choose_leaf(generator, data_type)


def encode_csv(rows):
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(rows[0])
    for row in rows:
        writer.writerow(
            each if each is None or isinstance(each, str) else json.dumps(each)
            for each in row.values()
        )
    return output.getvalue()


@pytest.mark.parametrize("seed", range(8))
def test_result_in_each_format_is_written_back_unchanged(cluster, table, seed):
    generator = random.Random(seed)
    types = LEAF_TYPES + [choose_type(generator, 2) for _ in range(30)]
    columns = {
        f"column_{index}": pa.array([choose_value(generator, each) for _ in range(20)], each)
        for index, each in enumerate(types)
    }
    table.add(pa.table({"id": range(20), **columns}))
    query = table.search().select(*columns).consistency("strong").limit(20)
    expected = query.to_arrow()

    def post(route, body, media_type):
        url = f"{cluster.list_urls()[0]}/v1/tables/{table.name}/{route}"
        headers = {"Content-Type": media_type, "Authorization": f"Bearer {API_KEY}"}
        response = urllib3.request("POST", url, body=body, headers=headers)
        assert response.status == 200, response.data
        return response.json()

    def read_json():
        request = {"columns": list(columns), "limit": 20, "consistency": "strong"}
        return post("query", json.dumps(request), "application/json")["rows"]

    def assert_unchanged():
        actual, actual_rows = query.to_arrow(), read_json()
        for name in expected.column_names:
            assert [row[name] for row in actual_rows] == [row[name] for row in rows]
            # JSON does not keep the order of a map's entries.
            if "map<" not in str(expected[name].type):
                assert actual[name] == expected[name], expected[name].type

    rows = read_json()
    table.upsert(expected)
    assert query.to_arrow() == expected
    post("upsert", "\n".join(map(json.dumps, rows)), "application/x-ndjson")
    assert_unchanged()
    # CSV cannot tell an empty string from null.
    names = [name for name in rows[0] if all(row[name] != "" for row in rows)]
    content = encode_csv([{name: row[name] for name in names} for row in rows])
    post("update", content.encode(), "text/csv")
    assert_unchanged()


def test_json_result_keeps_floats_that_are_not_finite(cluster, connection, table):
    floats = pa.array([float("nan"), float("inf"), float("-inf"), 0.5])
    columns = {str(each): floats.cast(each) for each in (pa.float16(), pa.float32(), pa.float64())}
    table.add(pa.table({"id": range(4), **columns}))
    output = cluster.run_command("query", table.name, f"--columns={','.join(columns)}", "--json")
    rows = json.loads(output)["rows"]
    for target in (table, connection.create_table(f"{table.name}-copy")):
        url = f"{cluster.list_urls()[0]}/v1/tables/{target.name}/upsert"
        headers = {"Content-Type": "application/x-ndjson", "Authorization": f"Bearer {API_KEY}"}
        urllib3.request("POST", url, body="\n".join(map(json.dumps, rows)), headers=headers)
        stored = target.search().select(*columns).consistency("strong").to_arrow()
        assert {repr(stored[name].to_pylist()) for name in columns} == {repr(floats.to_pylist())}
