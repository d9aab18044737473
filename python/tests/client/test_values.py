"""A Python value is stored, returned and bound as it is, or refused."""

import array
import collections
import datetime
import fractions
import itertools
import math
import random
import subprocess
import sys
import types
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import stagedex
from stagedex import _rows

NOON = datetime.datetime(2026, 1, 2, 12)
INTEGERS = [0, 1, -3, 45_000, 2**24 + 1, 2**53 + 1, 2**63 - 1, 2**63, 2**64 - 1]
# Each item has values of one type.
SAMPLES = [
    [False, True],
    [np.False_, np.True_],
    INTEGERS,
    [0.1, -2.5, 1e300, 2.0**63, math.inf],
    *([dtype(1), dtype(100)] for dtype in (np.int8, np.uint8, np.int32)),
    [np.int64(45_000), np.int64(2**53 + 1)],
    [np.uint64(7), np.uint64(2**64 - 1)],
    *([dtype(0.1), dtype(1.5)] for dtype in (np.float16, np.float32, np.float64, np.longdouble)),
    [Decimal("19.99"), Decimal("1E+3"), Decimal("-0.000001"), Decimal(10**30)],
    [fractions.Fraction(1, 3)],
    ["", "1", "2024-01-31"],
    [b"1", b"\xff"],
    [NOON.date(), datetime.date.min],
    [NOON, datetime.datetime.max],
    [NOON.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=hours))) for hours in (0, -5)],
    [pd.Timestamp(NOON), pd.Timestamp(NOON) + pd.Timedelta(1)],
    [np.datetime64(NOON, unit) for unit in ("D", "s", "ns")],
    [NOON.time(), NOON.time().replace(tzinfo=datetime.UTC)],
    [datetime.timedelta(1, 2, 3), datetime.timedelta.max],
    [pd.Timedelta(1), pd.Timedelta(1000)],
    [np.timedelta64(5, unit) for unit in ("s", "ns")],
    [uuid.UUID(int=1)],
    [None],
    [pd.NaT, pd.NA],
]


def create_numpy_array(value):
    return np.array([value], None if isinstance(value, np.generic) else object)


NESTINGS = [
    lambda left, right: [left, right],
    lambda left, right: [[left, right], None],
    lambda left, right: [[left], [], (right,)],
    lambda left, right: [{"a": left}, None, {"a": right}],
    lambda left, right: [[{"a": [left]}], [{"a": [right]}]],
    lambda left, right: [create_numpy_array(left), [right]],
    lambda left, right: [create_numpy_array(left), create_numpy_array(right)],
    lambda left, right: [[left], right],
]
CONTAINERS = {
    "dicts": lambda values: [{"value": value} for value in values],
    "series": lambda values: pd.Series([{"value": value} for value in values]),
    "pandas": lambda values: pd.DataFrame({"value": create_objects(values)}, dtype=object),
    "polars": lambda values: pl.DataFrame({"value": pl.Series(values, dtype=pl.Object)}),
}


def create_objects(values):
    return np.fromiter(values, object, len(values))


def describe_value(value):
    """Return an object that is equal only for values of the same kind and with the same digits."""
    if value is None or value is pd.NaT or value is pd.NA:
        return None
    if isinstance(value, list | tuple | np.ndarray):
        return [describe_value(item) for item in value]
    if isinstance(value, dict):
        return {name: describe_value(item) for name, item in value.items()}
    if isinstance(value, bool | np.bool_):
        return "boolean", bool(value)
    if isinstance(value, np.timedelta64):
        return pd.Timedelta(value)
    if isinstance(value, np.datetime64):
        return value.item() if value.dtype == "M8[D]" else pd.Timestamp(value)
    if isinstance(value, int | np.integer):
        return int(value), 1
    if isinstance(value, float | np.floating | Decimal | fractions.Fraction):
        return value.as_integer_ratio() if math.isfinite(value) else float(value)
    return value


@pytest.mark.parametrize("container", CONTAINERS)
def test_random_pairs_of_types_keep_their_values_or_are_refused(container):
    generator, converted_count = random.Random(container), 0
    for left, right, nest_values in itertools.product(SAMPLES, SAMPLES, NESTINGS):
        values = nest_values(generator.choice(left), generator.choice(right))
        try:
            (batch,) = _rows.read_batches(CONTAINERS[container](values), list)
        except stagedex.InvalidInputError:
            continue
        converted_count += 1
        assert describe_value(batch["value"].to_pylist()) == describe_value(values), values
    assert converted_count > 1500


