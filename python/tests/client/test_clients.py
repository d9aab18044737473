"""The Python client and the command line."""

import subprocess
import sys
import time

import duckdb
import pyarrow as pa
import pytest
import stagedex
from harness import (
    EXECUTABLE,
    TABLE,
    encode_parquet,
    poll_until,
    start_process,
    wait_for,
)
from stagedex import TextIndex

ROWS = [{"id": 1, "title": "red shoes", "embedding": [0.1, 0.9]}]


def run_command(nodes, *arguments, timeout=30):
    command = [EXECUTABLE, *arguments, "--url", ",".join(node.url for node in nodes)]
    return subprocess.run(
        command, env={}, capture_output=True, text=True, timeout=timeout, check=False
    )


@pytest.fixture
def small_parts(monkeypatch):
    """Make each batch of an `add` a part, as batches of 64 MiB are."""
    monkeypatch.setattr("stagedex._upload.PART_BYTES", 100_000)


def create_reader(batch_count, handle_batch=lambda index: None):
    def generate_batches():
        for index in range(batch_count):
            handle_batch(index)
            yield pa.record_batch({"id": range(index * 10_000, (index + 1) * 10_000)})

    return pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), generate_batches())


def test_refused_add_closes_the_stream_of_its_relation(node, small_parts):
    table, source = node.create_table([{"id": 0}]), duckdb.connect()
    source.execute("CREATE TABLE items AS SELECT range AS id, 'x' AS name FROM range(4000000)")
    # The kept error refers to the frames of the call, as a cycle does until it is collected.
    with pytest.raises(stagedex.InvalidInputError) as refusal:
        table.add(source.sql("SELECT id, name FROM items"))
    assert table.add(source.sql("SELECT id FROM items LIMIT 5"))["row_count"] == 5
    assert "name" in str(refusal.value)


def test_delete_command_fails_over_from_a_paused_node(testbed):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node()
    coordinator.create_table([{"id": 1}])
    node.pause()
    # `table show` fails over after 45 s.
    result = run_command([node, coordinator], "delete", TABLE, "--filter=id = 1", timeout=55)
    assert result.returncode == 0


@pytest.mark.parametrize("route", ["commit", "restore"])
def test_python_call_fails_over_after_request_timeout(testbed, node, small_parts, route):
    node.create_table()
    proxy = testbed.create_proxy(node)
    table = stagedex.connect([proxy.url, node.url], request_timeout=2).open_table(TABLE)
    calls = {"commit": lambda: table.add(create_reader(4)), "restore": lambda: table.restore(1)}
    with proxy.hold_first_response("POST", f"/{route}") as has_arrived:
        call = testbed.start_thread(calls[route])
        wait_for(f"the {route}", has_arrived.is_set)
        assert poll_until(call.done, 10)
    call.result()


def test_wait_ends_at_its_timeout_while_the_leader_is_paused(testbed):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node()
    job = node.create_table(ROWS).create_index(TextIndex("title"))
    coordinator.pause()
    call = testbed.start_thread(job.wait, timeout=2)
    assert poll_until(call.done, 15)
    assert isinstance(call.exception(), TimeoutError)


def test_wait_continues_while_one_of_two_urls_answers(testbed):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node()
    node.create_table(ROWS)
    connection = stagedex.connect([node.url, coordinator.url], retry_timeout=1e-6)
    job = connection.open_table(TABLE).create_index(TextIndex("title"))
    coordinator.stop()
    call = testbed.start_thread(job.wait)
    poll_until(call.done, 15)
    coordinator.start().wait_until_ready()
    testbed.start_worker()
    assert call.result()["state"] == "committed"


def test_response_that_is_cut_after_its_status_line_is_retried(testbed, node):
    node.create_table()
    proxy = testbed.create_proxy(node)

    def cut_response(request):
        proxy.clear_fault()
        request.wfile.write(f"HTTP/1.1 {request.forward().status} OK\r\n".encode())

    proxy.intercept_requests("POST", "/append", cut_response)
    table = stagedex.connect(proxy.url).open_table(TABLE)
    assert table.add(ROWS) == {"version": 2, "row_count": 1, "sequence": 0}


