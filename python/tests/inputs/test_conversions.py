"""A value of another type than its column is converted exactly, or refused."""

import datetime
import math
import subprocess
import sys
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import stagedex
from stagedex._column_types import StoredType, find_stored_types
from stagedex._rows import group_batches, read_batches

NOON = datetime.datetime(2026, 1, 2, 12, tzinfo=datetime.UTC)
SIZE_TYPE = pa.struct({"width": pa.int64(), "height": pa.int64()})
COUNTS_TYPE = pa.map_(pa.string(), pa.int64())
# Each item nests a type, and a value of it.
NESTINGS = {
    "column": (lambda data_type: data_type, lambda value: value),
    "list": (pa.list_, lambda value: [value, None]),
    "struct": (lambda data_type: pa.struct({"Map(": data_type}), lambda value: {"Map(": value}),
    "map": (lambda data_type: pa.map_(pa.int8(), data_type), lambda value: [(2, value), (1, None)]),
}
ROW_FACTORIES = [list, lambda rows: pd.DataFrame(rows, dtype=object)]


def read_values(table):
    return table.search().select("value").limit(100).to_arrow()["value"].to_pylist()


def add_values(table, values, data_type):
    table.add(pa.table({"id": range(len(values)), "value": pa.array(values, data_type)}))


@pytest.mark.parametrize("nesting", NESTINGS)
@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.binary(3), b"a\0\0"),
        (pa.decimal256(60, 10), Decimal("1" * 50 + ".0000000001")),
        (pa.decimal256(60, 10), Decimal("1E-10")),
        (pa.date64(), NOON.date()),
        (COUNTS_TYPE, []),
        (COUNTS_TYPE, [("b", 2**60 + 1), ("", None)]),
        (pa.map_(pa.int64(), pa.float32()), [(2**60 + 1, math.nan), (1, None), (2, 0.1)]),
        (pa.map_(pa.float64(), pa.bool_()), [(math.inf, True), (-math.inf, None)]),
        (pa.map_(pa.binary(2), SIZE_TYPE), [(b"ab", {"width": 2**60 + 1}), (b"cd", None)]),
        (pa.map_(pa.timestamp("us", "Asia/Tokyo"), pa.date32()), [(NOON, NOON.date())]),
        (pa.map_(pa.string(), pa.timestamp("ms", "Asia/Tokyo")), [("a", NOON), ("b", None)]),
    ],
    ids=str,
)
def test_result_is_written_back_unchanged(table, data_type, value, nesting):
    nest_type, nest_value = NESTINGS[nesting]
    add_values(table, [nest_value(value), None, nest_value(None)], nest_type(data_type))
    query, expected = table.search().select("value"), repr(read_values(table))
    for rows in (
        query.to_list(),
        query.to_pandas(),
        query.to_polars(),
        query.to_polars().to_dicts(),
    ):
        table.upsert(rows)
        assert repr(read_values(table)) == expected


@pytest.mark.parametrize("nesting", NESTINGS)
@pytest.mark.parametrize(
    ("data_type", "conversion", "invalid_values"),
    [
        (pa.binary(2), (bytearray(b"ab"), b"ab"), [b"", b"a", b"abc", "ab"]),
        (
            pa.time32("s"),
            ("09:30:00", datetime.time(9, 30)),
            ["", "0930", "09:30:00.5", "23:59:60", "24:00:00", "09:30:00+01:00"],
        ),
        (
            pa.decimal128(4, 2),
            ("-1.5e1", Decimal(-15)),
            ["", "-", "1.005", "100", "1e-3", "NaN", "1,5", "1_0"],
        ),
        (
            pa.duration("ms"),
            ("-PT1.5S", datetime.timedelta(seconds=-1.5)),
            ["", "5", "PT0.0001S", "P1M", f"PT{2**63}S"],
        ),
        (
            pa.timestamp("us", "UTC"),
            ("2026-01-02T17:59:00+05:59", NOON),
            ["2026-01-02T12:00:00+05:99", "2026-01-02 12:00:00 -0060 "],
        ),
        (
            COUNTS_TYPE,
            ({"value": None, "key": 1}, [("value", None), ("key", 1)]),
            [
                [("a", 1), ("a", 2)],
                [(None, 1)],
                [("a", 1), (None, 2)],
                [{"key": "a", "value": 1}, None],
                [None],
                [("a", 1, 2)],
                ["ab"],
                {"a": 1.5},
                {1: 1},
                [{"key": "a", "value": 1, "other": 2}],
            ],
        ),
        (
            pa.map_(pa.decimal128(4, 2), SIZE_TYPE),
            ({"1": {"height": 2}}, [(1, {"width": None, "height": 2})]),
            [{"1.0": None, "1.00": None}, {"1": {"depth": 1}}],
        ),
        (
            pa.date64(),
            (datetime.datetime(1969, 1, 2), datetime.date(1969, 1, 2)),
            [datetime.datetime(1969, 1, 2, microsecond=1), NOON],
        ),
        (pa.map_(pa.date32(), pa.int8()), ({}, []), [{"": 1}]),
    ],
    ids=str,
)
def test_object_is_converted_or_refused(table, data_type, conversion, invalid_values, nesting):
    nest_type, nest_value = NESTINGS[nesting]
    value, expected = map(nest_value, conversion)
    add_values(table, [None], nest_type(data_type))
    for index, create_rows in enumerate(ROW_FACTORIES):
        for _ in range(2):
            table.add(create_rows([{"id": 1, "value": value}]), idempotency_key=str(index))
        for invalid_value in invalid_values:
            with pytest.raises(stagedex.InvalidInputError, match=r"column .value."):
                table.add(create_rows([{"id": 2, "value": nest_value(invalid_value)}]))
    assert read_values(table) == [None, expected, expected]


