"""Rows that an upsert or an update does not apply, and that would widen a column."""

import csv
import io
import json
import random
import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import IMPORT_PREFIX, encode_parquet, wait_for
from stagedex import ScalarIndex

STORED_ROWS = [
    {"id": 1, "revision": 5, "released": "2024-01-31", "price": 2, "note": None},
    {"id": 2, "revision": 5, "released": "", "price": 3, "note": None},
    {"id": 3, "revision": 5, "released": "2024-02-01", "price": 4, "note": None},
]
STALE_ROW = {"id": 1, "revision": 1, "released": "2024-01-30 10:00:00", "price": 1.5, "note": 7}
NEWER_ROW = {"id": 3, "revision": 6, "released": "2024-03-01", "price": 9, "note": None}


def read_rows(table, limit=10):
    """Return the `repr` of each value, since 2 equals 2.0."""
    rows = table.search().select(*STORED_ROWS[0]).consistency("strong").limit(limit).to_list()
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


@pytest.mark.parametrize("method", ["upsert", "update"])
@pytest.mark.parametrize("changed_key", [1, 3])
def test_row_that_a_concurrent_write_supersedes_widens_no_column(testbed, method, changed_key):
    table = testbed.start_coordinator().create_table(STORED_ROWS, auto_index=False)
    node = testbed.start_query_node(store_proxy=True)
    write = getattr(node.connect().open_table(table.name), method)
    # A smaller update starts over after any change of its rows.
    note = random.Random(1).randbytes(2 << 20).hex()
    rows = [STORED_ROWS[0] | {"revision": 6, "price": 1.5}, NEWER_ROW | {"note": note}]
    with node.store_proxy.hold_first_response("PUT", ".parquet") as is_held:
        result = testbed.start_thread(write, rows, if_greater="revision")
        assert is_held.wait(120)
        table.update([{"id": changed_key, "revision": 9}])
    assert result.result()["row_count"] == 1
    prices = [row["price"] for row in read_rows(node.connect().open_table(table.name))]
    assert prices == (["2", "3", "9"] if changed_key == 1 else ["1.5", "3.0", "4.0"])


@pytest.mark.parametrize("suffix", [".csv", ".jsonl", ".parquet"])
def test_superseded_row_of_an_upsert_changes_no_stored_value(cluster, table, tmp_path, suffix):
    table.add(STORED_ROWS)
    write_file(path := tmp_path / f"rows{suffix}", [STALE_ROW | {"id": 3}, NEWER_ROW])
    cluster.run_command("upsert", table.name, path)
    assert read_rows(table) == format_rows([*STORED_ROWS[:2], NEWER_ROW])


def test_excluded_row_still_keeps_a_partition_from_its_column(cluster, table, tmp_path):
    table.add([row | {"note": "stored"} for row in STORED_ROWS])
    (directory := tmp_path / "rows/note=directory").mkdir(parents=True)
    write_file(directory / "rows.jsonl", [STALE_ROW | {"note": "file"}, NEWER_ROW])
    cluster.run_command("upsert", table.name, tmp_path / "rows", "--if-greater=revision")
    assert [row["note"] for row in read_rows(table)] == ["'stored'", "'stored'", "None"]


def write_objects(testbed, *objects):
    for index, rows in enumerate(objects):
        content = encode_parquet(pa.Table.from_pylist(rows), row_group_size=2)
        testbed.write_object(f"incoming/{index:02}.parquet", content)


def list_stages(status):
    return {stage["name"] for stage in status["stages"]}


@pytest.mark.parametrize("if_greater", ["revision", None])
@pytest.mark.parametrize("new_price", [7.0, 7.5])
def test_only_the_applied_rows_of_an_import_widen_columns(testbed, node, if_greater, new_price):
    table = node.create_table(STORED_ROWS, ScalarIndex("price"))
    new_rows = [NEWER_ROW | {"id": key, "price": new_price} for key in range(4, 44)]
    # More than 32 objects take two tasks.
    objects = [[STALE_ROW | {"id": row["id"]}, row] for row in [NEWER_ROW, *new_rows]]
    write_objects(testbed, *objects, *[[STALE_ROW]] * bool(if_greater))
    status = table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater=if_greater).wait()
    convert = int if new_price.is_integer() else float
    expected = [*STORED_ROWS[:2], NEWER_ROW, *new_rows]
    expected = [row | {"price": convert(row["price"])} for row in expected]
    assert read_rows(table, 100) == format_rows(expected)
    assert status["discarded_row_count"] == len(objects) + bool(if_greater)
    assert table.count_rows(f"price = {new_price}") == len(new_rows)
    assert [index["unindexed_row_count"] for index in table.describe()["indexes"]] == [0]
    assert table.verify()["ok"]