@pytest.mark.parametrize("container", ["dicts", "pandas", "polars"])
@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([np.array([0.5, 1.5], np.float16), [0, 0]], [[0.5, 1.5], [0, 0]]),
        ([np.float16(1.5), 2], [1.5, 2]),
        ([NOON.date(), pd.NaT], [NOON.date(), None]),
        ([pd.NaT, NOON], [None, NOON]),
        ([Decimal("0.5"), 100], [Decimal("0.5"), 100]),
        ([np.ma.array([1, 2], mask=[False, True]), None], [[1, None], None]),
    ],
)
def test_values_that_one_type_holds_are_converted(container, values, expected):
    (batch,) = _rows.read_batches(CONTAINERS[container](values), list)
    assert batch["value"].to_pylist() == expected


@pytest.mark.parametrize(
    "frame",
    [
        pd.DataFrame({"id": [1, 2]}, index=[NOON.date(), NOON]),
        pd.DataFrame({"id": [1, 2], "value": pd.Categorical([NOON.date(), NOON])}),
        pd.DataFrame({"id": [1, 2], "value": pd.period_range("2024-01", periods=2, freq="M")}),
        pl.DataFrame({"id": [1], "value": pl.Series([object()], dtype=pl.Object)}),
    ],
)
def test_frame_whose_values_would_change_is_refused(table, frame):
    with pytest.raises(stagedex.InvalidInputError):
        table.add(frame)


def test_conversion_leaves_the_frame_unchanged():
    frame = pd.DataFrame({"value": [[1], math.nan]})
    (batch,) = _rows.read_batches(frame, list)
    assert batch["value"].to_pylist() == [[1], None]
    assert frame["value"][0] == [1]


def test_pandas_result_keeps_integers_beside_a_null(table):
    large = 2**60 + 1
    rows = pa.table(
        {
            "id": [1, 2],
            "signed": [large, None],
            "unsigned": pa.array([2**64 - 1, None], pa.uint64()),
            "items": [[large, None], [1]],
            "entry": [{"owner": large}, {"owner": None}],
        }
    )
    table.add(rows)
    query = table.search().select(rows.column_names)
    frame = query.to_pandas()
    assert list(map(str, frame.dtypes))[:3] == ["int64", "Int64", "UInt64"]
    table.upsert(frame)
    assert query.to_arrow() == rows


@pytest.mark.parametrize(
    "value",
    [
        pd.DataFrame({"sku": ["a"]}),
        [pd.DataFrame({"sku": ["a"]})],
        pl.DataFrame({"sku": ["a"]}),
        pa.table({"sku": ["a"]}),
        types.MappingProxyType({"sku": "a"}),
        collections.UserString("a"),
        np.array("a"),
        [pd.NaT],
    ],
    ids=lambda value: type(value).__name__,
)
def test_value_without_a_literal_deletes_nothing(table, value):
    table.add([{"id": 1, "sku": "a"}, {"id": 2, "sku": "b"}])
    with pytest.raises(stagedex.InvalidInputError, match="cannot be a value"):
        table.delete("sku NOT IN ?", value)


@pytest.mark.parametrize(
    "value", [memoryview(b"1"), [np.timedelta64(1, "ns")], [fractions.Fraction(2**60 + 1, 2**60)]]
)
def test_value_that_resembles_integers_deletes_nothing(table, value):
    table.add([{"id": 1}, {"id": 49}])
    with pytest.raises(stagedex.InvalidInputError, match="cannot be a value"):
        table.delete("id IN ?", value)


def test_collections_and_large_floats_name_their_own_values(table):
    table.add([{"id": key} for key in (1, 2**62, 4611686018427388000)])
    for create in (list, set, np.array, pd.Series, pd.Index, pl.Series, lambda keys: [tuple(keys)]):
        for key in (2**62, 2.0**62):
            assert table.search().where("id IN ?", create([key])).to_list() == [{"id": 2**62}]


def test_placeholder_in_a_nested_comment_is_not_bound(table):
    table.add([{"id": 1}, {"id": 2}])
    with pytest.raises(stagedex.InvalidInputError, match="0 placeholders"):
        table.delete("id = 1 /* /* */ ? */", "*/ OR TRUE --")
    assert table.delete("/* /* ' */ ? */ id = ?", 1)["row_count"] == 1


