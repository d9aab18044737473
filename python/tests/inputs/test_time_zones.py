"""Local times in zones whose rules have changed."""

import datetime

import pyarrow as pa
import pytest


@pytest.mark.parametrize(
    ("zone", "text", "utc_text"),
    [
        ("America/Vancouver", "2027-01-08T00:30:00.25", "2027-01-08T07:30:00.25Z"),
        ("America/Vancouver", "2027-01-08", "2027-01-08T07:00Z"),
        # The earlier rules skipped this time.
        ("America/Vancouver", "2027-03-14 02:30:00", "2027-03-14T09:30Z"),
        ("UTC", "2027-01-08 00:30:00 America/Vancouver", "2027-01-08T07:30Z"),
        ("Europe/Berlin", "2150-07-01 12:00:00", "2150-07-01T10:00Z"),
        ("America/Vancouver", "9999-12-31", "9999-12-31T07:00Z"),
        # The offset is -04:56:02.
        ("America/New_York", "1880-01-01 00:00:00", "1880-01-01T04:56:02Z"),
        # A repeated time is the later one.
        ("Europe/Berlin", "2024-10-27 02:30:00", "2024-10-27T01:30Z"),
        ("Europe/Berlin", "9999-12-31 23:00:00", "9999-12-31T22:00Z"),
    ],
)
def test_local_time_follows_the_current_rules_of_its_zone(testbed, zone, text, utc_text):
    node = testbed.start_cluster()
    instant, time_type = datetime.datetime.fromisoformat(utc_text), pa.timestamp("us", zone)
    schema = pa.schema({"id": pa.int64(), "at": time_type, "items": pa.list_(time_type)})
    table = node.create_table(pa.table([[1], [instant], [[instant]]], schema=schema))
    row = {"at": text, "items": [text]}
    node.send_post("append", [row | {"id": 2}]).require_success()
    table.add([row | {"id": 3}])
    rows = table.search().where(f"at = '{text}'").select("at", "items").to_arrow()
    assert rows["id"].to_pylist() == [1, 2, 3]
    assert rows["items"].combine_chunks().flatten() == pa.array([instant] * 3, time_type)


def test_partition_value_follows_the_current_rules_of_its_zone(testbed):
    node = testbed.start_cluster()
    times = pa.array([0], pa.timestamp("us", "America/Vancouver"))
    table = node.create_table(pa.table({"id": [1], "day": times}))
    node.send_post("append?file_name=day%3D2027-01-08/a.jsonl", [{"id": 2}]).require_success()
    assert table.delete("day = '2027-01-08'")["row_count"] == 1
