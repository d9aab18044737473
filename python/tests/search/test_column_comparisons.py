"""Filters that compare two columns, of which only one has widened."""

import datetime
import operator

import pyarrow as pa
import pytest
from stagedex import InvalidInputError

OPERATORS = {"<": operator.lt, "=": operator.eq, ">=": operator.ge, "!=": operator.ne}


def find_keys(table, condition):
    rows = table.search().where(condition).consistency("strong").limit(1000).to_list()
    return sorted(row["id"] for row in rows)


def test_integers_and_floats_compare_exactly(table):
    integers = [0, -1, 2, 2**53 + 1, 2**63 - 1, -(2**63)]
    floats = [-0.0, -0.5, -1.0, 2.5, 2.0**53, 2.0**63, -(2.0**63), 1e300, float("-inf")]
    pairs = [(integer, number) for integer in integers for number in floats]
    columns = {"a": [pair[0] for pair in pairs], "b": [pair[1] for pair in pairs]}
    table.add(pa.table({"id": range(len(pairs))} | columns))
    for name, compare in OPERATORS.items():
        expected = [key for key, (a, b) in enumerate(pairs) if compare(a, b)]
        assert find_keys(table, f"a {name} b") == expected
        expected = [key for key, (a, b) in enumerate(pairs) if compare(b, a)]
        assert find_keys(table, f"b {name} a") == expected


@pytest.mark.parametrize(
    ("first", "later", "expected"),
    [
        ((80, 100), (19.99, 20), [1, 2]),
        ((80, 100), (float("nan"), 20), [1]),
        (("2024-01-01", "2024-01-02"), ("2024-01-01 23:00:00", "2024-01-02"), [1, 2]),
        (("2024-01-01", "2024-01-02"), ("2024-01-01 23:00:00", ""), [1]),
        (
            ("2024-01-01 10:00:00",) * 2,
            ("2024-01-01 09:59:59.999999999", "2024-01-01 10:00:00"),
            [2],
        ),
        ((None, None), (5, None), []),
    ],
)
def test_comparison_survives_the_widening_of_one_column(table, first, later, expected):
    for key, (low, high) in enumerate([first, later], 1):
        table.add([{"id": key, "low": low, "high": high}])
    assert find_keys(table, "low < high") == find_keys(table, "high > low") == expected


@pytest.mark.parametrize(
    "due", [datetime.date(2024, 1, 31), datetime.datetime(2024, 1, 31)], ids=["date", "timestamp"]
)
@pytest.mark.parametrize("unit", ["us", "ns"])
def test_time_without_a_zone_is_not_compared_with_a_zone_other_than_utc(table, due, unit):
    instant = datetime.datetime(2024, 1, 30, 23, tzinfo=datetime.UTC)
    zones = {"shipped": "Asia/Tokyo", "shipped_utc": "UTC"}
    columns = {name: pa.array([instant], pa.timestamp(unit, zone)) for name, zone in zones.items()}
    table.add(pa.table({"id": [1], "due": [due]} | columns))
    assert find_keys(table, "shipped_utc < due") == find_keys(table, "shipped = shipped_utc") == [1]
    for condition in ("shipped < due", "due > shipped"):
        with pytest.raises(InvalidInputError, match="the former has no time zone"):
            find_keys(table, condition)


def test_time_without_a_zone_is_compared_with_each_name_of_utc(table):
    utc_zones = ["Etc/UCT", "Universal", "Zulu", "GMT0", "Etc/GMT+0", "Greenwich", "-00:00"]
    other_zones = ["Etc/GMT+10", "+10:00", "-00:30", "Europe/London"]
    columns = {zone: pa.array([0], pa.timestamp("us", zone)) for zone in utc_zones + other_zones}
    table.add(pa.table({"id": [1], "due": pa.array([0], pa.timestamp("us"))} | columns))
    for zone in utc_zones:
        assert find_keys(table, f'due = "{zone}"') == [1]
    for zone in other_zones:
        with pytest.raises(InvalidInputError, match="the former has no time zone"):
            find_keys(table, f'due = "{zone}"')
