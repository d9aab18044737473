"""Dates and times that must be returned as they were stored."""

import contextlib
import datetime
import shutil

import pyarrow as pa
import stagedex
from cluster import REPOSITORY

from . import mark_known_issue
from .harness import TABLE, require_condition

INFINITE_DAY_COUNT = 2**31 - 1


@mark_known_issue(
    "L25: an infinite date that 0.3.0 stored does not end its column's widening", strict=True
)
def test_infinite_date_of_format_2_stays_readable_after_an_append_of_a_timestamp(testbed):
    testbed.store.stop()
    shutil.rmtree(testbed.directory / "store")
    # Release 0.3.0 inferred `day` from a dict with 2024-01-31, and appended the infinite date.
    fixture = REPOSITORY / "crates/stagedex/tests/fixtures/format-2-infinite-date/store"
    shutil.copytree(fixture, testbed.directory / "store")
    testbed.store.start()
    node = testbed.start_cluster()
    table = node.connect().open_table(TABLE)
    rows = table.search().select("day").to_arrow()
    require_condition(rows["day"][1].value == INFINITE_DAY_COUNT, "the infinite date")

    with contextlib.suppress(stagedex.InvalidInputError):
        table.add([{"id": 2, "day": datetime.datetime(2024, 2, 1, 12)}])
    response = node.send_query(columns=["day"], consistency="strong")
    assert response.status == 200, response


@mark_known_issue("L38: `to_list` truncates Time64(ns) to microseconds", strict=True)
def test_list_result_distinguishes_times_that_differ_in_nanoseconds(table):
    table.add(pa.table({"id": [1, 2], "at": pa.array([1000, 1001], pa.time64("ns"))}))
    first_row, second_row = table.search().select("at").to_list()
    assert first_row["at"] != second_row["at"]


@mark_known_issue(
    "L38: `to_pandas` fails on a Time64(ns) value with nanoseconds",
    strict=True,
    raises=pa.ArrowInvalid,
)
def test_pandas_result_distinguishes_times_that_differ_in_nanoseconds(table):
    table.add(pa.table({"id": [1, 2], "at": pa.array([1000, 1001], pa.time64("ns"))}))
    assert table.search().select("at").to_pandas()["at"].nunique() == 2
