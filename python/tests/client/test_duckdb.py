"""`read_version` of docs/python.md, against queries."""

import re
from datetime import datetime, timedelta

import pyarrow as pa
import pytest
from harness import REPOSITORY

TIME = datetime(2024, 1, 31, 12)


@pytest.fixture
def read_version(cluster, monkeypatch):
    for name, value in cluster.get_store_environment().items():
        monkeypatch.setenv(name, value)
    blocks = re.findall(
        r"```python\n(.*?)```", (REPOSITORY / "docs/python.md").read_text(), re.DOTALL
    )
    [code] = [block for block in blocks if "def read_version" in block]
    names = {}
    exec(code.partition("\nprint(")[0], names)  # noqa: S102
    return names["read_version"]


def assert_column_equals_query(read_version, table, column):
    values = [value for (value,) in read_version(table).order("id").select(column).fetchall()]
    assert values == [row[column] for row in table.search().select(column).to_list()]


@pytest.mark.parametrize(
    "values",
    [
        [None, 9],
        [None, True],
        [1, 0.5],
        [[], [9]],
        [[None], [{"a": 1}]],
        [{"a": [1]}, None, {"a": [0.5]}],
        ["2024-01-30", TIME.isoformat()],
        ["2024-01-30", TIME.date()],
        [TIME.date(), TIME],
    ],
    ids=str,
)
def test_duckdb_reads_the_values_of_a_widened_column(read_version, table, values):
    for key, value in enumerate(values):
        table.add([{"id": key, "value": value}])
    assert_column_equals_query(read_version, table, "value")


@pytest.mark.parametrize("field", ["5", "true", "text"])
def test_duckdb_reads_an_empty_field_of_csv(read_version, cluster, table, tmp_path, field):
    for key, text in enumerate(['""', field]):
        (tmp_path / "rows.csv").write_text(f"id,value\n{key},{text}\n")
        cluster.run_command("append", table.name, tmp_path / "rows.csv")
    assert_column_equals_query(read_version, table, "value")


def test_duckdb_reads_a_timestamp_in_seconds(read_version, table):
    table.add(pa.table({"id": [1], "sold": pa.array([TIME], pa.timestamp("s"))}))
    assert_column_equals_query(read_version, table, "sold")


@pytest.mark.parametrize("name", ["url", "filename", "row_offset", "file_row_number"])
def test_duckdb_reads_a_column_of_any_name(read_version, table, name):
    table.add([{"id": 1, name: "a"}])
    assert_column_equals_query(read_version, table, name)


def test_duckdb_reads_a_duration_and_an_added_column(read_version, table):
    table.add([{"id": 1, "length": timedelta(seconds=5)}])
    table.add_column("stock", "Int64")
    rows = read_version(table)
    assert rows.fetchall() == [(1, timedelta(seconds=5), None)]
    assert rows.count("*").fetchall() == [(1,)]


def test_duckdb_reads_vectors_and_zoned_times_beside_deleted_rows(read_version, table):
    vectors = pa.array([[1, 2], None, [3, 4]], pa.list_(pa.float32())).cast(pa.list_(pa.float16()))
    table.add(pa.table({"id": [1, 2, 3], "embedding": vectors, "sold": pa.nulls(3)}))
    table.add([{"id": 4, "sold": "2024-01-30"}, {"id": 5, "sold": "2024-01-29"}])
    table.add([{"id": 6, "embedding": [0.1, 0.2], "sold": "2024-01-31T12:00:00Z"}])
    table.delete("id IN (1, 4)")
    expected = table.search().select("embedding", "sold").to_list()
    assert read_version(table).order("id").to_arrow_table().to_pylist() == expected


def test_duckdb_reads_a_table_whose_rows_are_all_deleted(read_version, table):
    table.add([{"id": 1}])
    table.delete("id = 1")
    assert read_version(table).fetchall() == []


@pytest.mark.parametrize(
    ("data_type", "expected"), [(pa.float16(), 1.5), (pa.decimal256(50, 2), "1.50")], ids=str
)
def test_duckdb_reads_a_type_that_it_lacks(read_version, table, data_type, expected):
    weights = pa.array([1.5]).cast(data_type)
    table.add(
        pa.table({"id": [1], "one": weights, "many": pa.ListArray.from_arrays([0, 1], weights)})
    )
    rows = read_version(table).select("one", "many").to_arrow_table().to_pylist()
    assert rows == [{"one": expected, "many": [expected]}]
