"""Rows that an upsert or an update does not apply, and that would widen a column."""

import csv
import io
import json
import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import wait_for

STORED_ROWS = [
    {"id": 1, "revision": 5, "released": "2024-01-31", "price": 2, "note": None},
    {"id": 2, "revision": 5, "released": "", "price": 3, "note": None},
    {"id": 3, "revision": 5, "released": "2024-02-01", "price": 4, "note": None},
]
STALE_ROW = {"id": 1, "revision": 1, "released": "2024-01-30 10:00:00", "price": 1.5, "note": 7}
NEWER_ROW = {"id": 3, "revision": 6, "released": "2024-03-01", "price": 9, "note": None}


def read_rows(table):
    """Return the `repr` of each value, since 2 equals 2.0."""
    rows = table.search().select(*STORED_ROWS[0]).consistency("strong").to_list()
    return format_rows(sorted(rows, key=lambda row: row["id"]))


def format_rows(rows):
    return [{name: repr(value) for name, value in row.items()} for row in rows]


def write_file(path, rows):
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(rows), path, row_group_size=2)
    elif path.suffix == ".csv":
        text = io.StringIO()
        writer = csv.DictWriter(text, rows[0])
        writer.writeheader()
        writer.writerows(rows)
        path.write_text(text.getvalue())
    else:
        path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))


@pytest.mark.parametrize("method", ["upsert", "update"])
def test_skipped_row_changes_no_stored_value(table, method):
    table.add(STORED_ROWS)
    assert getattr(table, method)([STALE_ROW], if_greater="revision")["row_count"] == 0
    assert read_rows(table) == format_rows(STORED_ROWS)
    result = getattr(table, method)([STALE_ROW, NEWER_ROW], if_greater="revision")
    assert result["row_count"] == 1
    assert read_rows(table) == format_rows([*STORED_ROWS[:2], NEWER_ROW])


@pytest.mark.parametrize("command", ["upsert", "update"])
@pytest.mark.parametrize("suffix", [".csv", ".jsonl", ".parquet"])
def test_only_the_applied_rows_of_a_file_widen_columns(cluster, table, tmp_path, command, suffix):
    table.add(STORED_ROWS)
    newer_row = NEWER_ROW | {"price": 9.5}
    rows = [STALE_ROW, STALE_ROW | {"id": 3}, newer_row, STALE_ROW | {"id": 2}]
    write_file(path := tmp_path / f"rows{suffix}", rows)
    cluster.run_command(command, table.name, path, "--if-greater=revision")
    expected = [row | {"price": float(row["price"])} for row in STORED_ROWS[:2]]
    assert read_rows(table) == format_rows([*expected, newer_row])


@pytest.mark.parametrize("command", ["upsert", "update"])
@pytest.mark.parametrize(("skipped", "applied"), [("1.2.3", "3.10"), ("007", "12"), ("US", "NA")])
def test_skipped_row_of_csv_still_shows_that_its_column_is_text(
    cluster, table, tmp_path, command, skipped, applied
):
    table.add(STORED_ROWS)
    rows = [STORED_ROWS[0] | {"revision": 1, "note": skipped}, NEWER_ROW | {"note": applied}]
    write_file(path := tmp_path / "rows.csv", rows)
    cluster.run_command(command, table.name, path, "--if-greater=revision")
    assert [row["note"] for row in read_rows(table)] == ["None", "None", repr(applied)]


def test_update_of_an_absent_key_changes_no_stored_value(table):
    table.add(STORED_ROWS)
    rows = [STALE_ROW | {"id": 9}, {"id": 3, "price": 8}, {"id": 1, "revision": 6}]
    assert table.update(rows)["row_count"] == 2
    expected = [STORED_ROWS[0] | {"revision": 6}, STORED_ROWS[1], STORED_ROWS[2] | {"price": 8}]
    assert read_rows(table) == format_rows(expected)


@pytest.mark.parametrize("method", ["upsert", "update"])
@pytest.mark.parametrize("changed_key", [1, 2])
def test_excluded_row_applies_if_a_concurrent_write_lowers_its_stored_row(
    testbed, method, changed_key
):
    table = testbed.start_coordinator().create_table(STORED_ROWS, auto_index=False)
    node = testbed.start_query_node(store_proxy=True)
    is_uploading, has_changed = threading.Event(), threading.Event()

    def hold_upload(request):
        is_uploading.set()
        has_changed.wait()
        return request.forward()

    node.store_proxy.intercept_requests("PUT", "/files/", hold_upload)
    write = getattr(node.connect().open_table(table.name), method)
    # Its size keeps the write out of a group.
    newer_row = NEWER_ROW | {"note": "x" * (2 << 20)}
    stale_row = STORED_ROWS[0] | {"revision": 1, "price": 1.5}
    result = testbed.start_thread(write, [stale_row, newer_row], if_greater="revision")
    wait_for("the upload", is_uploading.is_set)
    table.update([{"id": changed_key, "revision": 0}])
    has_changed.set()
    assert result.result()["row_count"] == (2 if changed_key == 1 else 1)
    prices = [row["price"] for row in read_rows(node.connect().open_table(table.name))]
    assert prices == (["1.5", "3.0", "9.0"] if changed_key == 1 else ["2", "3", "9"])
