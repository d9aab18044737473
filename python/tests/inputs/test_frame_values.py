"""Values and metadata that pandas, pyarrow and query results produce."""

import datetime
import io
import math
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex
from harness import IMPORT_PREFIX, TABLE, encode_parquet
from stagedex import _rows


def read_column(table, name):
    return [row[name] for row in table.search().select(name).to_list()]


def test_numpy_boolean_is_bound_to_a_placeholder(table):
    table.add([{"id": 1, "is_active": True}, {"id": 2, "is_active": False}])
    for predicate, value in (("is_active = ?", np.False_), ("is_active IN ?", np.array([False]))):
        assert [row["id"] for row in table.search().where(predicate, value).to_list()] == [2]


def test_result_with_a_uuid_can_be_upserted(table):
    table.add(pa.table({"id": [1], "owner": pa.array([uuid.UUID(int=5).bytes], pa.binary(16))}))
    table.upsert(table.search().select("owner").to_list())
    assert read_column(table, "owner") == [uuid.UUID(int=5).bytes]


@pytest.mark.parametrize("size", [{"height": 4, "width": 1}, {"height": 4}])
def test_dict_in_a_frame_is_matched_by_name(table, size):
    sizes = pa.StructArray.from_arrays([[1], [2]], ["width", "height"])
    table.add(pa.table({"id": [1], "size": sizes}))
    table.update(pd.DataFrame([{"id": 1, "size": size}]))
    assert read_column(table, "size") == [{"width": 1, "height": 4}]


@pytest.mark.parametrize(
    ("data_type", "text", "value"),
    [
        (pa.time64("us"), "09:30:00", datetime.time(9, 30)),
        (pa.decimal128(9, 2), "2.00", 2),
        (pa.duration("us"), "PT5S", datetime.timedelta(seconds=5)),
    ],
)
def test_string_in_a_dict_converts_to_its_column(table, data_type, text, value):
    table.add(pa.table({"id": [1], "value": pa.array([value], data_type)}))
    table.add([{"id": 2, "value": text}])
    assert read_column(table, "value") == [value, value]


def test_result_with_a_map_can_be_upserted(table):
    tags = pa.array([[("color", "red")]], pa.map_(pa.string(), pa.string()))
    table.add(pa.table({"id": [1], "tags": tags}))
    table.upsert(table.search().select("tags").to_list())
    assert read_column(table, "tags") == [[("color", "red")]]


@pytest.mark.parametrize(
    ("unit", "options"),
    [("s", {}), ("us", {"coerce_timestamps": "ms"}), ("ns", {"version": "2.4"})],
)
def test_parquet_with_a_coerced_unit_keeps_its_time_zone(testbed, node, unit, options):
    def create_rows(zone):
        # 20:00 on January 1, and 08:00 on January 2, in Tokyo.
        values = [datetime.datetime(2024, 1, 1, hour, tzinfo=datetime.UTC) for hour in (11, 23)]
        times = pa.array(values, pa.timestamp(unit, zone))
        events = pa.StructArray.from_arrays([[1, 2], times], ["code", "at"])
        return pa.table(
            {"id": [1, 2], "created": times, "events": pa.ListArray.from_arrays([0, 1, 2], events)}
        )

    body = encode_parquet(create_rows("Asia/Tokyo"), **options)
    testbed.write_object("incoming/a.parquet", body)
    appended, imported, utc_table = map(node.connect().create_table, (TABLE, "imported", "utc"))
    assert node.send_post("append", body).status == 200
    imported.import_parquet(IMPORT_PREFIX).wait()
    for table in (appended, imported):
        table.delete("created < '2024-01-02'")
        rows = table.search().select("created", "events").to_arrow()
        assert rows["id"].to_pylist() == [2]
        assert rows["events"].type.value_type["at"].type.tz == "Asia/Tokyo"

    # Release 0.3.0 made UTC columns from such a file.
    utc_table.add(create_rows("UTC").set_column(0, "id", pa.array([3, 4])))
    utc_table.import_parquet(IMPORT_PREFIX).wait()
    for name in ("created", "events"):
        assert read_column(utc_table, name) == create_rows("UTC")[name].to_pylist() * 2