@pytest.mark.parametrize("nesting", NESTINGS)
def test_typed_struct_needs_the_fields_of_its_column_in_order(table, nesting):
    nest_type, nest_value = NESTINGS[nesting]
    values = [None, nest_value({"width": 1, "height": 2})]
    add_values(table, values, nest_type(SIZE_TYPE))
    add_values(table, values, nest_type(SIZE_TYPE))
    with pytest.raises(stagedex.InvalidInputError, match="the type is"):
        add_values(table, values, nest_type(pa.struct(SIZE_TYPE.fields[::-1])))
    for names in (["height"], ["height", "depth"], ["height", "height"], ["height", "width", "x"]):
        data_type = pa.struct([(name, pa.int64()) for name in names])
        with pytest.raises(stagedex.InvalidInputError, match="the type is"):
            add_values(table, values, nest_type(data_type))
    assert read_values(table) == [None, None, values[1], values[1]]


@pytest.mark.parametrize("create_rows", [pl.DataFrame, pa.Table.from_pylist])
def test_typed_struct_that_lacks_a_field_is_refused(table, create_rows):
    values = [{"a": 1, "b": 2, "c": None}] * 2
    add_values(table, values, pa.struct(dict.fromkeys("abc", pa.int64())))
    rows = create_rows([{"id": 0, "value": {"a": 8}}, {"id": 1, "value": {"b": 9}}])
    for write_rows in (table.update, table.upsert):
        with pytest.raises(stagedex.InvalidInputError, match="the type is"):
            write_rows(rows)
    assert read_values(table) == values


@pytest.mark.parametrize("create_rows", [pd.DataFrame, list])
def test_field_that_all_rows_lack_is_omitted(table, create_rows):
    add_values(table, [{"size": {"width": 1, "height": 2}}] * 4, pa.struct({"size": SIZE_TYPE}))
    values = [{"size": {"height": 4}}, {"size": {"height": None}}, {"size": None}, None]
    rows = [{"id": key, "value": value} for key, value in enumerate(values)]
    with pytest.raises(stagedex.InvalidInputError, match="omits"):
        table.upsert(create_rows(rows))
    table.upsert(create_rows([rows[3], {**rows[0], "id": 4}]))
    table.update(create_rows(rows))
    assert read_values(table) == [
        {"size": {"width": 1, "height": 4}},
        {"size": {"width": 1, "height": None}},
        *values[2:],
        {"size": {"width": None, "height": 4}},
    ]


def test_only_dicts_in_a_list_may_lack_a_field(table):
    add_values(table, [[{"width": 1, "height": 2}]], pa.list_(SIZE_TYPE))
    rows = [{"id": 0, "value": [{"height": 4}]}]
    with pytest.raises(stagedex.InvalidInputError, match="the type is"):
        table.update(pa.Table.from_pylist(rows))
    table.update(pd.DataFrame(rows))
    table.add(pd.DataFrame(rows))
    assert read_values(table) == [[{"width": None, "height": 4}]] * 2


def test_maps_of_several_batches_keep_their_rows(table):
    add_values(table, [None], pa.map_(pa.binary(5), pa.struct({"b": COUNTS_TYPE, "a": pa.int32()})))
    rows = [
        {"id": key, "value": [(b"%05d" % key, {"a": key, "b": [("c", key)]})][: key % 3]}
        for key in range(1, 20_000)
    ]
    table.add(pd.DataFrame(rows))
    assert table.search().select("value").offset(1).limit(len(rows)).to_list() == rows


def test_map_paths_have_unescaped_names():
    map_type = 'Map("entries": non-null Struct("key": non-null Int8, "value": Int8), unsorted)'
    column_type = rf'Struct("at": Timestamp(s, "UTC"), "\"\\n\n\u{{301}})": List({map_type}))'
    assert find_stored_types(column_type) == {
        ("at",): StoredType.ZONED_TIMESTAMP,
        ('"\\n\n\u0301)', None): StoredType.MAP,
    }


