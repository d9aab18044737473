"""The progress, the repeats and the refusals of writes."""

import contextlib
import itertools
import random
import signal
import time
from concurrent.futures import wait

import pyarrow as pa
import pyarrow.parquet
import pytest
from harness import (
    IMPORT_PREFIX,
    TABLE,
    create_products,
    encode_parquet,
    list_paths,
    require_condition,
    run_concurrently,
    wait_for,
)
from harness.proxies import create_store_error
from stagedex import ScalarIndex, TextIndex, VectorIndex

# Longer than the 8 s for which the leader delays other writers in favour of a stale one. It stands
# for the time in which a node indexes a large table.
SLOW_INDEXING_SECONDS = 9


def test_node_recovers_from_a_store_outage_during_which_deletes_arrived(testbed):
    testbed.start_coordinator()
    proxy = testbed.create_proxy(testbed.store)
    endpoint = proxy.url.replace("127.0.0.1", "localhost")
    node = testbed.start_query_node(store_proxy=proxy, AWS_ENDPOINT_URL=endpoint)
    node.create_table(create_products(0, 1000))
    node.create_table([{"id": 1}], name="other").search().execute()
    proxy.refuse_requests()
    with contextlib.ExitStack() as stack:
        for index in range(700):
            stack.enter_context(node.start_post("delete", {"filter": f"title = '{index}'"}))
        time.sleep(3)
        proxy.clear_fault()
        query = {"consistency": "strong", "timeout_ms": 15_000}
        assert node.send_post("/v1/tables/other/query", query).status == 200


def test_burst_of_deletes_drains_while_further_deletes_arrive(testbed):
    node = testbed.start_cluster(memory_limit_mib=2048)
    node.create_table(pa.table({"id": range(5000)})).search().execute()
    keys = itertools.count()

    def start_delete():
        return testbed.start_thread(node.send_post, "delete", {"filter": f"id = {next(keys)}"})

    testbed.repeat_call(0.1, start_delete)
    completed_deletes, _ = wait([start_delete() for _ in range(300)], timeout=30)
    assert sum(delete.result().status == 200 for delete in completed_deletes) == 300


def test_large_update_commits_under_small_upserts(testbed):
    node = testbed.start_cluster(store_proxy=True)
    coordinator, generator = testbed.coordinator, random.Random(1)
    rows = create_products(0, 50_000, 16)
    coordinator.create_table(rows, TextIndex("title"))
    node.store_proxy.delay_requests(SLOW_INDEXING_SECONDS, "PUT", "postings")
    testbed.repeat_call(
        0.5, lambda: coordinator.send_post("upsert", rows.slice(generator.randrange(50_000), 1))
    )
    assert node.send_post("update", rows.select(["id", "title"])).status == 200


@pytest.mark.slow
def test_large_update_commits_under_small_updates_on_a_slow_store(testbed):
    node = testbed.start_cluster(store_proxy=True)
    coordinator, generator = testbed.coordinator, random.Random(1)
    rows = create_products(0, 50_000, 16)
    coordinator.create_table(rows, TextIndex("title"))
    titles = rows.select(["id", "title"])
    node.store_proxy.delay_requests(1.2)
    testbed.repeat_call(
        0.1, lambda: coordinator.send_post("update", titles.slice(generator.randrange(50_000), 1))
    )
    response = node.send_post("update", titles, timeout=100)
    assert response.status == 200, response


def test_upsert_after_many_small_appends_commits_on_a_slow_store(testbed):
    coordinator, generator = testbed.start_coordinator(), random.Random(1)
    coordinator.create_table()
    batches = [[{"id": generator.randbytes(8).hex()} for _ in range(5)] for _ in range(600)]
    run_concurrently(
        lambda rows: coordinator.send_post("append", rows).require_success(), batches, 16
    )
    node = testbed.start_query_node(store_proxy=True)
    node.store_proxy.delay_requests(0.1)
    assert node.send_post("upsert", [{"id": "8" * 16}], timeout=20).status == 200