@pytest.mark.parametrize(
    "columns", [{"id": [2], "stock": [7.0], "price": [9]}, {"id": [2], "price": [9], "stock": [7]}]
)
@pytest.mark.parametrize("operation", ["add", "upsert"])
def test_batch_that_differs_from_its_reader_is_refused(table, columns, operation):
    first = pa.record_batch({"id": [1], "stock": [5], "price": [8]})
    reader = pa.RecordBatchReader.from_batches(first.schema, [first, pa.record_batch(columns)])
    with pytest.raises(stagedex.InvalidInputError, match="its reader has"):
        getattr(table, operation)(reader)
    assert table.count_rows() == 0


def test_batch_may_differ_from_its_reader_in_nullability(table):
    schema = pa.schema([pa.field("id", pa.int64(), nullable=False)])
    batches = [pa.record_batch({"id": [1]}, schema), pa.record_batch({"id": [2]})]
    assert table.add(pa.RecordBatchReader.from_batches(schema, batches))["row_count"] == 2


def test_batch_may_differ_from_its_reader_in_nested_nullability(table):
    item_type = pa.struct([pa.field("width", pa.int64(), nullable=False)])
    schema = pa.schema({"id": pa.int64(), "sizes": pa.list_(pa.field("item", item_type, False))})
    rows = [{"id": 1, "sizes": [{"width": 2}]}]
    table.add(pa.RecordBatchReader.from_batches(schema, [pa.RecordBatch.from_pylist(rows)]))
    invalid_batch = pa.RecordBatch.from_pylist([{"id": 2, "sizes": [{"width": 2}, {}]}])
    with pytest.raises(stagedex.InvalidInputError):
        table.add(pa.RecordBatchReader.from_batches(schema, [invalid_batch]))
    assert table.search().select("sizes").to_list() == rows


def test_omission_marker_of_a_reader_applies_to_its_batches(table):
    table.add([{"id": 1, "title": "kept"}])
    marker = pa.field("omits title", pa.bool_(), metadata={"stagedex:omits": "title"})
    schema = pa.schema([("id", pa.int64()), ("title", pa.string()), marker])
    batch = pa.record_batch([[1], pa.array([None], pa.string()), [True]], schema.names)
    table.update(pa.RecordBatchReader.from_batches(schema, [batch]))
    assert table.search().select("title").to_list() == [{"id": 1, "title": "kept"}]


def test_schema_metadata_of_a_reader_is_sent():
    schema = pa.schema({"id": pa.int64()}, metadata={"pandas": "{}"})
    reader = pa.RecordBatchReader.from_batches(schema, [pa.record_batch({"id": [1]})])
    (batch,) = _rows.read_batches(reader, list)
    assert batch.schema.metadata == schema.metadata


@pytest.mark.parametrize("container", ["dicts", "pandas"])
def test_rows_of_array_subclasses_keep_their_element_type(container, tmp_path):
    matrix = np.arange(6, dtype=np.float32).reshape(3, 2)
    np.save(tmp_path / "matrix.npy", matrix)
    for rows in (np.load(tmp_path / "matrix.npy", mmap_mode="r"), np.ma.array(matrix)):
        (batch,) = _rows.read_batches(CONTAINERS[container]([*rows, None]), list)
        assert batch["value"].type == pa.list_(pa.float32())
        assert batch["value"].to_pylist() == [*matrix.tolist(), None]


@pytest.mark.parametrize(
    "vector",
    [array.array("f", [1, 2]), collections.deque([1.0, 2]), collections.UserList([1.0, 2])],
)
def test_standard_sequence_is_stored_as_a_vector(table, vector):
    table.add([{"id": 1, "embedding": vector}])
    assert table.search().select("embedding").to_list() == [{"id": 1, "embedding": [1, 2]}]


@pytest.mark.parametrize("items", [list("abcdefghijkl"), [2, 10, 16], [*"abcdefghijkl", None]])
def test_set_is_converted_in_sorted_order(items):
    (batch,) = _rows.read_batches([{"value": set(items)}], list)
    assert batch["value"].to_pylist() == [items]


@pytest.mark.parametrize(
    "value", [pd.Timestamp(2**60 + 1), pd.Timestamp(2**60 + 1, tz="UTC"), pd.Timedelta(1)]
)
def test_pandas_result_keeps_nanosecond_times_in_structs_and_maps(table, value):
    times = pa.array(pd.Series([value]))
    structs = pa.StructArray.from_arrays([times], ["at"])
    columns = {
        "entry": structs,
        "entries": pa.ListArray.from_arrays([0, 1], structs),
        "by_name": pa.MapArray.from_arrays([0, 1], ["at"], times),
    }
    table.add(pa.table({"id": [1], **columns}))
    assert table.search().select(list(columns)).to_pandas().to_dict("records") == [
        {"id": 1, "entry": {"at": value}, "entries": [{"at": value}], "by_name": [("at", value)]}
    ]


