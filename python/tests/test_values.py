"""A Python value is stored, returned and bound as it is, or refused."""

import collections
import datetime
import fractions
import itertools
import math
import random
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