def test_index_restore_commits_under_repeated_purges(testbed):
    node = testbed.start_cluster(store_proxy=True)
    table = testbed.coordinator.create_table(create_products(0, 20_000), TextIndex("title"))
    version, keys = table.describe()["version"], itertools.count()

    def purge_row():
        table.delete("id = ?", next(keys))
        node.wait_for_build(table.rebuild_indexes(purge=True))

    purge_row()
    node.store_proxy.delay_requests(SLOW_INDEXING_SECONDS, "PUT", "/files/")
    testbed.repeat_call(0.5, purge_row)
    assert node.send_post("restore", {"version": version, "indexes_only": True}).status == 200


def test_leader_that_only_one_worker_reaches_resigns(testbed):
    leader = testbed.start_coordinator("--lease-timeout=4s", has_peer_proxy=True)
    workers = [testbed.start_worker() for _ in range(3)]
    testbed.start_coordinator("--lease-timeout=4s")
    node, _ = testbed.start_query_node(), testbed.start_query_node()
    node.create_table([{"id": 1}])
    leader.peer_proxy.block_all_processes(exempt_processes=[workers[0]])
    time.sleep(2)
    assert node.send_post("append", [{"id": 2}], timeout=25).status == 200


def test_build_request_is_answered_after_its_connection_to_the_leader_stalls(testbed):
    leader, node = testbed.start_coordinator(has_peer_proxy=True), testbed.start_query_node()
    node.create_table(create_products(0, 1))
    leader.peer_proxy.stall_open_connections()
    response = node.send_post("builds", {"indexes": [TextIndex("title").to_dict()]})
    assert response.status in (202, 503)


def test_append_whose_client_disconnects_leaves_no_open_transaction(testbed):
    coordinator = testbed.start_coordinator("--orphan-timeout=3s", store_proxy=True)
    node = testbed.start_query_node()
    node.create_table([{"id": 1}])
    with coordinator.store_proxy.hold_first_response("PUT", "/heads/") as has_arrived:
        with node.start_post("append", [{"id": 2}]):
            wait_for("the opening of the transaction", has_arrived.is_set)
        time.sleep(0.5)
    # The first pass starts the orphan timeout, and the second aborts what is still open.
    for delay in (2, 5):
        time.sleep(delay)
        [report] = node.send_post("/v1/cleanup", {"dry_run": False}).require_success()["tables"]
    assert not report["aborted_transactions"]


def test_commit_of_an_unknown_transaction_is_refused_at_once(node):
    node.create_table([{"id": 1}])
    response = node.send_post(
        "transactions/1-0123456789abcdef/commit", {"part_count": 1}, timeout=10
    )
    assert 400 <= response.status < 500


def test_refused_part_can_be_corrected(node):
    node.create_table(schema={"id": "Int64"})
    path = node.open_append([{"id": 0}])
    require_condition(node.send_post(f"{path}/parts/1", [{"id": "x"}]).status == 400, "a refusal")
    assert node.send_post(f"{path}/parts/1", [{"id": 1}]).status == 200
    assert node.send_post(f"{path}/commit", {"part_count": 2}).status == 200


@pytest.fixture
def silent_append(testbed):
    """The path of a transaction that has been silent for 13 s of an orphan timeout of 20 s."""
    timers = ("--orphan-timeout=20s", "--cleanup-interval=500ms")
    testbed.start_coordinator(*timers, store_proxy=True).create_table()
    path = testbed.coordinator.open_append([{"id": 1}])
    time.sleep(13)
    return path


def send_throttled_keep_alive(coordinator, path):
    def throttle_once(request):
        coordinator.store_proxy.clear_fault()
        return create_store_error(429, "SlowDown")

    coordinator.store_proxy.intercept_requests("PUT", "/keep-alive", throttle_once)
    wait_for("204", lambda: coordinator.send_post(f"{path}/keep-alive").status == 204)


def test_acknowledged_keep_alive_counts_although_the_store_throttled_it(testbed, silent_append):
    coordinator = testbed.coordinator
    send_throttled_keep_alive(coordinator, silent_append)
    time.sleep(13)
    assert coordinator.send_post(f"{silent_append}/commit", {"part_count": 1}).status == 200


def test_throttled_keep_alive_counts_after_a_leader_change(testbed, silent_append):
    coordinator = testbed.coordinator
    send_throttled_keep_alive(coordinator, silent_append)
    commit_time = time.monotonic() + 13
    coordinator.restart(signal.SIGTERM)
    time.sleep(max(0, commit_time - time.monotonic()))
    assert coordinator.send_post(f"{silent_append}/commit", {"part_count": 1}).status == 200


