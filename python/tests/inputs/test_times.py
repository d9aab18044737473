"""Dates and times that must be returned as they were stored."""

import datetime
import pickle
import shutil

import pyarrow as pa
import pytest
import stagedex
from harness import IMPORT_PREFIX, REPOSITORY, TABLE, encode_parquet

INFINITE_DAY_COUNT = 2**31 - 1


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
    assert rows["day"][1].value == INFINITE_DAY_COUNT

    noon = datetime.datetime(2024, 2, 1, 12)
    with pytest.raises(stagedex.InvalidInputError, match="infinity"):
        table.add([{"id": 2, "day": noon}])
    testbed.write_object("incoming/a.parquet", encode_parquet(pa.table({"id": [2], "day": [noon]})))
    assert "infinity" in node.wait_for_build(table.import_parquet(IMPORT_PREFIX))["error"]
    response = node.send_query(columns=["day"], consistency="strong")
    assert response.status == 200, response

    # This moves both rows to one data file, which then outlives the row with the date.
    table.update(rows.select(["id"]))
    table.update([{"id": rows["id"][1].as_py(), "day": datetime.date.max}])
    # Filters decode deleted rows too.
    with pytest.raises(stagedex.InvalidInputError, match="purge"):
        table.add([{"id": 2, "day": noon}])
    table.create_index(stagedex.ScalarIndex("id")).wait()
    table.rebuild_indexes(purge=True).wait()
    table.import_parquet(IMPORT_PREFIX).wait()
    assert len(table.search().where("day > '2024-02-01'").to_list()) == 2
    days = table.search().select("day").consistency("strong").to_arrow()["day"].to_pylist()
    assert days[1:] == [datetime.datetime(9999, 12, 31), noon]


def test_list_result_distinguishes_times_that_differ_in_nanoseconds(table):
    table.add(pa.table({"id": [1, 2], "at": pa.array([1000, 1001], pa.time64("ns"))}))
    first_row, second_row = table.search().select("at").to_list()
    assert first_row["at"] != second_row["at"]


def test_pandas_result_distinguishes_times_that_differ_in_nanoseconds(table):
    table.add(pa.table({"id": [1, 2], "at": pa.array([1000, 1001], pa.time64("ns"))}))
    assert table.search().select("at").to_pandas()["at"].nunique() == 2


def test_nested_times_keep_their_nanoseconds(table):
    time_type, nanoseconds = pa.time64("ns"), 86_399_999_999_001
    columns = {
        "list": pa.array([[nanoseconds, 1000, None], None], pa.list_(time_type)),
        "struct": pa.array([{"at": nanoseconds}, None], pa.struct({"at": time_type})),
        "map": pa.array([[("at", nanoseconds)], None], pa.map_(pa.string(), time_type)),
    }
    table.add(pa.table({"id": [1, 2]} | columns))
    time = stagedex.NanosecondTime.from_nanoseconds(nanoseconds)
    first_row = {"list": [time, datetime.time(0, 0, 0, 1), None], "struct": {"at": time}}
    expected = [{"id": 1, **first_row, "map": [("at", time)]}, {"id": 2} | dict.fromkeys(columns)]
    query = table.search().select(*columns)
    assert query.to_list() == query.to_pandas().to_dict("records") == expected


def test_nanosecond_time_is_never_truncated_silently(table):
    table.add(pa.table({"id": [1, 2], "at": pa.array([1000, 1001], pa.time64("ns"))}))
    whole, time = (row["at"] for row in table.search().select("at").to_list())
    assert type(whole) is datetime.time
    assert whole < time == pickle.loads(pickle.dumps(time))
    assert str(time) == "00:00:00.000001001"
    assert table.search().where("at = ?", time).to_list() == [{"id": 2}]
    table.add_column("coarse", "Time64(us)")
    with pytest.raises(stagedex.InvalidInputError, match="coarse"):
        table.add([{"id": 3, "coarse": time}])
    with pytest.raises(stagedex.InvalidInputError, match="cannot be stored exactly"):
        table.add([{"id": 3, "at": time}, {"id": 4, "at": whole.replace(tzinfo=datetime.UTC)}])


@pytest.mark.parametrize("method_name", ["to_list", "to_pandas"])
def test_result_with_nanosecond_times_is_written_back(table, method_name):
    times = pa.array([1000, 86_399_999_999_999, None], pa.time64("ns"))
    lists = pa.array([[1, None, 0], None, []], pa.list_(times.type))
    table.add(pa.table({"id": [1, 2, 3], "at": times, "list": lists}))
    query = table.search().select("at", "list")
    expected = query.to_arrow()
    table.upsert(getattr(query, method_name)())
    assert query.to_arrow().equals(expected)


@pytest.mark.parametrize(
    ("item_type", "item"),
    [
        (pa.timestamp("us", "Asia/Tokyo"), 1),
        (pa.timestamp("ns", "+05:30"), 1),
        (pa.list_(pa.timestamp("ms", "Asia/Tokyo")), [1]),
        (pa.decimal32(5, 2), 1),
        (pa.decimal64(12, 2), 1),
    ],
)
def test_pandas_result_keeps_the_zone_and_the_decimals_of_list_items(table, item_type, item):
    lists = pa.array([[item], None], pa.list_(item_type))
    table.add(pa.table({"id": [1, 2], "items": lists}))
    frame = table.search().select("items").to_pandas()
    assert frame["items"].tolist() == lists.to_pylist()


def test_pandas_result_has_a_list_item_whose_local_time_exceeds_the_year_9999(table):
    instant = datetime.datetime(9999, 12, 31, 23, 59, 59)
    lists = pa.array([[instant, 0]], pa.list_(pa.timestamp("us", "Europe/Berlin")))
    table.add(pa.table({"id": [1], "items": lists}))
    query = table.search().select("items")
    assert query.to_pandas()["items"][0] == [instant, lists[0][1].as_py()]
    assert query.where("id = 0").to_pandas()["items"].dtype == object