def test_import_of_only_skipped_rows_changes_no_stored_value(testbed, node):
    table = node.create_table(STORED_ROWS)
    write_objects(testbed, [STALE_ROW])
    table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater="revision").wait()
    assert read_rows(table) == format_rows(STORED_ROWS)


def test_import_is_written_once_if_its_applied_rows_widen_the_same_columns(testbed, node):
    table = node.create_table(STORED_ROWS)
    write_objects(testbed, [STALE_ROW, STALE_ROW | {"id": 4}])
    status = table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater="revision").wait()
    assert {"select", "rewrite"} & list_stages(status) == {"select"}
    assert [row["price"] for row in read_rows(table)] == ["2.0", "3.0", "4.0", "1.5"]


@pytest.mark.parametrize(
    ("change", "expected_prices"),
    [
        ({"id": 1, "revision": 0}, ["1.5", "3.0", "9.0", "9.0", "9.0"]),
        ({"id": 2, "revision": 0}, ["2", "8", "9", "9", "9"]),
        ({"id": 3, "revision": 7}, ["2", "3", "4", "9", "9"]),
    ],
)
def test_import_follows_a_write_during_its_rewrite(testbed, change, expected_prices):
    testbed.start_coordinator()
    node = testbed.start_query_node()
    worker = testbed.start_worker(store_proxy=True)
    table = node.create_table(STORED_ROWS, ScalarIndex("price"))
    stale_rows = [STORED_ROWS[0] | {"revision": 1, "price": 1.5}, NEWER_ROW | {"id": 4}]
    stale_rows.append(STORED_ROWS[1] | {"revision": 1, "price": 8})
    write_objects(testbed, [*stale_rows, NEWER_ROW, NEWER_ROW | {"id": 5}])
    jobs, is_rewriting, has_changed = [], threading.Event(), threading.Event()

    def hold_rewrite(request):
        if "rewrite" in list_stages(wait_for("the import", lambda: jobs)[0].status()):
            is_rewriting.set()
            has_changed.wait()
        return request.forward()

    worker.store_proxy.intercept_requests("PUT", "data", hold_rewrite)
    jobs.append(table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater="revision"))
    try:
        wait_for("the rewrite", is_rewriting.is_set, 300)
        table.update([change])
    finally:
        has_changed.set()
    jobs[0].wait()
    assert [row["price"] for row in read_rows(table)] == expected_prices
    assert table.count_rows("price = 9") == sum(float(price) == 9 for price in expected_prices)
    assert table.verify()["ok"]


def run_overtaken_import(testbed, objects, superseded_key):
    """Return the table and the status of an import, during whose selection a greater row commits."""
    testbed.start_coordinator()
    node = testbed.start_query_node()
    worker = testbed.start_worker(store_proxy=True)
    table = node.create_table(STORED_ROWS, ScalarIndex("price"))
    write_objects(testbed, *objects)
    jobs, is_selecting, has_changed = [], threading.Event(), threading.Event()

    def hold_selection(request):
        if "select" in list_stages(wait_for("the import", lambda: jobs)[0].status()):
            is_selecting.set()
            has_changed.wait()
        return request.forward()

    worker.store_proxy.intercept_requests("GET", "incoming", hold_selection)
    jobs.append(table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater="revision"))
    try:
        wait_for("the selection", is_selecting.is_set, 300)
        table.upsert([STORED_ROWS[0] | {"id": superseded_key, "revision": 9}])
    finally:
        has_changed.set()
    return table, jobs[0].wait()


@pytest.mark.parametrize("skipped_note", [None, 7])
def test_row_that_a_write_supersedes_during_an_import_widens_no_column(testbed, skipped_note):
    # With a note, the first selection leads to a rewrite.
    skipped_row = STORED_ROWS[1] | {"revision": 1, "note": skipped_note}
    rows = [STORED_ROWS[0] | {"revision": 6, "price": 1.5}, skipped_row, NEWER_ROW]
    table, status = run_overtaken_import(testbed, [rows], superseded_key=1)
    assert status["discarded_row_count"] == 2
    expected = [STORED_ROWS[0] | {"revision": 9}, STORED_ROWS[1], NEWER_ROW]
    assert read_rows(table) == format_rows(expected)
    assert table.count_rows("price = 9") == 1
    assert table.verify()["ok"]