def test_keep_alive_during_a_slow_listing_counts(testbed, silent_append):
    coordinator = testbed.coordinator
    with coordinator.store_proxy.hold_first_response("GET", f"%2F{TABLE}%2F") as has_arrived:
        wait_for("a listing of the table", has_arrived.is_set)
        coordinator.send_post(f"{silent_append}/keep-alive").require_success()
        time.sleep(8.5)
    time.sleep(3)
    assert coordinator.send_post(f"{silent_append}/commit", {"part_count": 1}).status == 200


def test_part_may_have_a_column_that_was_added_after_an_earlier_part(node):
    table = node.create_table(schema={"id": "Int64"})
    path = node.open_append([{"id": 0}])
    table.add_column("stock", "Int64")
    assert node.send_post(f"{path}/parts/1", [{"id": 1, "stock": 5}]).status == 200
    node.send_post(f"{path}/commit", {"part_count": 2}).require_success()
    rows = table.search().select("stock").consistency("strong").to_list()
    assert rows == [{"id": 0, "stock": None}, {"id": 1, "stock": 5}]


@pytest.mark.parametrize("first_value", [None, "text"])
@pytest.mark.parametrize("second_value", [None, True])
def test_column_is_added_again_with_another_type_between_parts(node, first_value, second_value):
    table = node.create_table([{"id": 0}], auto_index=False)
    table.add_column("added", "string")
    path = node.open_append([{"id": 1, "added": first_value}])
    node.send_post("restore", {"version": 2}).require_success()
    table.add_column("added", "Boolean")
    node.send_post(f"{path}/parts/1", [{"id": 2, "added": second_value}]).require_success()
    response = node.send_post(f"{path}/commit", {"part_count": 2})
    assert response.status == (400 if first_value else 200)
    rows = table.search().select("added").consistency("strong").to_list()
    expected = [None] if first_value else [None, None, second_value]
    assert [row["added"] for row in rows] == expected


def test_restore_removes_a_column_that_no_part_has(node):
    table = node.create_table(schema={"id": "Int64"})
    path = node.open_append([{"id": 0}])
    table.add_column("stock", "Int64")
    node.send_post(f"{path}/parts/1", [{"id": 1}]).require_success()
    node.send_post("restore", {"version": 1}).require_success()
    table.add_column("stock", "string")
    assert node.send_post(f"{path}/commit", {"part_count": 2}).status == 200
    rows = table.search().select("stock").consistency("strong").to_list()
    assert rows == [{"id": 0, "stock": None}, {"id": 1, "stock": None}]


@pytest.mark.parametrize("is_indexed", [False, True])
def test_restore_removes_a_column_of_the_base_version_before_the_first_part(node, is_indexed):
    table = node.create_table([{"id": 0}])
    table.add_column("stock", "Int64")
    if is_indexed:
        table.create_index(ScalarIndex("stock")).wait()
    path = "transactions/" + node.send_post("transactions").require_success()["transaction_id"]
    node.send_post("restore", {"version": 2}).require_success()
    node.send_post(f"{path}/parts/0", [{"id": 1}]).require_success()
    assert node.send_post(f"{path}/commit", {"part_count": 1}).status == 200
    assert table.search().consistency("strong").to_list() == [{"id": 0}, {"id": 1}]
    assert table.verify()["errors"] == []


@pytest.mark.parametrize("is_import", [False, True])
@pytest.mark.parametrize("column_type", ["Int64", "string", "vector[4]"])
def test_restore_removes_a_column_that_uploaded_rows_omit(testbed, node, column_type, is_import):
    table = node.create_table([{"id": 0}])
    table.add_column("added", column_type)
    index_type = {"Int64": ScalarIndex, "string": TextIndex}.get(column_type, VectorIndex)
    table.create_index(index_type("added")).wait()
    if is_import:
        testbed.write_object("incoming/rows.parquet", encode_parquet(pa.table({"id": [1]})))
        testbed.worker.pause()
        job = table.import_parquet(IMPORT_PREFIX)
    else:
        path = node.open_append([{"id": 1}])
    node.send_post("restore", {"version": 2}).require_success()
    table.add_column("added", "Float64")
    if is_import:
        testbed.worker.resume()
        status = node.wait_for_build(job)
        assert status["state"] == "committed", status["error"]
    else:
        assert node.send_post(f"{path}/commit", {"part_count": 1}).status == 200
    rows = table.search().select("added").consistency("strong").to_list()
    assert rows == [{"id": 0, "added": None}, {"id": 1, "added": None}]
    assert table.verify()["errors"] == []


