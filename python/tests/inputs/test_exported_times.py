"""Times as warehouses export them keep their meaning, or are refused."""

import io
from datetime import UTC, date, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex

from inputs.test_input_types import encode_json, post_body, read_column

NOON = datetime(2024, 1, 31, 12, tzinfo=UTC)
SPELLINGS = [
    "2024-01-31 12:00:00.000 Z",
    "2024-01-31 04:00:00.000 -0800",
    "2024-01-31 12:00:00 UTC",
    "2024-01-31 12:00:00 GMT",
    "2024-01-31 12:00:00+00",
    "2024-01-31 17:21:10+05:21:10",
    "2024-01-31 07:03:58-04:56:02",
    "2024-01-31 13:00:00.0000000 +01:00",
    "2024-01-31 07:00:00.000 America/New_York",
    "2024-01-31 07:00 America/New_York",
    "2024-01-31T12:00Z",
    "2024-01-31T04:00-08:00[America/Los_Angeles]",
    "2024-01-31T12:00:00Z[UTC]",
    "2024-01-31 13:00:00 +0100 CET",
    "2024-01-31 16:00:00 +0400 +04",
    "2024-01-31 17:45:00 +0545 +0545",
    "2024-01-31 09:00:00 -0300 -03 m=+0.001",
    "2024-01-31 12:00:00.0 +0000 UTC m=+0.001",
    "2024-01-31T12:00:00,000000000+00:00",
    "2024-01-31 4:00:00 -08:00",
    "2024-01-31 1:00:00 PM +01:00",
    "2024-01-31 7:00 AM America/New_York",
]
SPARK_VERSION = "org.apache.spark.version"
LEGACY_FOOTERS = [
    {SPARK_VERSION: "2.4.8"},
    {"org.apache.spark.sql.parquet.row.metadata": "{}"},
    {
        SPARK_VERSION: "3.5.0",
        "org.apache.spark.legacyDateTime": "",
        "org.apache.spark.legacyINT96": "",
    },
    {"writer.date.proleptic": "false"},
]


@pytest.fixture(params=["json", "dicts"])
def append_rows(request, cluster, table):
    if request.param == "dicts":
        return table.add
    return lambda rows: post_body(cluster, table, "application/x-ndjson", encode_json(rows))


@pytest.fixture
def append_parquet(cluster, table):
    def append_value(value, footer, is_int96=False):
        rows, content = pa.table({"id": [1], "time": [value]}), io.BytesIO()
        options = {"use_deprecated_int96_timestamps": is_int96, "store_schema": False}
        with pq.ParquetWriter(content, rows.schema, **options) as writer:
            writer.write_table(rows)
            writer.add_key_value_metadata(footer)
        post_body(cluster, table, "application/vnd.apache.parquet", content.getvalue())

    return append_value


@pytest.mark.parametrize("text", SPELLINGS)
def test_exported_timestamp_keeps_its_instant(table, append_rows, text):
    append_rows([{"id": 1, "time": text, "times": [text]}])
    table.add(pa.table({"id": [2], "time": [text], "times": [[text]]}))
    assert table.delete("time < '2024-01-31T06:00:00Z'")["row_count"] == 0
    assert read_column(table, "time", f"time = '{text}'") == [NOON, NOON]
    assert read_column(table, "times") == [[NOON], [NOON]]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("2024-01-31-12.00.00.000001", "12:00:00.000001"),
        ("2024-01-31 12:00:00,123", "12:00:00.123"),
        ("2024-01-31 9:00:00", "09:00"),
        ("2024-01-31 12:30:00 AM", "00:30"),
        ("2024-01-31 12:30:00 PM", "12:30"),
        ("2024-01-31 1:30 PM", "13:30"),
    ],
)
def test_exported_local_time_has_no_zone(table, append_rows, text, expected):
    append_rows([{"id": 1, "time": text}])
    table.add(pa.table({"id": [2], "time": [text]}))
    expected = datetime.fromisoformat(f"2024-01-31T{expected}")
    assert read_column(table, "time", f"time = '{text}'") == [expected, expected]


