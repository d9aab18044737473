"""An unnamed pandas index, which may hold labels or row numbers."""

import contextlib
import datetime

import pandas as pd
import pyarrow as pa
import pytest
import stagedex

LABELS = [900_000_017, 700_000_003, 800_000_000]


def test_ids_and_row_numbers_are_the_same_input():
    ids = pd.DataFrame(index=LABELS).assign(id=[4, 5, 6])
    row_numbers = pd.DataFrame(index=pd.RangeIndex(10**9)).take(LABELS).assign(id=[4, 5, 6])
    assert pa.Table.from_pandas(ids).equals(pa.Table.from_pandas(row_numbers), check_metadata=True)


@pytest.mark.parametrize(
    "read_frame",
    [pytest.param(lambda query: query.to_pandas(), id="result")],
)
def test_upsert_keeps_the_stored_pandas_index_or_is_refused(table, read_frame):
    labels = {1: 100, 2: 50, 3: 70}
    table.add(pd.DataFrame({"id": [1, 2, 3], "price": [5, 9, 1]}, index=list(labels.values())))
    frame = read_frame(table.search().select("price")).sort_values("price")
    with contextlib.suppress(stagedex.InvalidInputError):
        table.upsert(frame)
    rows = table.search().select("__index_level_0__").to_list()
    assert {row["id"]: row["__index_level_0__"] for row in rows} == labels


def test_refused_upsert_of_a_result_names_remedies_that_work(table):
    def read_labels():
        rows = table.search().select("__index_level_0__").to_list()
        return {row["id"]: row["__index_level_0__"] for row in rows}

    table.add(pd.DataFrame({"id": [1, 2, 3], "price": [5, 9, 1]}, index=[100, 50, 70]))
    frame = table.search().select("price", "__index_level_0__").to_pandas().sort_values("price")
    table.upsert(frame.reset_index(drop=True))
    assert read_labels() == {1: 100, 2: 50, 3: 70}
    frame = frame.drop(columns="__index_level_0__").set_axis([7, 9, 8])
    with pytest.raises(stagedex.InvalidInputError, match="rename_axis"):
        table.upsert(frame)
    table.upsert(frame.rename_axis("__index_level_0__"))
    assert read_labels() == {3: 7, 1: 9, 2: 8}


def test_upsert_takes_a_sorted_result_if_the_table_stores_no_index(table):
    table.add(pd.DataFrame({"id": [1, 2, 3], "price": [5, 9, 1]}))
    table.upsert(table.search().select("price").to_pandas().sort_values("price").assign(price=0))
    assert [row["price"] for row in table.search().select("price").to_list()] == [0, 0, 0]


def test_upsert_refuses_row_numbers_in_a_level_of_a_result(table):
    table.add(pd.DataFrame({"id": [1, 2, 3], "price": [5, 9, 1]}, index=[100, 50, 70]))
    frame = table.search().select("price").to_pandas().sort_values("price")
    with pytest.raises(stagedex.InvalidInputError, match="row numbers"):
        table.upsert(frame.set_index("id", append=True))


@pytest.mark.parametrize(
    "row_numbers",
    [
        [1.0, 0.0, float("nan")],
        [None] * 3,
        pd.Index([2, 0, 1], dtype="float32"),
        pd.CategoricalIndex([2.0, 0.0, 1.0]),
        pd.CategoricalIndex([None] * 3),
    ],
)
def test_update_ignores_the_row_numbers_of_an_outer_join(table, row_numbers):
    table.add(pd.DataFrame({"id": [1, 2, 3], "price": 0}, index=[100, 50, 70]))
    table.update(pd.DataFrame({"id": [1, 2, 3], "price": 5}, index=row_numbers))
    rows = table.search().select("price", "__index_level_0__").to_list()
    assert [row["price"] for row in rows] == [5, 5, 5]
    assert [row["__index_level_0__"] for row in rows] == [100, 50, 70]


def test_object_level_after_a_range_level_keeps_the_next_level(table):
    dates = [datetime.date(2020, 1, day) for day in (1, 2, 3)]
    index = pd.MultiIndex.from_arrays([pd.RangeIndex(3), dates, [7, 3, 9]])
    table.add(pd.DataFrame({"id": [1, 2, 3]}, index=index))
    rows = table.search().select("__index_level_1__", "__index_level_2__").to_list()
    assert [row["__index_level_1__"] for row in rows] == dates
    assert [row["__index_level_2__"] for row in rows] == [7, 3, 9]