@pytest.mark.parametrize("is_int96", [False, True])
def test_parquet_without_an_arrow_schema_keeps_the_zone_of_pandas(testbed, node, is_int96):
    times = pd.to_datetime(["2024-01-01 20:00", "2024-01-02 08:00"])
    columns = {"id": [1, 2], "size": [{"width": 1, "height": 2}] * 2, "local": times}
    frame = pd.DataFrame({**columns, "created": times.tz_localize("Asia/Tokyo")})
    frame.attrs = {"fill_value": math.nan}
    rows, sink = pa.Table.from_pandas(frame), pa.BufferOutputStream()
    # This is the metadata that fastparquet writes.
    options = {"store_schema": False, "use_deprecated_int96_timestamps": is_int96}
    with pq.ParquetWriter(sink, rows.schema, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata(rows.schema.metadata)
    body = sink.getvalue().to_pybytes()
    testbed.write_object("incoming/a.parquet", body)
    appended, imported = map(node.connect().create_table, (TABLE, "imported"))
    assert node.send_post("append", body).status == 200
    imported.import_parquet(IMPORT_PREFIX).wait()
    for table in (appended, imported):
        table.delete("created < '2024-01-02'")
        assert table.search().select(rows.column_names).to_list() == rows.to_pylist()[1:]


@pytest.mark.parametrize(
    ("key_type", "keys"),
    [
        (pa.decimal128(4, 2), ["2", "1.0", "1.00"]),
        (pa.timestamp("s", "UTC"), ["2024-01-02", "2024-01-01", "2024-01-01T01:00:00+01:00"]),
    ],
)
def test_json_map_with_equal_keys_is_refused(node, key_type, keys):
    maps = pa.nulls(1, pa.list_(pa.map_(key_type, pa.int8())))
    node.create_table(pa.table({"id": [0], "value": maps}))
    for names, status in ((keys[:2], 200), (keys[1:], 400)):
        rows = [{"id": 1, "value": [dict.fromkeys(names, 1), None, {}] * 2}]
        assert node.send_post("append", rows).status == status


def test_json_map_key_is_not_a_number_of_duration_units(node):
    node.create_table(
        pa.table({"id": [0], "value": pa.nulls(1, pa.map_(pa.duration("us"), pa.int8()))})
    )
    assert node.send_post("append", [{"id": 1, "value": {"90000": 1}}]).status == 400


def test_duration_partition_needs_a_unit(testbed, node):
    table = node.create_table(pa.table({"id": [0], "delay": pa.nulls(1, pa.duration("us"))}))
    for text in ("90000", "PT90S"):
        body = encode_parquet(pa.table({"id": [1]}))
        testbed.write_object(f"incoming/{text}/delay={text}/a.parquet", body)
        node.wait_for_build(table.import_parquet(f"{IMPORT_PREFIX.rstrip('/')}/{text}/"))
    assert read_column(table, "delay") == [None, datetime.timedelta(seconds=90)]


def test_import_keeps_a_text_indexed_column_of_dates(testbed, node):
    table = node.connect().create_table(TABLE)
    table.add([{"id": 1, "note": "2024-01-01"}])
    table.create_index(stagedex.TextIndex("note")).wait()
    rows = pa.table({"id": [2], "note": ["2024-01-02T10:00:00"]})
    testbed.write_object("incoming/a.parquet", encode_parquet(rows))
    assert not node.wait_for_build(table.import_parquet(IMPORT_PREFIX)).get("error")
    assert read_column(table, "note") == ["2024-01-01", "2024-01-02T10:00:00"]


def test_string_field_of_a_null_struct_is_ignored(table):
    table.add(pa.table({"id": [0], "item": pa.nulls(1, pa.struct({"price": pa.decimal128(5, 2)}))}))
    table.add(pa.table({"id": [1, 2], "item": [{"price": "1.50"}, None]}))
    assert read_column(table, "item") == [None, {"price": Decimal("1.50")}, None]


@pytest.mark.parametrize("data_type", [pa.date64(), pa.timestamp("ns")], ids=str)
def test_time_of_a_result_can_be_upserted(table, data_type):
    table.add(pa.table({"id": [0], "value": pa.array([1], data_type)}))
    query = table.search().select("value")
    expected = query.to_arrow()
    table.upsert(query.to_list())
    assert query.to_arrow() == expected


@pytest.mark.parametrize(
    ("data_type", "value"),
    [(pa.date32(), 2**31 - 1), (pa.date64(), 2**50 + 1), (pa.timestamp("us"), 2**63 - 1)],
)
def test_distant_time_of_a_result_can_be_upserted(table, data_type, value):
    table.add(pa.table({"id": [0, 1], "value": pa.array([0, value], data_type)}))
    query = table.search().select("value")
    expected = query.to_arrow()
    table.upsert(query.to_list())
    assert query.to_arrow() == expected


def test_keyed_write_converts_empty_lists_of_a_sliced_array():
    lists = pa.ListArray.from_arrays([0, 0, 0], pa.array(range(9)).slice(3, 0))
    rows = pa.table({"id": [0, 1], "tags": lists})
    batches = list(_rows.read_batches(rows, list, is_repeatable=True))
    assert [row for batch in batches for row in batch.to_pylist()] == rows.to_pylist()


def test_nested_views_are_sent_once():
    values = pa.array([f"{index:0100}" for index in range(100_000)], pa.string_view())
    rows = pa.table({"tags": pa.ListArray.from_arrays(range(len(values) + 1), values)})
    sent_bytes = sum(map(pa.ipc.get_record_batch_size, _rows.read_batches(rows, list)))
    assert sent_bytes < 2 * rows.get_total_buffer_size()


def test_repeated_map_write_conflicts_only_once_a_restore_has_undone_it(table):
    table.add(pa.table({"id": [0], "counts": pa.nulls(1, pa.map_(pa.string(), pa.int64()))}))
    rows = [{"id": 1, "counts": {"a": 1}}]
    expected = table.add(rows, idempotency_key="load")
    table.add_column("stock", "Int64")
    table.restore(expected["version"])
    assert table.add(rows, idempotency_key="load") == expected
    table.restore(1)
    with pytest.raises(stagedex.ConflictError, match="undone"):
        table.add(rows, idempotency_key="load")
    assert table.count_rows() == 0


def test_column_that_is_empty_in_the_first_chunk_of_pandas_takes_integers_and_fractions(table):
    for chunk in pd.read_csv(io.StringIO("id,discount\n1,\n2,5\n3,7.5\n"), chunksize=1):
        table.add(chunk)
        assert table.count_rows("discount > 10") == 0
    rows = table.search().select("discount").to_list()
    assert [row["discount"] for row in rows] == [None, 5, 7.5]