def test_repeated_first_add_of_dicts_returns_the_first_result(table):
    assert table.add(ROWS, idempotency_key="key") == table.add(ROWS, idempotency_key="key")


def test_repeated_add_of_a_duckdb_relation_returns_the_first_result(table):
    query = "SELECT range AS id, CASE WHEN range % 3 = 0 THEN range END AS price FROM range(5000)"
    assert {table.add(duckdb.sql(query), idempotency_key="key")["version"] for _ in range(20)} == {
        2
    }


def test_repeated_delete_of_an_equal_set_returns_the_first_result(products):
    # The elements collide, so the sets differ in order, as sets of strings do between processes.
    results = [
        products.delete("id IN ?", set(keys), idempotency_key="key") for keys in ([0, 8], [8, 0])
    ]
    assert results[0] == results[1]


def test_add_of_a_stream_may_outlast_the_orphan_timeout(testbed, small_parts):
    table = testbed.start_cluster("--orphan-timeout=4s", "--cleanup-interval=500ms").create_table()
    reader = create_reader(6, lambda index: time.sleep(8 if index == 5 else 0))
    assert table.add(reader)["row_count"] == 60_000


def test_append_of_an_invalid_file_exits_with_status_1(node, tmp_path):
    node.create_table(schema={"id": "Int64"})
    paths = [tmp_path / f"{index:02}.parquet" for index in range(64)]
    for index, path in enumerate(paths):
        path.write_bytes(encode_parquet(pa.table({"id": [None if index == 20 else index, 100]})))
    for _ in range(60):
        assert run_command([node], "append", TABLE, *paths).returncode == 1


FORK_PROGRAM = """
import gc, os, sys, threading, stagedex

query = stagedex.connect(sys.argv[1]).open_table(sys.argv[2]).search().limit(50_000)
thread = threading.Thread(target=lambda: [query.to_list() for _ in range(20)])
thread.start()
statuses = set()
while thread.is_alive():
    if not os.fork():
        os._exit(not gc.isenabled())
    statuses.add(os.wait()[1])
print(statuses)
"""


def test_child_that_is_forked_during_to_list_collects_garbage(node):
    node.create_table(pa.table({"id": range(50_000)}))
    command = [sys.executable, "-c", FORK_PROGRAM, node.url, TABLE]
    assert subprocess.check_output(command, text=True, timeout=60) == "{0}\n"


def test_up_applies_the_memory_variable_only_to_workers(tmp_path):
    flags = [f"--data-dir={tmp_path}", "--port=0", "--workers=1", "--cache-size=256MiB"]
    options = {"env": {"STAGEDEX_MEMORY_LIMIT": "512MiB"}, "stdout": subprocess.PIPE}
    with start_process([EXECUTABLE, "up", *flags], **options) as process:
        assert b"is ready" in process.stdout.readline()


def test_invalid_query_on_a_current_node_needs_no_store(testbed, node):
    table = node.create_table([{"id": 1}])
    table.search().consistency("strong").to_list()
    testbed.store.pause()
    with pytest.raises(stagedex.InvalidInputError, match="invalid filter"):
        table.search().where("id = = 1").timeout(5).to_list()
    with pytest.raises(stagedex.InvalidInputError, match="missing_column"):
        table.search().select("missing_column").timeout(5).to_list()


def test_refused_query_names_its_version_only_if_that_was_checked(testbed, node):
    node.create_table([{"id": 1}])
    for process in (node, testbed.coordinator):
        error = process.send_query(columns=["missing"], consistency="strong").body["error"]
        assert (error["code"], error["version"], error["staleness_ms"]) == ("invalid_input", 2, 0)
        error = process.send_query(timeout_ms=0).body["error"]
        assert error["code"] == "invalid_input"
        assert "version" not in error
