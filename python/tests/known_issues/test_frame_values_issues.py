"""Open bugs in the subject of `inputs/test_frame_values.py`."""

import contextlib

import pyarrow as pa
import pytest
import stagedex
from harness import IMPORT_PREFIX, TABLE, encode_parquet
from stagedex import _rows

from . import mark_known_issue


@mark_known_issue("P40: an import widens a column that has a text index", strict=True)
def test_import_keeps_a_text_indexed_column_of_dates(testbed, node):
    table = node.connect().create_table(TABLE)
    table.add([{"id": 1, "note": "2024-01-01"}])
    table.create_index(stagedex.TextIndex("note")).wait()
    rows = pa.table({"id": [2], "note": ["2024-01-02T10:00:00"]})
    testbed.write_object("incoming/a.parquet", encode_parquet(rows))
    assert not node.wait_for_build(table.import_parquet(IMPORT_PREFIX)).get("error")


@mark_known_issue(
    "P35: the unused slot below a null struct is converted",
    strict=True,
    raises=stagedex.InvalidInputError,
)
def test_string_field_of_a_null_struct_is_ignored(table):
    table.add(pa.table({"id": [0], "item": pa.nulls(1, pa.struct({"price": pa.decimal128(5, 2)}))}))
    table.add(pa.table({"id": [1, 2], "item": [{"price": "1.50"}, None]}))


@mark_known_issue(
    "P39: some times of results are refused", strict=True, raises=stagedex.InvalidInputError
)
@pytest.mark.parametrize("data_type", [pa.date64(), pa.timestamp("ns")], ids=str)
def test_time_of_a_result_can_be_upserted(table, data_type):
    table.add(pa.table({"id": [0], "value": pa.array([1], data_type)}))
    table.upsert(table.search().select("value").to_list())


@mark_known_issue(
    "P41: times beyond the year 9999 are refused",
    strict=True,
    raises=(stagedex.InvalidInputError, OverflowError),
)
@pytest.mark.parametrize(
    ("data_type", "value"),
    [(pa.date32(), 2**31 - 1), (pa.date64(), 2**50 + 1), (pa.timestamp("us"), 2**63 - 1)],
)
def test_distant_time_of_a_result_can_be_upserted(table, data_type, value):
    table.add(pa.table({"id": [0, 1], "value": pa.array([0, value], data_type)}))
    table.upsert(table.search().select("value").to_list())


@mark_known_issue("P42: JSON Lines refuse some values of JSON results", strict=True)
@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.duration("s"), 2**63 - 1),
        (pa.map_(pa.duration("s"), pa.int8()), [(90, 1)]),
        (pa.map_(pa.bool_(), pa.int8()), [(True, 1)]),
    ],
)
def test_json_result_can_be_upserted(node, data_type, value):
    node.create_table(pa.table({"id": [0], "value": pa.array([value], data_type)}))
    result = node.send_query(columns=["value"], consistency="strong").require_success()
    assert node.send_post("upsert", result["rows"]).status == 200


@mark_known_issue(
    "P43: the bytes of dicts depend on a map column", strict=True, raises=stagedex.ConflictError
)
def test_repeated_map_write_returns_its_result_after_a_restore(table):
    table.add(pa.table({"id": [0], "counts": pa.nulls(1, pa.map_(pa.string(), pa.int64()))}))
    rows = [{"id": 1, "counts": {"a": 1}}]
    expected = table.add(rows, idempotency_key="load")
    table.restore(1)
    assert table.add(rows, idempotency_key="load") == expected


@mark_known_issue("P51: an empty slice keeps its offset, but not its buffer", strict=True)
def test_keyed_write_converts_empty_lists_of_a_sliced_array():
    lists = pa.ListArray.from_arrays([0, 0, 0], pa.array(range(9)).slice(3, 0))
    rows, batches = pa.table({"id": [0, 1], "tags": lists}), []
    with contextlib.suppress(pa.ArrowIndexError):
        batches = list(_rows.read_batches(rows, list, is_repeatable=True))
    assert [row for batch in batches for row in batch.to_pylist()] == rows.to_pylist()


@mark_known_issue("P52: each slice of a nested view column has all of its buffers", strict=True)
def test_nested_views_are_sent_once():
    values = pa.array([f"{index:0100}" for index in range(100_000)], pa.string_view())
    rows = pa.table({"tags": pa.ListArray.from_arrays(range(len(values) + 1), values)})
    sent_bytes = sum(map(pa.ipc.get_record_batch_size, _rows.read_batches(rows, list)))
    assert sent_bytes < 2 * rows.get_total_buffer_size()
