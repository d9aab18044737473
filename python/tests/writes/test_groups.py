"""Concurrent small writes, which the leader commits in groups, and `if_greater`."""

import json
import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
import stagedex
from harness import run_concurrently, wait_for


def read_values(table, column):
    rows = table.search().select(column).consistency("strong").limit(10_000).to_list()
    return sorted((row["id"], row[column]) for row in rows)


@pytest.mark.parametrize(
    ("route", "create_body"),
    [
        ("upsert", lambda key: [{"id": key, "stock": 1}]),
        ("update", lambda key: [{"id": key, "stock": 1}]),
        ("delete", lambda key: {"filter": f"id = {key}"}),
    ],
)
def test_concurrent_writes_of_distinct_keys_share_writes_of_the_head(testbed, route, create_body):
    coordinator = testbed.start_coordinator(store_proxy=True)
    node, keys = testbed.start_query_node(), range(40)
    node.create_table([{"id": key, "stock": 0} for key in keys])
    # GCS allows one write a second to an object.
    coordinator.store_proxy.delay_requests(1, "PUT", "/heads/")
    responses = run_concurrently(
        lambda key: node.send_post(route, create_body(key), timeout=20), keys
    )
    assert sum(response.status == 200 for response in responses) == len(keys)


def test_invalid_write_fails_alone_and_takes_no_sequence(testbed):
    node = testbed.start_cluster()
    table = node.create_table([{"id": -1, "stock": 0}])
    rows = [{"id": key, "stock": "many" if key % 4 == 0 else key} for key in range(64)]
    responses = run_concurrently(lambda row: node.send_post("upsert", [row]), rows)
    assert [response.status for response in responses] == [400, 200, 200, 200] * 16
    sequences = {}
    for response in responses:
        if response.status == 200:
            result = response.require_success()
            sequences.setdefault(result["version"], []).append(result["sequence"])
    assert all(sorted(numbers) == list(range(len(numbers))) for numbers in sequences.values())
    assert read_values(table, "stock") == [(-1, 0), *((key, key) for key in range(64) if key % 4)]


def test_appends_without_keys_take_effect_once_across_a_crash_of_the_leader(testbed):
    node = testbed.start_cluster("--lease-timeout=2s")
    table = node.create_table([{"id": -1, "client": -1}], auto_index=False)
    results, is_done = {}, threading.Event()

    def append_rows(client):
        for key in range(client, 6400, 32):
            if not is_done.is_set():
                results[key] = node.send_post("append", [{"id": key, "client": client}])

    with ThreadPoolExecutor(32) as executor:
        clients = [executor.submit(append_rows, client) for client in range(32)]
        try:
            wait_for("writes before the crash", lambda: len(results) > 200)
            testbed.coordinator.restart()
            result_count = len(results)
            wait_for("writes after the crash", lambda: len(results) > result_count + 200)
        finally:
            is_done.set()
    for client in clients:
        client.result()
    assert {response.status for response in results.values()} == {200}
    assert [key for key, _ in read_values(table, "client")] == [-1, *sorted(results)]


def test_if_greater_keeps_the_newest_price_in_any_order_of_arrival(table):
    table.add([{"id": key, "updated": 0, "price": 0.5} for key in range(4)])
    changes = [(key, updated) for key in range(4) for updated in range(1, 16)]
    random.Random(1).shuffle(changes)

    def write_change(change):
        key, updated = change
        write = table.upsert if updated % 2 else table.update
        return write(
            [{"id": key, "updated": updated, "price": updated + 0.5}], if_greater="updated"
        )

    results = run_concurrently(write_change, changes)
    assert read_values(table, "price") == [(key, 15.5) for key in range(4)]
    newest = dict.fromkeys(range(4), 0)
    history = sorted(
        (result["version"], result["sequence"], result["row_count"], change)
        for result, change in zip(results, changes, strict=True)
    )
    for _, _, row_count, (key, updated) in history:
        assert row_count == (updated > newest[key])
        newest[key] = max(newest[key], updated)


