"""`read_version` of docs/python.md, against queries."""

import re
from datetime import datetime

import duckdb
import pyarrow as pa
import pytest
from cluster import REPOSITORY

from . import mark_known_issue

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
    yield names["read_version"]
    duckdb.unregister_filesystem("s3")


def assert_column_equals_query(read_version, table, column):
    values = [value for (value,) in read_version(table).order("id").select(column).fetchall()]
    assert values == [row[column] for row in table.search().select(column).to_list()]


@mark_known_issue("A16: the reader does not cast files to the table's schema", strict=True)
@pytest.mark.parametrize(
    "values",
    [[None, 9], [[], [9]], ["2024-01-30", TIME.isoformat()]],
    ids=["null", "empty_list", "date"],
)
def test_duckdb_reads_the_values_of_a_widened_column(read_version, table, values):
    for key, value in enumerate(values):
        table.add([{"id": key, "value": value}])
    assert_column_equals_query(read_version, table, "value")


@mark_known_issue("A16: a timestamp in seconds has no logical type in Parquet", strict=True)
def test_duckdb_reads_a_timestamp_in_seconds(read_version, table):
    table.add(pa.table({"id": [1], "sold": pa.array([TIME], pa.timestamp("s"))}))
    assert_column_equals_query(read_version, table, "sold")


@mark_known_issue("A16: the reader has its own column `url`", strict=True, raises=duckdb.Error)
def test_duckdb_reads_a_column_named_url(read_version, table):
    table.add([{"id": 1, "url": "a"}])
    assert_column_equals_query(read_version, table, "url")


@mark_known_issue("A16: the reader needs a data file", strict=True, raises=duckdb.Error)
def test_duckdb_reads_a_table_whose_rows_are_all_deleted(read_version, table):
    table.add([{"id": 1}])
    table.delete("id = 1")
    assert read_version(table).fetchall() == []