@pytest.mark.parametrize("is_import", [False, True])
def test_added_columns_keep_values_that_follow_batches_of_nulls(testbed, node, is_import):
    table = node.create_table(schema={"id": "Int64", "title": "string"})
    for name in ["late", "absent", "early"]:
        table.add_column(name, "Int64")
    table.create_index(ScalarIndex("late")).wait()
    keys = range(30_000)
    values = {
        "id": list(keys),
        "late": [key if key == 25_000 else None for key in keys],
        "early": [key if key == 10_000 else None for key in keys],
    }
    content = encode_parquet(pa.table({**values, "title": ["a" * 1000] * len(keys)}))
    if is_import:
        testbed.write_object("incoming/rows.parquet", content)
        table.import_parquet(IMPORT_PREFIX).wait()
    else:
        node.send_post(f"{node.open_append(content)}/commit", {"part_count": 1}).require_success()
    query = table.search().select("late", "early").consistency("strong").limit(len(keys))
    assert query.to_arrow().to_pydict() == values
    assert len(list_paths(table, "data")) == 3
    assert table.verify()["errors"] == []


def test_restore_that_removes_a_column_with_values_in_a_part_fails_the_commit(node):
    table = node.create_table(schema={"id": "Int64"})
    path = node.open_append([{"id": 0}])
    table.add_column("stock", "Int64")
    node.send_post(f"{path}/parts/1", [{"id": 1, "stock": 5}]).require_success()
    node.send_post("restore", {"version": 1}).require_success()
    assert node.send_post(f"{path}/commit", {"part_count": 2}).status == 400


def test_root_partition_fills_a_column_that_was_added_after_an_earlier_part(node):
    table = node.create_table(schema={"id": "Int64"})
    path = node.open_append([{"id": 0}])
    table.add_column("day", "Int64")
    node.send_post(f"{path}/parts/1?file_name=day%3D5/./a.jsonl", [{"id": 1}]).require_success()
    node.send_post(f"{path}/commit", {"part_count": 2}).require_success()
    rows = table.search().select("day").consistency("strong").to_list()
    assert rows == [{"id": 0, "day": None}, {"id": 1, "day": 5}]


def test_column_and_field_names_are_limited_to_4096_bytes(node):
    name, long_name = "x" * 4096, "x" * 4097
    assert node.send_post("/v1/tables", {"name": TABLE, "key": long_name}).status == 400
    node.create_table()
    for row in [{long_name: 1}, {"items": [{long_name: 1}]}]:
        response = node.send_post("append", [{"id": 1} | row])
        assert response.status == 400
        assert "the limit is 4096" in response.body["error"]["message"]
    assert node.send_post("append", [{"id": 1, "items": [{name: 1}]}]).status == 200
    assert node.send_post("columns", {"name": long_name, "type": "string"}).status == 400
    assert node.send_post("columns", {"name": name, "type": "string"}).status == 200


def test_append_is_indexed_although_a_column_was_added_and_indexed_meanwhile(node):
    table = node.create_table([{"id": 1, "title": "shoes"}])
    path = node.open_append([{"id": 2, "title": "hats"}])
    table.add_column("brand", "string")
    table.create_index(TextIndex(["title", "brand"])).wait()
    version = node.send_post(f"{path}/commit", {"part_count": 1}).require_success()["version"]
    assert table.describe(version)["indexes"][0]["unindexed_row_count"] == 0


def test_import_commits_although_a_column_was_added_and_indexed_meanwhile(testbed):
    coordinator = testbed.start_coordinator()
    table = coordinator.create_table([{"id": 1}])
    testbed.write_object("incoming/rows.parquet", encode_parquet(pa.table({"id": [2]})))
    job = table.import_parquet(IMPORT_PREFIX)
    table.add_column("brand", "string")
    build = table.create_index(ScalarIndex("brand"))
    testbed.start_worker()
    build.wait()
    status = coordinator.wait_for_build(job)
    assert status["state"] == "committed", status["error"]


