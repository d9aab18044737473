"""Dates and timestamps outside the years 1 to 9999, which results return as `numpy.datetime64`."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import stagedex

ZONED_TYPE = pa.timestamp("us", "Europe/Paris")


@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.timestamp("us", "UTC"), 2**63 - 1),
        (pa.timestamp("us"), 2**63 - 1),
        (ZONED_TYPE, -(2**62)),
        (pa.list_(ZONED_TYPE), [2**62, None]),
        (pa.struct({"start": ZONED_TYPE, "end": pa.timestamp("us")}), (2**62, 2**62)),
        (pa.map_(pa.string(), ZONED_TYPE), [("end", 2**62)]),
    ],
    ids=str,
)
def test_only_distant_times_can_be_upserted(table, data_type, value):
    table.add(pa.table({"id": [0, 1], "value": pa.array([value, None], data_type)}))
    query = table.search().select("value")
    expected = query.to_arrow()
    for rows in (query.to_list(), query.to_pandas()):
        table.upsert(rows)
        assert query.to_arrow().equals(expected)


def test_ordinary_numpy_time_is_not_taken_for_utc(table):
    table.add(pa.table({"id": [0], "value": pa.array([0], ZONED_TYPE)}))
    ordinary, distant = np.datetime64(0, "us"), np.datetime64(2**62, "us")
    with pytest.raises(stagedex.InvalidInputError):
        table.add([{"id": 1, "value": distant}, {"id": 2, "value": ordinary}])
    for time in (ordinary, np.datetime64(1, "ps"), np.datetime64("NaT", "us")):
        with pytest.raises(stagedex.InvalidInputError):
            table.search().where("value = ?", time)


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize(
    ("data_type", "units_per_day", "max_value"),
    [
        (pa.date32(), 1, 2**31 - 1),
        (pa.timestamp("ms"), 86_400_000, 2**63 - 1),
        # pandas cannot iterate over such times in a named zone.
        (pa.timestamp("us", "-05:30"), 86_400_000_000, 2**63 - 1),
    ],
    ids=str,
)
def test_distant_time_is_a_filter_value(table, data_type, units_per_day, max_value, has_index):
    days = np.array(["-0001-03-01", "0000-02-29", "10000-01-01", "12400-02-29"], "M8[D]")
    values = [int(day) * units_per_day + step for day in days.astype(int) for step in (0, 1)]
    values = [-max_value // 2, *values, max_value - 1, max_value]
    table.add(pa.table({"id": range(len(values)), "value": pa.array(values, data_type)}))
    if has_index:
        table.create_index(stagedex.ScalarIndex("value")).wait()
    query = table.search().select("value").limit(100)
    times = [row["value"] for row in query.to_list()]
    for key, time in [*enumerate(times), *enumerate(query.to_pandas()["value"])]:
        assert [row["id"] for row in query.where("value = ?", time).to_list()] == [key], time
        assert table.count_rows("value < ?", time) == key
    assert table.count_rows("value IN ?", times) == len(values)


def test_distant_local_time_has_the_last_rules_of_its_zone(table):
    summer_noon = np.datetime64("12345-07-01T10:00", "us")
    table.add(pa.table({"id": [0], "value": pa.array([summer_noon]).view(ZONED_TYPE)}))
    assert table.count_rows("value = '+12345-07-01 12:00:00'") == 1
    assert table.count_rows("value = ?", pd.Timestamp(summer_noon, tz="UTC")) == 1
    for literal in ["'+12345-02-29'", "'12345-07-01'", "DATE '+12345-07-01 12:00:00'"]:
        with pytest.raises(stagedex.InvalidInputError):
            table.count_rows(f"value = {literal}")
