"""Each kind of input gives the same table, and results keep their types."""

import datetime
import decimal
import math
import threading

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import stagedex
from stagedex import _rows, _upload

ROWS = [
    {"id": 1, "title": "red shoes", "price": 1.5, "embedding": [1.0, 0.0]},
    {"id": 2, "title": None, "price": None, "embedding": None},
    {"id": 3, "title": "帽子", "price": 3.0, "embedding": [0.5, 2.0]},
]
ARROW_ROWS = pa.Table.from_pylist(ROWS)
INPUTS = {
    "dicts": lambda: ROWS,
    "sparse dicts": lambda: [{"id": 2}, {**ROWS[0], "embedding": [1, 0]}, ROWS[2]],
    "numpy values": lambda: [
        {
            **row,
            "id": np.int64(row["id"]),
            "embedding": row["embedding"] and np.array(row["embedding"], "f4"),
        }
        for row in ROWS
    ],
    "generator": lambda: iter(ROWS),
    "table": lambda: ARROW_ROWS,
    "batch": lambda: ARROW_ROWS.to_batches()[0],
    "reader": lambda: ARROW_ROWS.to_reader(max_chunksize=1),
    "pandas": lambda: pd.DataFrame(ROWS),
    "pandas, key as index": lambda: pd.DataFrame(ROWS).set_index("id"),
    "pandas, key as index and column": lambda: pd.DataFrame(ROWS).set_index("id", drop=False),
    "pandas, categories": lambda: pd.DataFrame(ROWS).astype({"title": "category"}),
    "polars": lambda: pl.DataFrame(ROWS),
    "polars, array": lambda: pl.DataFrame(ROWS).cast({"embedding": pl.Array(pl.Float32, 2)}),
    "duckdb": lambda: duckdb.from_arrow(ARROW_ROWS),
}


def read_rows(table):
    columns = [column["name"] for column in table.describe()["schema"]]
    return table.search().select(columns).limit(100_000).to_list()


@pytest.mark.parametrize("create_input", INPUTS.values(), ids=INPUTS)
def test_input_creates_and_replaces_the_same_rows(table, create_input):
    assert table.add(create_input()) == {"version": 2, "row_count": 3, "sequence": 0}
    assert read_rows(table) == ROWS
    table.upsert([{**row, "title": row["title"] and "old"} for row in ROWS])
    assert table.upsert(create_input()) == {"version": 4, "row_count": 3, "sequence": 0}
    assert read_rows(table) == ROWS


@pytest.mark.parametrize("labels", [["c", "a", "b"], [1005, 1001, 1700]])
def test_unnamed_pandas_index_is_stored(table, labels):
    table.add(pd.DataFrame(ROWS, index=labels))
    assert [row["__index_level_0__"] for row in read_rows(table)] == labels


def test_later_pandas_index_is_dropped_only_if_it_may_be_row_numbers(table):
    table.add(pd.DataFrame(ROWS[:1]))
    with pytest.raises(stagedex.InvalidInputError, match="__index_level_0__"):
        table.add(pd.DataFrame(ROWS[1:], index=["a", "b"]))
    with pytest.raises(stagedex.InvalidInputError, match="different values"):
        table.add(pd.DataFrame(ROWS[1:], index=pd.Index([8, 9], name="id")))
    table.add(pd.DataFrame(ROWS[1:], index=[7, 4]))
    assert read_rows(table) == ROWS


NOON = datetime.datetime(2026, 1, 2, 12)
UTC_NOON = NOON.replace(tzinfo=datetime.UTC)


def create_object_rows(values, is_frame):
    rows = [{"id": index, "value": value} for index, value in enumerate(values)]
    return pd.DataFrame(rows, dtype=object) if is_frame else rows


@pytest.mark.parametrize("is_frame", [False, True])
@pytest.mark.parametrize(
    "values",
    [
        [NOON.date(), NOON],
        [NOON, UTC_NOON],
        [UTC_NOON, NOON],
        [NOON, 5],
        [UTC_NOON.timetz()],
        [pd.Timestamp(NOON) + pd.Timedelta(1), UTC_NOON],
        [{"days": [NOON.date(), NOON]}],
    ],
)
def test_times_that_type_inference_would_change_are_refused(table, values, is_frame):
    with pytest.raises(stagedex.InvalidInputError, match="cannot be stored exactly"):
        table.add(create_object_rows(values, is_frame))


@pytest.mark.parametrize("is_frame", [False, True])
@pytest.mark.parametrize(
    "value",
    [
        *(NOON, UTC_NOON, NOON.date(), NOON.time(), pd.Timestamp(NOON), {"times": [NOON, None]}),
        *(pd.Timestamp(NOON) + pd.Timedelta(1), pd.Timestamp(UTC_NOON) + pd.Timedelta(1)),
        pd.Timedelta(1),
    ],
)
def test_times_of_one_kind_are_kept(table, value, is_frame):
    table.add(create_object_rows([value, None], is_frame))
    assert [row["value"] for row in read_rows(table)] == [value, None]


def test_dicts_may_omit_columns(table):
    table.add(ROWS[:1])
    table.add([{"id": 2}])
    assert read_rows(table) == ROWS[:2]


@pytest.mark.parametrize("rows", [[], ARROW_ROWS.slice(0, 0), pd.DataFrame(), pl.DataFrame()])
def test_empty_input_fixes_no_schema(table, rows):
    assert table.add(rows)["row_count"] == 0
    assert table.search("shoes").to_list() == []
    table.add(ROWS)
    assert table.add(rows)["row_count"] == 0
    assert read_rows(table) == ROWS


