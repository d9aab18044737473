"""An unnamed pandas index, which may hold labels or row numbers."""

import datetime
import math
import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import stagedex

from inputs.test_input_types import post_body, read_column

LABELS = [900_000_017, 700_000_003, 800_000_000]
COLUMN = "__index_level_0__"
PARQUET = "application/vnd.apache.parquet"


def create_frame(index, price=0):
    return pd.DataFrame({"id": [1, 2, 3], "price": price}, index=index)


def test_ids_and_row_numbers_are_the_same_input():
    ids = pd.DataFrame(index=LABELS).assign(id=[4, 5, 6])
    row_numbers = pd.DataFrame(index=pd.RangeIndex(10**9)).take(LABELS).assign(id=[4, 5, 6])
    assert pa.Table.from_pandas(ids).equals(pa.Table.from_pandas(row_numbers), check_metadata=True)


@pytest.mark.parametrize("operation", ["add", "upsert", "update"])
@pytest.mark.parametrize(
    "index",
    [
        [2, 0, 1],
        pd.RangeIndex(2, -1, -1),
        [1.0, 0.0, math.nan],
        [None] * 3,
        pd.Index([2, 0, 1], dtype="float32"),
        pd.CategoricalIndex([2, 0, 1]),
        pd.CategoricalIndex([2.0, 0.0, 1.0]),
        pd.CategoricalIndex([None] * 3),
        pd.MultiIndex.from_arrays([[2, 0, 1], [1, 2, 3]], names=[None, "id"]),
    ],
)
def test_unnamed_index_needs_the_argument_if_the_table_stores_one(table, operation, index):
    table.add(create_frame(LABELS))
    with pytest.raises(stagedex.InvalidInputError, match=r"index=True .* index=False"):
        getattr(table, operation)(create_frame(index, 5))
    table.update(create_frame(index, 7), index=False)
    assert read_column(table, "price") == [7, 7, 7]
    assert read_column(table, COLUMN) == LABELS


@pytest.mark.parametrize("operation", ["add", "upsert", "update"])
@pytest.mark.parametrize("index", [[9, 7, 8], pd.RangeIndex(3), pd.RangeIndex(5, 8)])
def test_index_true_stores_any_index(table, operation, index):
    table.add(create_frame(LABELS))
    getattr(table, operation)(create_frame(index, 5), index=True)
    assert read_column(table, COLUMN, "price = 5") == list(index)


def test_argument_applies_to_every_level(table):
    def read_levels():
        return [read_column(table, f"__index_level_{level}__") for level in (0, 1)]

    table.add(create_frame(pd.MultiIndex.from_arrays([pd.RangeIndex(3), list("abc")])), index=True)
    frame = create_frame(pd.MultiIndex.from_arrays([LABELS, list("xyz")]))
    table.update(frame, index=False)
    assert read_levels() == [[0, 1, 2], list("abc")]
    table.update(frame, index=True)
    assert read_levels() == [LABELS, list("xyz")]


@pytest.mark.parametrize("operation", ["upsert", "update"])
def test_sorted_result_keeps_the_stored_index(table, operation):
    table.add(create_frame(LABELS, [5, 9, 1]))
    frame = table.search().select("price", COLUMN).to_arrow().to_pandas().sort_values("price")
    write_frame = getattr(table, operation)
    with pytest.raises(stagedex.InvalidInputError, match="also has a column"):
        write_frame(frame, index=True)
    write_frame(frame.reset_index(drop=True))
    write_frame(frame.assign(price=frame.price * 10), index=False)
    assert read_column(table, "price") == [50, 90, 10]
    assert read_column(table, COLUMN) == LABELS