@pytest.mark.parametrize("offset", ["+05:99", "-0060"])
def test_filter_refuses_an_offset_of_over_59_minutes(table, offset):
    table.add([{"id": 1, "value": NOON}])
    for prefix in ("", "TIMESTAMP"):
        with pytest.raises(stagedex.InvalidInputError, match="59 minutes"):
            table.delete(f"value > {prefix} '2020-01-01T00:00:00{offset}'")


def test_type_with_an_offset_of_over_59_minutes_is_refused(table):
    with pytest.raises(stagedex.InvalidInputError, match="not supported"):
        add_values(table, [[0]], pa.list_(pa.timestamp("s", "+05:99")))


def test_string_with_an_offset_of_over_59_minutes_is_inferred_as_text(table):
    table.add([{"id": 1, "value": "2026-01-02T12:00:00+05:99"}])
    assert read_values(table) == ["2026-01-02T12:00:00+05:99"]


@pytest.mark.parametrize("time", [NOON.replace(tzinfo=None), NOON.replace(hour=0)])
def test_date_literal_with_a_time_or_a_zone_is_refused(table, time):
    add_values(table, [NOON], pa.timestamp("s", "Asia/Tokyo"))
    with pytest.raises(stagedex.InvalidInputError, match="time of day or a zone"):
        table.delete("value < DATE ?", time)
    with pytest.raises(stagedex.InvalidInputError, match="time of day or a zone"):
        table.delete("value < DATE32 ?", time)
    assert table.delete("value < TIMESTAMP ?", time)["row_count"] == 0
    assert table.delete("value > DATE ?", datetime.datetime(2026, 1, 2))["row_count"] == 1


@pytest.mark.parametrize(
    "template", ["{}", "row({}, 1)", "MAP([1], [struct_pack(a := [array_value({})])])"]
)
def test_duckdb_type_that_its_export_changes_is_refused(table, template):
    with duckdb.connect() as connection:

        def add_value(value):
            table.add(connection.sql(f"SELECT 1 AS id, {template.format(value)} AS value"))

        for value in ("1::UHUGEINT", "'12:00:00+05'::TIMETZ", "'101'::BIT", "'1'::BIGNUM"):
            with pytest.raises(stagedex.InvalidInputError, match="DuckDB exports"):
                add_value(value)
        add_value("1::HUGEINT")
        connection.sql("SET arrow_lossless_conversion = true")
        with pytest.raises(stagedex.InvalidInputError, match="DuckDB exports"):
            add_value("1::HUGEINT")


@pytest.mark.parametrize("nesting", NESTINGS)
@pytest.mark.parametrize("data_type", [pa.duration("s"), pa.timestamp("s", "+05:30")], ids=str)
def test_polars_result_does_not_wrap_seconds(table, data_type, nesting):
    nest_type, nest_value = NESTINGS[nesting]
    add_values(table, [nest_value(2**63 - 1)], nest_type(data_type))
    with pytest.raises(ValueError, match="out of bounds"):
        table.search().select("value").to_polars()


def test_split_batch_keeps_strings_whose_first_offset_is_not_zero(table):
    texts = pa.array([str(key) * 2**20 for key in range(10)])
    _, offsets, data = texts.buffers()
    shifted = pa.Array.from_buffers(pa.string(), 9, [None, offsets.slice(4), data])
    table.add(pa.table({"id": range(9), "value": shifted}))
    assert pa.array(read_values(table)).equals(texts[1:])


def test_pyarrow_that_shifts_such_strings_is_refused():
    program = "import pyarrow; pyarrow.__version__ = '20.0.0'; import stagedex"
    command = [sys.executable, "-B", "-c", program]
    result = subprocess.run(command, capture_output=True, check=False, timeout=120)
    assert b"needs pyarrow>=21" in result.stderr


@pytest.mark.parametrize("names", [["value"], ["id", "value"], ["value", "id"]])
def test_named_index_keeps_integers_beside_a_null(table, names):
    values = [2**60 + 1, None, 2**60 + 1]
    frame = pd.DataFrame({"id": [1, 2, 3], "value": values}, dtype=object).set_index(names)
    table.add(frame)
    assert read_values(table) == values


def test_categorical_times_are_sent_with_their_zone():
    times = pd.CategoricalIndex(pd.to_datetime([NOON, None]).tz_convert("Asia/Tokyo"))
    (batch,) = read_batches(pd.DataFrame({"value": times}, index=times), list)
    assert [field.type.tz for field in batch.schema] == ["Asia/Tokyo"] * 2
    assert [column.to_pylist() for column in batch.columns] == [[NOON, None]] * 2


