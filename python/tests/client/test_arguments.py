"""Columns and frames as the arguments of a query."""

import array

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import stagedex


@pytest.mark.parametrize(
    "data_type",
    [pa.timestamp("ns"), pa.timestamp("ns", "Europe/Paris"), pa.time64("ns")],
    ids=str,
)
def test_polars_column_binds_its_nanoseconds(table, data_type):
    times = pa.array([123_456_789, 123_456_000, 5_000_000_001], data_type)
    table.add(pa.table({"id": [1, 2, 3], "time": times}))
    table.delete("time NOT IN ?", pl.from_arrow(times.take([0, 2])))
    assert table.search().to_list() == [{"id": 1}, {"id": 3}]


@pytest.mark.parametrize(
    "vector",
    [pd.DataFrame([[0.9, 0.1]]), {0: 0.9, 1: 0.1}, {0.9, 0.1}, b"\1\2", "12"],
    ids=lambda it: type(it).__name__,
)
def test_vector_that_is_no_sequence_of_numbers_is_refused(table, vector):
    with pytest.raises(stagedex.InvalidInputError, match="sequence of numbers"):
        table.search().vector(vector)


def test_vector_may_be_a_memoryview_of_numbers(table):
    table.add([{"id": 1, "embedding": [1.0, 0.0]}, {"id": 2, "embedding": [0.0, 1.0]}])
    table.create_index(stagedex.VectorIndex("embedding")).wait()
    vector = memoryview(array.array("f", [0.1, 0.9]))
    assert [row["id"] for row in table.search().vector(vector).to_list()] == [2, 1]
    with pytest.raises(stagedex.InvalidInputError, match="sequence of numbers"):
        table.search().vector(memoryview(vector.tobytes()))