def test_import_selects_once_if_a_task_without_superseded_rows_widens_the_column(testbed):
    generator = random.Random(0)
    # Objects of over 32 MiB together have a task each.
    large_rows = [
        NEWER_ROW | {"id": key, "price": 1.5, "note": generator.randbytes(1 << 18).hex()}
        for key in range(10, 90)
    ]
    rows = [NEWER_ROW | {"price": 1.5, "note": "a"}, NEWER_ROW | {"id": 2, "revision": 1}]
    table, status = run_overtaken_import(testbed, [large_rows, rows], superseded_key=3)
    task_counts = {stage["name"]: stage["task_count"] for stage in status["stages"]}
    assert task_counts["select"] == task_counts["import"] > 1
    assert [row["price"] for row in read_rows(table, 4)] == ["2.0", "3.0", "2.0", "1.5"]


def run_import_with_overtaken_selections(testbed, prices):
    """Import the keys from 10 on with `prices`. During each selection, a write supersedes the next.

    Return the table, and the number of selections.
    """
    testbed.start_coordinator()
    node, worker = testbed.start_query_node(), testbed.start_worker(store_proxy=True)
    table = node.create_table(STORED_ROWS)
    rows = [NEWER_ROW | {"id": key, "price": price} for key, price in enumerate(prices, 10)]
    write_objects(testbed, [STORED_ROWS[1] | {"revision": 1}, *rows])
    jobs, superseded_keys, lock = [], set(), threading.Lock()

    def count_selections():
        stages = wait_for("the import", lambda: jobs)[0].status()["stages"]
        return sum(stage["task_count"] for stage in stages if stage["name"] == "select")

    def supersede_row(request):
        with lock:
            key = 9 + count_selections()
            if key > 9 and key not in superseded_keys:
                superseded_keys.add(key)
                table.upsert([NEWER_ROW | {"id": key, "revision": 9}])
        return request.forward()

    worker.store_proxy.intercept_requests("GET", "incoming", supersede_row)
    jobs.append(table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater="revision"))
    jobs[0].wait()
    return table, count_selections()


def test_import_selects_at_most_twice_under_steady_writes(testbed):
    table, selection_count = run_import_with_overtaken_selections(testbed, [1.5] * 4)
    assert selection_count == 2
    assert [row["price"] for row in read_rows(table)[3:]] == ["9.0", "9.0", "1.5", "1.5"]


@pytest.mark.parametrize(("stored_price", "field"), [(None, "NaN"), (2, "NaN"), (2, "1e3")])
def test_superseded_row_still_shows_that_a_field_is_a_float(
    cluster, table, tmp_path, stored_price, field
):
    table.add([{"id": 1, "price": stored_price, "stock": 3}])
    (path := tmp_path / "rows.csv").write_text(f"id,price,stock\n5,1.5,0.5\n5,{field},4\n")
    cluster.run_command("upsert", table.name, path)
    rows = table.search().select("price", "stock").consistency("strong").to_list()
    assert format_rows(rows[1:]) == format_rows([{"id": 5, "price": float(field), "stock": 4}])


@pytest.mark.parametrize(
    ("stored", "first", "later", "expected"),
    [
        (None, 1.5, 2, "2.0"),
        (2, 2.0, -0.0, "-0.0"),
        ("2024-01-01", "text", "2024-01-02T03:00:00", "'2024-01-02T03:00:00'"),
    ],
)
def test_parts_of_an_import_may_disagree_on_a_type(testbed, node, stored, first, later, expected):
    table = node.create_table([{"id": -1, "value": stored, "body": "a"}])
    repeated = [{"id": 0, "value": 1.5 if stored == 2 else first}, {"id": 0, "value": first}]
    # Objects of over 32 MiB together have a task each.
    padded = [row | {"body": ""} for row in repeated]
    generator = random.Random(0)
    padded += [
        {"id": key, "value": first, "body": generator.randbytes(1 << 18).hex()}
        for key in range(1, 81)
    ]
    write_objects(testbed, padded, [{"id": 98, "value": later, "body": ""}])
    table.import_parquet(IMPORT_PREFIX, mode="upsert").wait()
    assert repr(table.search().where("id = 98").select("value").to_list()[0]["value"]) == expected