def test_if_greater_through_http_and_its_refusals(node):
    table = node.create_table([{"id": 1, "rank": 5.5, "tags": ["a"]}, {"id": 2, "rank": None}])
    rows = [{"id": key, "rank": rank, "tags": None} for key, rank in [(1, 5.5), (2, 3), (2, 1)]]
    assert node.send_post("upsert?if_greater=rank", rows).require_success()["row_count"] == 1
    for path, row in [
        ("append?if_greater=rank", rows[0]),
        ("upsert?if_greater=absent", rows[0]),
        ("upsert?if_greater=tags", {**rows[0], "tags": ["b"]}),
        ("update?if_greater=rank", {"id": 1, "rank": None}),
        ("update?if_greater=rank", {"id": 1, "tags": ["b"]}),
    ]:
        response = node.send_post(path, [row])
        assert (response.status, "if_greater" in str(response)) == (400, True), response
    with pytest.raises(stagedex.InvalidInputError, match="NaN"):
        table.update(pa.table({"id": [1], "rank": [math.nan]}), if_greater="rank")
    assert read_values(table, "rank") == [(1, 5.5), (2, 3)]


@pytest.mark.parametrize(("command", "new_rows"), [("upsert", [(3, 1)]), ("update", [])])
def test_if_greater_on_the_command_line(cluster, table, tmp_path, command, new_rows):
    table.add([{"id": 1, "rank": 5}, {"id": 2, "rank": 5}])
    path = tmp_path / "rows.jsonl"
    rows = [{"id": 1, "rank": 4}, {"id": 2, "rank": 6}, {"id": 3, "rank": 1}]
    path.write_text("\n".join(map(json.dumps, rows)))
    output = cluster.run_command(command, table.name, str(path), "--if-greater=rank", "--json")
    assert json.loads(output)["row_count"] == 1 + len(new_rows)
    assert read_values(table, "rank") == [(1, 5), (2, 6), *new_rows]


def test_leader_merges_small_writes_while_no_worker_runs(testbed):
    node = testbed.start_cluster()
    table = node.create_table([{"id": 0, "title": "hat"}], stagedex.TextIndex("title"))
    testbed.worker.stop()
    for key in range(1, 40):
        table.add([{"id": key, "title": "hat"}])
    wait_for("merged files", lambda: sum(it["kind"] == "data" for it in table.list_files()) < 16)
    assert len(table.search("hat").limit(100).to_list()) == 40


def test_grouped_update_reads_no_value_below_a_null_struct(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    node, keys = testbed.start_query_node(), range(40)
    size_type = pa.struct([("width", pa.float64()), ("unit", pa.string())])
    sizes = pa.array([{"width": 1.0, "unit": "cm"}] * len(keys), size_type)
    table = node.create_table(pa.table({"id": keys, "size": sizes}))
    hidden_size = pa.StructArray.from_arrays(
        [pa.array([7.0]), pa.array(["hidden"])], fields=list(size_type), mask=pa.array([True])
    )
    coordinator.store_proxy.delay_requests(1, "PUT", "/heads/")
    writes = [("upsert", pa.table({"id": [key], "size": hidden_size})) for key in keys]
    writes += [("update", [{"id": key, "size": {"width": 5.0}}]) for key in keys]
    results = run_concurrently(lambda write: node.send_post(*write).require_success(), writes)
    positions = [(result["version"], result["sequence"]) for result in results]
    pairs = list(zip(positions[: len(keys)], positions[len(keys) :], strict=True))
    assert any(upsert[0] == update[0] and upsert < update for upsert, update in pairs)
    expected = [
        {"width": 5.0, "unit": None} if upsert < update else None for upsert, update in pairs
    ]
    assert read_values(table, "size") == list(enumerate(expected))
