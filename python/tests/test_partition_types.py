"""The types of the partition columns of a new table."""

import duckdb
import pytest
from test_committed_files import Source, source  # noqa: F401
from test_input_types import read_column

NULL = "__HIVE_DEFAULT_PARTITION__"


def write_partitions(source, name, values):
    for key, value in enumerate(values):
        source.write_row(f"sales/{key:02}/{name}={value}/rows.parquet", key)


@pytest.mark.parametrize(
    "values",
    [
        ["2", "9", "10"],
        ["-5", "0", "9223372036854775807"],
        ["1", "9223372036854775808"],
        ["10", "01"],
        ["1", "+5"],
        ["1.0"],
        [*"123456789", "a"],
        [NULL, "3"],
        [NULL],
        ["3", ""],
        ["2024-01-31", NULL, "0001-01-01"],
        ["2024-01-31", "2024-02-30"],
        ["2024-01-31", "5"],
        ["2024-01-31 12%3A00%3A00"],
    ],
    ids=",".join,
)
def test_partition_has_the_values_that_duckdb_reads(source, table, tmp_path_factory, values):
    local = Source(None, table, tmp_path_factory.mktemp("duckdb"), None)
    for destination in (source, local):
        write_partitions(destination, "code", values)
    source.append_path("sales")
    rows = duckdb.sql(f"SELECT code FROM '{local.root}/**/*.parquet' ORDER BY id").fetchall()
    assert read_column(table, "code") == [value for (value,) in rows]


@pytest.mark.parametrize("value", ["-0", "0x10", "2024-1-3", "NULL"])
def test_partition_that_duckdb_would_change_stays_text(source, table, value):
    write_partitions(source, "code", [value])
    source.append_path("sales")
    assert read_column(table, "code") == [value]


def test_integer_partition_is_compared_as_a_number(source, table):
    write_partitions(source, "month", ["2", "9", "10"])
    source.append_path("sales")
    assert read_column(table, "month", "month >= 9") == [9, 10]


def test_later_partition_loses_no_leading_zero(source, table):
    source.write_row("first/zip=94107/month=12/rows.parquet", 1)
    source.write_row("second/zip=94107/month=01/rows.parquet", 2)
    source.write_row("third/zip=02134/month=1/rows.parquet", 3)
    source.append_path("first")
    source.append_path("second")
    source.assert_refused("third", 'cannot hold "02134" unchanged')
    assert read_column(table, "month") == [12, 1]