def test_string_column_compares_exported_timestamps_as_times(table):
    table.add(pa.table({"id": range(len(SPELLINGS)), "time": SPELLINGS}))
    for _ in ("scan", "index"):
        assert table.delete("time < '2024-01-31T06:00:00Z'")["row_count"] == 0
        assert (
            read_column(table, "time", "time = '2024-01-31T12:00:00Z' AND id < 9") == SPELLINGS[:9]
        )
        assert read_column(table, "time", "time <> '2024-01-31T12:00:00Z'") == []
        table.create_index(stagedex.ScalarIndex("time")).wait()


def test_column_without_a_zone_takes_utc_and_refuses_an_offset(table, append_rows):
    append_rows([{"id": 1, "time": "2024-01-31 12:00"}])
    append_rows([{"id": 2, "time": "2024-01-31 12:00:00.000 Z"}])
    with pytest.raises(stagedex.InvalidInputError):
        append_rows([{"id": 3, "time": "2024-01-31 17:21:10+05:21:10"}])
    assert read_column(table, "time") == [NOON.replace(tzinfo=None)] * 2


@pytest.mark.parametrize(
    "text",
    [
        "0044-03-15T12:00:00+00:00 BC",
        "0044-03-15 (BC) 12:00:00",
        "0044-03-15 BC",
        "10000-01-01 00:00:00",
        "-infinity",
        "\\N",
        "0000-00-00 00:00:00.000000",
        "2024-01-31 04:00:00 PST",
        "2024-01-31 12:00:00.123456789012 UTC",
        "2016-12-31 23:59:60.000 Z",
        "2024-11-03 01:30:00.000 America/New_York",
        "2024-03-10 02:30 America/New_York",
        "2024-11-03 1:30:00 AM America/New_York",
        "2024-01-31 13:00:00 PM",
        "2024-01-31 04:00 PST",
        "2024-01-31 20:00:00 GMT+8",
        "2024-01-31 13:00:00 UTC+01:00",
        "2024-01-31T13:00+01:00[UTC+01:00]",
        "2024-01-31 04:00:00 -8:00",
        "2024-01-31 12:00:00 utc",
        "2024-01-31 12:00:00.000 Z ",
        "2024-01-31-12.00.00.123456789012",
        "2016-12-31-23.59.60",
    ],
)
def test_timestamp_without_one_instant_is_refused(table, append_rows, text):
    with pytest.raises(stagedex.InvalidInputError, match=r'row 1.*column "time"'):
        append_rows([{"id": 1, "time": "2024-01-31T12:00:00Z"}, {"id": 2, "time": text}])
    assert table.count_rows() == 0


def test_text_that_starts_with_a_date_stays_text(table, append_rows):
    suffixes = [
        "12:00:00 ERROR",
        "09:00-10:00",
        "12:00:00 Japan",
        "12:00:00 a/b",
        "12:00:00 +0100 OK",
    ]
    row = {f"text_{index}": f"2024-01-31 {suffix}" for index, suffix in enumerate(suffixes)}
    append_rows([{"id": 1, **row}])
    assert table.search().select(*row).to_list() == [{"id": 1, **row}]


@pytest.mark.parametrize("footer", LEGACY_FOOTERS)
@pytest.mark.parametrize(
    ("shifted", "unchanged", "is_int96"),
    [
        (date(1582, 10, 14), date(1582, 10, 15), False),
        ({"days": [date(1, 1, 1)]}, {"days": [date(1850, 1, 1), None]}, False),
        (datetime(1899, 12, 31, tzinfo=UTC), datetime(1900, 1, 1, tzinfo=UTC), False),
        (datetime.fromisoformat("1899-12-31"), datetime.fromisoformat("1900-01-01"), True),
    ],
)
def test_value_that_the_legacy_calendar_shifts_is_refused(
    table, append_parquet, footer, shifted, unchanged, is_int96
):
    with pytest.raises(stagedex.InvalidInputError, match="legacy calendar"):
        append_parquet(shifted, footer, is_int96)
    append_parquet(unchanged, footer, is_int96)
    append_parquet(shifted, {SPARK_VERSION: "3.1.0"}, is_int96)
    assert read_column(table, "time") == [unchanged, shifted]


def test_int96_of_hive_has_the_local_time_of_its_writer(table, append_parquet):
    append_parquet(NOON, {"writer.time.zone": "Asia/Tokyo"}, is_int96=True)
    assert read_column(table, "time", "time = '2024-01-31 21:00:00'") == [NOON]