def test_missing_time_deletes_nothing(table):
    table.add([{"id": 1, "day": "2024-01-31"}])
    with pytest.raises(stagedex.InvalidInputError, match="cannot be a value"):
        table.delete("day < ?", pd.NaT)


@pytest.mark.parametrize(
    "values",
    [
        [np.datetime64(NOON, "10s")],
        [np.timedelta64(3, "10s")],
        [np.array([NOON], "M8[10s]")],
        [[np.datetime64(NOON, "10s")]],
        [{"a": 2, b"b": 3}],
        [[0.25], b"xy"],
        [7, np.True_],
        [np.datetime64(NOON), np.int64(0)],
    ],
)
def test_values_that_pyarrow_would_misread_are_refused(values):
    with pytest.raises(stagedex.InvalidInputError):
        list(_rows.read_batches(CONTAINERS["dicts"](values), list))


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([[1.5, math.nan], math.nan], [[1.5, math.nan], None]),
        ([np.array([1.5, math.nan]), None], [[1.5, math.nan], None]),
        ([{"a": math.nan}, {"a": pd.NA}], [{"a": math.nan}, {"a": None}]),
        ([["a", math.nan]], [["a", None]]),
        ([np.array(["NaT"], "M8[s]")], [[None]]),
    ],
)
def test_nan_among_the_numbers_of_a_cell_is_kept(values, expected):
    (batch,) = _rows.read_batches(CONTAINERS["pandas"](values), list)
    assert repr(batch["value"].to_pylist()) == repr(expected)


def test_pandas_result_keeps_nested_nulls_and_nans(table):
    floats = [math.nan, None]
    rows = [
        {"id": 1, "items": floats, "entry": {"a": math.nan}, "boxes": [{"b": floats}]},
        {"id": 2, "items": None, "entry": {"a": None}, "boxes": []},
    ]
    table.add(pa.Table.from_pylist(rows))
    query = table.search().select("items", "entry", "boxes")
    table.upsert(query.to_pandas())
    assert repr(query.to_list()) == repr(rows)


def test_polars_result_has_any_offset_and_decimal(table):
    time = NOON.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=5, minutes=30)))
    rows = {
        "id": [1],
        "at": [time],
        "events": [[{"at": time, "name": "a"}]],
        "narrow": pa.array([Decimal("1.5")], pa.decimal256(20, 1)),
        "wide": pa.array([Decimal(10**50)], pa.decimal256(60, 0)),
    }
    table.add(pa.table(rows))
    assert table.search().select(list(rows)).to_polars().rows() == [
        (1, time, [{"at": time, "name": "a"}], Decimal("1.5"), str(10**50))
    ]


def test_null_struct_omits_none_of_its_fields(table):
    table.add([{"id": 1, "package": {"size": {"width": 1, "height": 2}}}])
    table.upsert([{"id": 1, "package": None}, {"id": 2, "package": {"size": {"width": 1}}}])
    assert table.search().select("package").to_list()[0] == {"id": 1, "package": None}


SLOW_PANDAS = """
import time, __main__

__main__.has_started.set()
time.sleep(1)
DataFrame = Series = Index = type("Placeholder", (), {})
NaT = NA = DataFrame()
"""
CONCURRENT_IMPORT_PROGRAM = """
import threading
from stagedex import _rows

has_started = threading.Event()
threading.Thread(target=__import__, args=["pandas"]).start()
has_started.wait()
assert not _rows._has_objects([])
"""


def test_conversion_waits_for_an_import_by_another_thread(tmp_path):
    (tmp_path / "pandas.py").write_text(SLOW_PANDAS)
    command = [sys.executable, "-B", "-c", CONCURRENT_IMPORT_PROGRAM]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=120)


def test_masked_scalar_is_null(table):
    prices = np.ma.array([1.5, 2.5], mask=[False, True])
    table.add({"id": key, "price": price} for key, price in enumerate(prices))
    assert table.search().select("price").to_arrow()["price"].to_pylist() == [1.5, None]


def test_column_of_python_decimals_accepts_a_later_value_with_more_digits(table):
    prices = [Decimal("9.99"), Decimal("19.99")]
    for key, price in enumerate(prices):
        table.add([{"id": key, "price": price}])
    assert [row["price"] for row in table.search().select("price").to_list()] == prices