@pytest.mark.parametrize("operation", ["upsert", "update"])
@pytest.mark.parametrize("fill_value", [0, math.nan, math.inf, -math.inf])
def test_unnamed_index_of_parquet_or_arrow_replaces_no_stored_one(
    cluster, table, operation, fill_value
):
    table.add(create_frame(LABELS))
    frame = create_frame([2, 0, 1])
    frame.attrs = {"note": '"NaN\\', "fill_value": fill_value}
    with pytest.raises(stagedex.InvalidInputError, match="may hold row numbers"):
        post_body(cluster, table, PARQUET, frame.to_parquet(), operation)
    with pytest.raises(stagedex.InvalidInputError, match="may hold row numbers"):
        getattr(table, operation)(pa.Table.from_pandas(frame))
    assert read_column(table, COLUMN) == LABELS
    content = frame.reset_index(names=COLUMN).to_parquet(index=False)
    post_body(cluster, table, PARQUET, content, operation)
    assert read_column(table, COLUMN) == [2, 0, 1]


@pytest.mark.parametrize("operation", ["add", "upsert", "update"])
@pytest.mark.parametrize("labels", [LABELS, [-7, 2**50, 5]])
def test_table_without_the_column_ignores_an_integer_index(table, operation, labels):
    table.add(create_frame(LABELS), index=False)
    with pytest.raises(stagedex.InvalidInputError, match="has no column"):
        getattr(table, operation)(create_frame(labels), index=True)
    getattr(table, operation)(create_frame(labels, 5))
    assert read_column(table, "price", "price > 0") == [5, 5, 5]


def test_update_takes_its_keys_from_the_index(connection):
    table = connection.create_table(uuid.uuid4().hex, key=COLUMN)
    frame = pd.DataFrame({"price": [1, 2, 3]}, index=[10, 7, 30])
    table.add(frame)
    table.update(frame * 2, index=True)
    assert read_column(table, "price", "price > 0") == [4, 2, 6]


def test_first_append_is_repeated_with_index_true(table):
    result = table.add(create_frame(LABELS), idempotency_key="first")
    assert table.add(create_frame(LABELS), index=True, idempotency_key="first") == result


def test_argument_is_refused_without_a_frame(table):
    with pytest.raises(stagedex.InvalidInputError, match="needs a pandas DataFrame"):
        table.add(pa.Table.from_pandas(create_frame(LABELS)), index=False)


@pytest.mark.parametrize(
    "labels",
    [
        [np.datetime64(1001, "ps")] * 3,
        [np.timedelta64(1001, "ps")] * 3,
        [pd.Interval(2**53 + 1, 2**53 + 3), None, None],
    ],
    ids=str,
)
def test_named_index_that_pandas_would_round_is_refused(table, labels):
    with pytest.raises(stagedex.InvalidInputError, match="value"):
        table.add(create_frame(pd.Index(labels, dtype=object, name="value")))


def test_interval_level_that_a_null_would_round_is_refused(table):
    levels = [pd.IntervalIndex.from_breaks([2**53 + 1, 2**53 + 3]), ["a"]]
    index = pd.MultiIndex(levels, [[0, -1, 0], [0, 0, 0]], names=["value", "group"])
    with pytest.raises(stagedex.InvalidInputError, match="value"):
        table.add(create_frame(index))


def test_object_level_after_a_range_level_keeps_the_next_level(table):
    dates = [datetime.date(2020, 1, day) for day in (1, 2, 3)]
    index = pd.MultiIndex.from_arrays([pd.RangeIndex(3), dates, [7, 3, 9]])
    table.add(pd.DataFrame({"id": [1, 2, 3]}, index=index))
    rows = table.search().select("__index_level_1__", "__index_level_2__").to_list()
    assert [row["__index_level_1__"] for row in rows] == dates
    assert [row["__index_level_2__"] for row in rows] == [7, 3, 9]


def test_unnamed_level_after_a_named_one_is_stored_by_later_writes(table):
    for key in range(2):
        index = pd.MultiIndex.from_tuples([("a", key + 5)], names=["category", None])
        table.add(pd.DataFrame({"id": [key]}, index=index), index=True)
    rows = table.search().select("__index_level_0__").to_list()
    assert [row["__index_level_0__"] for row in rows] == [5, 6]