def test_results_keep_types_and_values(table):
    rows = pa.table(
        {
            "id": pa.array([1, 2**64 - 1], pa.uint64()),
            "ratio": [math.inf, None],
            "count": pa.array([-1, None], pa.int16()),
            "time": [datetime.datetime(2026, 1, 2, 3, 4, 5, 6, datetime.UTC), None],
            "date": [datetime.date(2026, 1, 2), None],
            "price": [decimal.Decimal("12345678901234567890.12"), None],
            "flag": [True, None],
            "title": ["a", None],
            "embedding": pa.array([[1, 2], None], pa.list_(pa.float32(), 2)),
        }
    )
    nested = {"digest": [b"\x00\xff", None], "tags": [["a"], []], "size": [{"width": 1}, None]}
    table.add(pa.table({**{name: rows[name] for name in rows.column_names}, **nested}))
    query = table.search().select(rows.column_names)
    result = query.to_arrow()
    assert result.to_pylist() == rows.to_pylist()
    assert result.schema.types[:-1] == rows.schema.types[:-1]
    assert query.where("id = 7").to_arrow().schema == result.schema
    assert query.to_polars().to_dicts() == rows.to_pylist()
    assert list(query.to_pandas()["id"]) == [1, 2**64 - 1]
    assert table.search().select(list(nested)).to_arrow().drop_columns("id").to_pydict() == nested


def test_nested_strings_and_binary_values_are_not_returned_as_views(table):
    rows = pa.table(
        {
            "id": [1, 2],
            "digest": [b"a", None],
            "tags": [["red", "a string that exceeds a view's inline bytes"], None],
            "size": [{"units": [b"cm"]}, None],
            "labels": pa.array([[("a", "b")], None], pa.map_(pa.string(), pa.string())),
        }
    )
    table.add(rows)
    query = table.search().select(rows.column_names)
    assert query.to_arrow() == rows
    assert list(query.to_pandas()["tags"][0]) == rows["tags"][0].as_py()


@pytest.mark.parametrize("key_type", [pa.int8(), pa.uint32(), pa.string()])
def test_key_keeps_its_type(table, key_type):
    rows = pa.table({"id": pa.array([1, 2]).cast(key_type)})
    table.add(rows)
    assert table.search().to_arrow() == rows


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ([{"id": 4, "embedding": [1.0, math.nan]}], 'row 0.*"embedding"'),
        ([{"id": 4, "embedding": [1, 2]}, {"id": 5, "embedding": [1]}], 'row 1.*"embedding"'),
        ([{"id": 4, "embedding": [1.0, 1e39]}], 'row 0.*"embedding"'),
        ([{"id": 4, "embedding": [1, 2**24 + 1]}], 'row 0.*"embedding"'),
        ([{"id": 4, "embedding": [1.0, "2"]}], "column 'embedding'"),
        ([{"id": 4}, {"id": 5, "color": "red"}], "color"),
        ([{"id": 4}, {"id": "five"}], "column 'id'"),
        (pd.DataFrame({"id": [4, "five"]}), "column 'id'"),
        ({"id": 4}, r"rows\[0\] has type str"),
    ],
)
def test_invalid_input_is_named_and_changes_nothing(table, rows, message):
    table.add(ROWS)
    with pytest.raises(stagedex.InvalidInputError, match=message):
        table.add(rows)
    assert table.describe()["version"] == 2


def test_large_input_is_one_version_or_nothing(table, monkeypatch):
    monkeypatch.setattr(_rows, "_BATCH_BYTES", 1 << 14)
    monkeypatch.setattr(_upload, "PART_BYTES", 1 << 15)
    rows = [{"id": index, "embedding": [index, 0.5]} for index in range(10_000)]
    with pytest.raises(stagedex.InvalidInputError, match=r"rows\[[1-9]\d+:\]"):
        table.add([*rows, {"id": -1, "embedding": [math.inf, 0]}])
    assert table.add(rows) == {"version": 2, "row_count": 10_000, "sequence": 0}
    assert sum(file["kind"] == "data" for file in table.list_files()) > 4
    assert read_rows(table) == rows


def test_invalid_part_is_reported_if_it_overtakes_a_valid_one(table, monkeypatch):
    table.add(ROWS)
    post_rows, is_aborted = _upload.post_rows, threading.Event()

    async def post_first_part_last(transport, path, batches, headers):
        if "/parts/0" in path:
            assert is_aborted.wait(30)
        try:
            return await post_rows(transport, path, batches, headers)
        finally:
            is_aborted.set()

    monkeypatch.setattr(_rows, "_BATCH_BYTES", 1)
    monkeypatch.setattr(_upload, "PART_BYTES", 1)
    monkeypatch.setattr(_upload, "post_rows", post_first_part_last)
    with pytest.raises(stagedex.InvalidInputError, match="infinity"):
        table.add([{"id": 1, "embedding": [1.0, 0]}, {"id": 2, "embedding": [math.inf, 0]}])


@pytest.mark.parametrize("convert", [pl.DataFrame, lambda rows: rows])
def test_string_views_are_sent_once(convert):
    rows = pa.table({"body": pa.array(["x" * 1000] * 20_000, pa.string_view())})
    body = _rows.encode_batches(list(_rows.read_batches(convert(rows), list)))
    assert len(body) < 21_000_000


def test_relation_of_duckdb_1_is_not_streamed(monkeypatch):
    """Another query of the connection ends a stream, and DuckDB 1.x reports no error for that."""
    monkeypatch.setattr(duckdb, "__version__", "1.5.6")
    source = duckdb.connect()
    batches = _rows.read_batches(source.sql("FROM range(2_500_000)"), list)
    row_count = next(batches).num_rows
    source.sql("SELECT 1").fetchall()
    assert row_count + sum(batch.num_rows for batch in batches) == 2_500_000