@pytest.mark.parametrize("nesting", NESTINGS)
@pytest.mark.parametrize("day_count", [2**31 - 1, -719_163])
def test_date_beyond_the_years_of_python_is_returned(table, day_count, nesting):
    nest_type, nest_value = NESTINGS[nesting]
    add_values(table, [nest_value(day_count), None], nest_type(pa.date32()))
    query, expected = table.search().select("value"), nest_value(np.datetime64(day_count, "D"))
    assert [row["value"] for row in query.to_list()] == [expected, None]
    assert query.to_pandas()["value"][0] == expected


@pytest.mark.parametrize("day_count", [2**31 - 1, 2_932_897])
def test_distant_date_of_a_pandas_result_is_written_back_as_a_date(table, day_count):
    table.add([{"id": 1, "value": NOON.date()}])
    add_values(table, [day_count], pa.date32())
    query = table.search().where("id = 0").select("value")
    expected = query.to_arrow()
    table.upsert(query.to_pandas())
    assert query.to_arrow().equals(expected)


@pytest.mark.parametrize("first_name", ["day", 1])
def test_index_levels_with_integer_names_keep_their_values(table, first_name):
    row = {"id": 7, first_name: NOON.date(), 0: "red"}
    frame = pd.DataFrame([row]).set_index([first_name, 0])
    table.add(frame)
    expected = {str(name): value for name, value in row.items()}
    assert table.search().select(list(expected)).to_list() == [expected]
    assert frame.index.names == [first_name, 0]


def test_index_level_with_a_null_equals_its_column(table):
    table.add(pd.MultiIndex.from_tuples([(1, 10), (2, None)], names=["id", "value"]).to_frame())
    assert read_values(table) == [10, None]


@pytest.mark.parametrize("label", [pd.Timestamp(1), pd.Timedelta(1), pd.Interval(0, 1)], ids=str)
def test_named_object_index_is_sent_like_a_typed_one(label):
    indexes = [pd.Index([label], dtype=dtype, name="value") for dtype in (object, None)]
    (actual,), (expected,) = (
        read_batches(pd.DataFrame({"id": [1]}, each), list) for each in indexes
    )
    assert actual.equals(expected)


def test_batch_without_nbytes_is_measured_by_its_buffers():
    class ViewBatch:
        @property
        def nbytes(self):
            raise pa.ArrowTypeError("pyarrow 21 has no nbytes for string_view")

        def get_total_buffer_size(self):
            return 5

    assert list(map(len, group_batches([ViewBatch()] * 3, 10))) == [2, 1]


@pytest.mark.parametrize("names", [["width", "height"], ["height", "width"]])
@pytest.mark.parametrize("is_list", [False, True])
def test_nested_period_is_refused(table, names, is_list):
    add_values(table, [None], pa.list_(SIZE_TYPE) if is_list else SIZE_TYPE)
    values = pa.StructArray.from_arrays([pa.array(pd.Series([pd.Period("2024-01")])), [1]], names)
    values = pa.ListArray.from_arrays([0, 1], values) if is_list else values
    with pytest.raises(stagedex.InvalidInputError, match="to_timestamp"):
        table.add(pa.table({"id": [1], "value": values}))


@pytest.mark.parametrize(
    "nest_array",
    [
        lambda array: array,
        lambda array: pa.StructArray.from_arrays([array], ["matrix"]),
        lambda array: pa.ListArray.from_arrays(range(len(array) + 1), array),
    ],
)
def test_keyed_add_keeps_sliced_nested_fixed_size_lists(table, nest_array):
    rows = pa.FixedSizeListArray.from_arrays(pa.array(range(60)), 3)
    values = nest_array(pa.FixedSizeListArray.from_arrays(rows, 2)[1:])[2:6]
    table.add(pa.table({"id": range(4), "value": values}), idempotency_key="load")
    assert read_values(table) == values.to_pylist()


@pytest.mark.parametrize(("float_type", "scale"), [(pa.float64(), 18), (pa.float32(), 9)])
def test_float_column_takes_prices_of_a_decimal_type_with_a_large_scale(table, float_type, scale):
    texts = pa.array([f"{cents / 100:.2f}" for cents in range(2500)])
    table.add(pa.table({"id": [-1], "price": pa.array([0.5], float_type)}))
    table.add(pa.table({"id": range(2500), "price": texts.cast(pa.decimal128(38, scale))}))
    prices = table.search().where("id >= 0").select("price").limit(2500).to_arrow()["price"]
    assert prices.combine_chunks() == texts.cast(float_type)
    long_price = pa.array(["123456789012.123456789"]).cast(pa.decimal128(38, scale))
    with pytest.raises(stagedex.InvalidInputError, match="price"):
        table.add(pa.table({"id": [-2], "price": long_price}))
