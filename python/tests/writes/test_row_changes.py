"""Upserts that omit values, updates, and added columns."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import stagedex


def get_row(table: stagedex.Table, key: int) -> dict[str, object]:
    return table.search().where("id = ?", key).select("title", "category").to_list()[0]


def test_upsert_does_not_erase_omitted_values(products: stagedex.Table) -> None:
    whole_row = {"id": 2, "title": None, "category": 5, "embedding": [1, 1]}
    for rows in ([whole_row, {"id": 1, "category": 5}], pa.table({"id": [1], "category": [5]})):
        with pytest.raises(stagedex.InvalidInputError, match=r'\["title", "embedding"\]'):
            products.upsert(rows)
    products.upsert([whole_row, {"id": 500}])
    assert get_row(products, 1) == {"id": 1, "title": "blue shoes", "category": 1}
    assert get_row(products, 2) == {"id": 2, "title": None, "category": 5}


def test_update_keeps_what_each_dict_omits(products: stagedex.Table) -> None:
    result = products.update([{"id": 1, "category": 7}, {"id": 2, "title": None}, {"id": 500}])
    assert (result["row_count"], products.count_rows()) == (2, 200)
    assert get_row(products, 1) == {"id": 1, "title": "blue shoes", "category": 7}
    assert get_row(products, 2) == {"id": 2, "title": None, "category": 2}


def test_switch_of_the_embedding_model_fails_no_query(connection: stagedex.Connection) -> None:
    table = connection.create_table(uuid.uuid4().hex)
    table.add({"id": key, "embedding": [key + 0.5, 1.5]} for key in range(2000))
    table.create_index(stagedex.VectorIndex("embedding", name="old")).wait()
    is_switched = threading.Event()

    def send_old_queries() -> None:
        while not is_switched.wait(0.005):
            assert table.search([7.5, 1.5]).limit(1).to_list()[0]["id"] == 7

    with ThreadPoolExecutor() as executor:
        queries = executor.submit(send_old_queries)
        try:
            table.add_column("embedding_2", "vector[3]")
            table.add(pa.table({"id": [2000], "embedding": [[2000.5, 1.5]]}))
            for start in range(0, 2001, 500):
                keys = range(start, start + 500)
                table.update({"id": key, "embedding_2": [0.5, 0.5, -key]} for key in keys)
            table.create_index(stagedex.VectorIndex("embedding_2", name="new")).wait()
        finally:
            is_switched.set()
        queries.result()
    table.drop_index("old")
    assert table.search([0.5, 0.5, -2000]).limit(1).to_list()[0]["id"] == 2000
    assert table.verify()["ok"]


@pytest.mark.parametrize(
    "convert_rows",
    [
        pd.DataFrame,
        pd.Series,
        lambda rows: pl.Series(rows, dtype=pl.Object),
        lambda rows: pl.DataFrame(
            {"id": [0, 1], "x": pl.Series([row["x"] for row in rows], dtype=pl.Object)}
        ),
    ],
)
def test_dicts_in_a_frame_or_a_series_keep_their_omissions(table, convert_rows):
    table.add([{"id": key, "x": {"a": 1, "b": {"c": 2, "d": 3}}} for key in range(2)])
    rows = [{"id": 0, "x": {"a": 5, "b": {"c": None}}}, {"id": 1, "x": {"b": {"d": 6}}}]
    with pytest.raises(stagedex.InvalidInputError, match="omit"):
        table.upsert(convert_rows(rows))
    table.update(convert_rows(rows))
    assert table.search().select("x").to_arrow()["x"].to_pylist() == [
        {"a": 5, "b": {"c": None, "d": 3}},
        {"a": 1, "b": {"c": 2, "d": 6}},
    ]


def test_series_of_dicts_keeps_the_columns_that_each_omits(products):
    products.update(pd.Series([{"id": 1, "category": 7}, {"id": 2, "title": "cap"}]))
    assert get_row(products, 1) == {"id": 1, "title": "blue shoes", "category": 7}
    assert get_row(products, 2) == {"id": 2, "title": "cap", "category": 2}


def test_stored_pandas_index_is_never_erased(table):
    table.add(pd.DataFrame({"id": [1, 2, 3], "price": 10}, index=[7001, 7005, 7006]))
    table.update([{"id": 1, "price": 11}])
    with pytest.raises(stagedex.InvalidInputError, match="__index_level_0__"):
        table.upsert(pd.DataFrame({"id": [2], "price": 12}))
    labels = table.search().select("__index_level_0__").to_arrow()["__index_level_0__"]
    assert labels.to_pylist() == [7001, 7005, 7006]