def start_purge_after_build_of_new_index(testbed, node, **fields):
    table = node.create_table(create_products(0, 1000), TextIndex("title"))
    table.delete("id = 7")
    testbed.worker.pause()
    table.create_index(ScalarIndex("title"))
    status = node.send_post("builds", {"purge": True, **fields}).require_success()
    testbed.worker.resume()
    return table, table.get_build(status["build_id"])


def test_purge_commits_after_an_earlier_build_of_a_new_index(testbed, node):
    table, purge = start_purge_after_build_of_new_index(testbed, node)
    status = node.wait_for_build(purge)
    assert status["state"] == "committed", status["error"]
    assert len(table.describe()["indexes"]) == 2
    (path,) = list_paths(table, "data")
    stored_keys = pyarrow.parquet.read_table(pa.BufferReader(testbed.read_object(path)))["id"]
    assert sorted(stored_keys.to_pylist()) == [key for key in range(1000) if key != 7]
    assert node.send_post("verify", {}).require_success()["ok"]


def test_purge_of_named_indexes_after_an_earlier_build_of_a_new_index_is_a_conflict(testbed, node):
    indexes = [TextIndex("title").to_dict()]
    table, purge = start_purge_after_build_of_new_index(testbed, node, indexes=indexes)
    assert node.wait_for_build(purge)["state"] == "conflict"
    assert len(table.describe()["indexes"]) == 2


def test_head_of_a_dropped_table_has_no_value_of_a_failed_import(testbed, node):
    table = node.create_table(schema={"id": "Int64", "birth_time": "Timestamp(us)"})
    rows = pa.table({"id": [1], "birth_time": ["private-value"]})
    testbed.write_object("incoming/rows.parquet", encode_parquet(rows))
    status = node.wait_for_build(table.import_parquet(IMPORT_PREFIX))
    require_condition(status["state"] == "failed", "a failed import")
    node.connect().drop_table(TABLE)
    assert b"private-value" not in testbed.read_object(f"data/heads/{TABLE}")


def test_field_names_of_a_widened_column_are_limited(node):
    node.create_table()
    node.send_post("append", [{"id": 1, "size": None}]).require_success()
    assert node.send_post("append", [{"id": 2, "size": {"x" * 4097: 1}}]).status == 400


def test_restore_removes_a_column_that_a_part_with_another_added_column_lacks(node):
    table = node.create_table(schema={"id": "Int64"})
    path = node.open_append([{"id": 0}])
    table.add_column("price", "Int64")
    table.add_column("stock", "Int64")
    node.send_post(f"{path}/parts/1", [{"id": 1, "price": 2}]).require_success()
    node.send_post("restore", {"version": 2}).require_success()
    assert node.send_post(f"{path}/commit", {"part_count": 2}).status == 200


def test_racing_column_additions_keep_the_limit_of_nested_fields(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 1}])
    coordinator.store_proxy.delay_requests(1, "PUT", f"/heads/{TABLE}")
    fields = ", ".join(f'"f{index}": Int8' for index in range(3000))

    def add_column(index):
        column = {"name": f"c{index}", "type": f"Struct({fields})"}
        return coordinator.send_post(f"/v1/tables/{TABLE}/columns", column).status

    statuses = run_concurrently(add_column, range(8))
    require_condition(200 in statuses, "an added column")
    assert sorted(statuses) == [200] * 5 + [400] * 3


def test_racing_widenings_keep_the_limit_of_nested_fields(testbed):
    coordinator = testbed.start_coordinator()
    table = coordinator.create_table()
    coordinator.send_post("append", [{"id": 0, "a": None, "b": None}]).require_success()
    fields = ", ".join(f'"f{index}": Int8' for index in range(16_380))
    table.add_column("wide", f"Struct({fields})")
    paths = [coordinator.open_append([{"id": 1, name: {"x": 1, "y": 2}}]) for name in "ab"]
    responses = [coordinator.send_post(f"{path}/commit", {"part_count": 1}) for path in paths]
    assert [response.status for response in responses] == [200, 400]
