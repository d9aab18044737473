"""The reports, the reach and the repair of damage in the store."""

import os
import random
import re
import time

import pyarrow as pa
import pytest
from harness import (
    TABLE,
    create_products,
    is_listening,
    list_paths,
    poll_until,
    require_condition,
    wait_for,
)
from stagedex import TextIndex, VectorIndex

TABLE_PREFIX = f"data/tables/{TABLE}"
SHORT_RETENTION = ("--pin-ttl=2s", "--cleanup-interval=500ms", "--version-retention=0s")


def list_unreported_paths(table, paths):
    report = "\n".join(table.verify()["errors"])
    return [path for path in paths if path.removeprefix("data/") not in report]


def create_table_with_key_lookup(node):
    """Return an indexed table of unordered keys, and the path of its key lookup."""
    generator = random.Random(1)
    keys = [generator.randbytes(16).hex() for _ in range(200_000)]
    table = node.create_table(
        pa.table({"id": keys, "title": ["a"] * len(keys)}), TextIndex("title")
    )
    return table, next(path for path in list_paths(table, "index") if path.endswith("keys"))


def test_verify_lists_every_missing_file(testbed, node):
    table = node.create_table(auto_index=False)
    for key in range(120):
        table.add([{"id": key}])
    paths, bucket = list_paths(table, "data"), testbed.open_bucket()
    for path in paths:
        bucket.delete_file(path)
    assert list_unreported_paths(table, paths) == []


def test_verify_lists_a_damaged_partition_file_behind_a_damaged_directory(testbed, node):
    table = node.create_table(create_products(0, 1000), VectorIndex("embedding"))
    paths = list_paths(table, "index")
    for path in paths:
        testbed.damage_object(path)
    assert list_unreported_paths(table, paths) == []


@pytest.fixture(params=[0, 700])
def verified_table(request, testbed):
    """With 700 further data files, a query node waits for the workers until they stall."""
    coordinator = testbed.start_coordinator("--lease-timeout=3s")
    table = testbed.start_query_node().create_table(create_products(0, 1000))
    if part_count := request.param:
        rows = create_products(1000, part_count)
        path = coordinator.open_append(rows.slice(0, 1))
        for index in range(1, part_count):
            coordinator.send_post(f"{path}/parts/{index}", rows.slice(index, 1)).require_success()
        coordinator.send_post(f"{path}/commit", {"part_count": part_count}).require_success()
    return table


def test_query_node_verifies_while_the_workers_lack_the_store(testbed, verified_table):
    proxy = testbed.create_proxy(testbed.store)
    for _ in range(8):
        testbed.start_worker(thread_count=1, store_proxy=proxy)
    proxy.refuse_requests()
    assert testbed.coordinator.send_post("verify", {}, timeout=55).require_success()["ok"]


def test_query_node_verifies_while_a_build_occupies_a_worker_without_the_store(
    testbed, verified_table
):
    testbed.start_worker(thread_count=1, store_proxy=True).store_proxy.refuse_requests()
    verified_table.create_index(TextIndex("title"), task_row_count=10)
    wait_for("a task", lambda: testbed.coordinator.get_body("/v1/cluster")["workers"][0]["tasks"])
    assert testbed.coordinator.send_post("verify", {}, timeout=55).require_success()["ok"]


def test_verify_lists_a_damaged_data_file_and_its_damaged_key_lookup(testbed, node):
    table, lookup_path = create_table_with_key_lookup(node)
    paths = [*list_paths(table, "data"), lookup_path]
    for path in paths:
        testbed.damage_object(path)
    assert list_unreported_paths(table, paths) == []


def test_table_that_passes_verify_accepts_writes(testbed):
    node = testbed.start_cluster(*SHORT_RETENTION)
    table = node.create_table()
    for key in range(50):
        table.add([{"id": key}])
    # After the expiry, the objects outside the latest version are those of the archive.
    wait_for("the expiry", lambda: len(table.list_versions()) == 1)
    time.sleep(3)
    sizes = testbed.list_objects(f"{TABLE_PREFIX}/metadata")
    archive_paths = sizes.keys() - {file["path"] for file in table.list_files()}
    testbed.damage_object(max(archive_paths, key=sizes.get))
    testbed.coordinator.restart()
    assert not table.verify()["ok"] or node.send_post("append", [{"id": 50}]).status == 200


def restart_after_change(testbed, node, change_store):
    node.stop()
    testbed.coordinator.stop()
    change_store()
    testbed.coordinator.start().wait_until_ready()
    node.start().wait_until_ready()


@pytest.mark.parametrize("is_chunk", [False, True])
def test_metadata_object_with_earlier_content_revives_no_row(testbed, node, is_chunk):
    table = node.create_table(auto_index=False)
    for key in range(8):
        table.add([{"id": key}])

    def find_object():
        sizes = testbed.list_objects(f"{TABLE_PREFIX}/metadata")
        record_path, chunk_path = sorted(list_paths(table, "manifest"), key=sizes.get)
        return chunk_path if is_chunk else record_path

    content = testbed.read_object(find_object())
    table.delete("id = 3")
    path = find_object()
    restart_after_change(testbed, node, lambda: testbed.write_object(path, content))
    response = node.send_query(consistency="strong")
    assert response.status == 503, response
    assert response.get_error_code() == "damaged_file"


@pytest.fixture(params=["head", "manifest"])
def damaged_node(request, testbed):
    """A new node of a cluster with an intact table, and one whose version 3 is unreadable."""
    node = testbed.start_cluster("--cleanup-interval=1s")
    node.create_table([{"id": 1}], name="intact")
    table = node.create_table([{"id": 1}])
    table.add([{"id": 2}])
    paths = {"head": f"data/heads/{TABLE}", "manifest": list_paths(table, "manifest")[0]}
    node.stop()
    testbed.coordinator.stop()
    testbed.damage_object(paths[request.param])
    testbed.coordinator.start().wait_until_ready()
    return node.start().wait_until_ready()


with_damaged_manifest = pytest.mark.parametrize("damaged_node", ["manifest"], indirect=True)


def test_intact_table_is_listed_beside_a_damaged_one(damaged_node):
    response = damaged_node.send_request("GET", "/v1/tables")
    assert response.status == 200
    assert "intact" in [table["name"] for table in response.body["tables"]]
    assert [table["name"] for table in response.body["damaged_tables"]] == [TABLE]


@pytest.mark.parametrize(
    "damaged_node",
    ["manifest"],
    indirect=True,
)
def test_damaged_table_can_be_dropped(damaged_node):
    assert damaged_node.send_request("DELETE", "").status == 204


@with_damaged_manifest
@pytest.mark.parametrize("route", ["query", "restore"])
def test_version_before_a_damaged_manifest_is_usable(damaged_node, route):
    assert damaged_node.send_post(route, {"version": 2}).status == 200


@pytest.mark.parametrize("role", ["query node", "coordinator"])
def test_restore_repairs_a_damaged_manifest_that_the_leader_has_cached(testbed, node, role):
    table = node.create_table([{"id": 1}])
    table.add([{"id": 2}])
    testbed.damage_object(list_paths(table, "manifest")[0])
    node.stop()
    node.start().wait_until_ready()
    writer = node if role == "query node" else testbed.coordinator
    response = writer.send_post("restore", {"version": 2})
    assert response.status == 200, response
    assert node.send_query(consistency="strong").require_success()["rows"] == [{"id": 1}]


def test_part_of_a_table_with_a_damaged_manifest_reports_the_damage(testbed):
    coordinator = testbed.start_coordinator()
    table = coordinator.create_table([{"id": 1}])
    path = coordinator.open_append([{"id": 2}])
    manifest_path = list_paths(table, "manifest")[0]
    coordinator.stop()
    testbed.damage_object(manifest_path)
    coordinator.start().wait_until_ready()
    assert coordinator.send_post(f"{path}/parts/1", [{"id": 3}]).get_error_code() == "damaged_file"


@pytest.mark.parametrize("route", ["/v1/cleanup", "verify"])
def test_damaged_listing_is_no_evidence_of_an_older_head(testbed, route):
    coordinator = testbed.start_coordinator(store_proxy=True)
    node = testbed.start_query_node(store_proxy=True)
    node.create_table([{"id": 1}])
    replacement_counts = []

    def damage_transaction_number(request):
        reply = request.forward()
        reply.body, count = re.subn(rb"(/files/../)\d-", rb"\g<1>9-", reply.body, count=1)
        replacement_counts.append(count)
        return reply

    for process in (coordinator, node):
        process.store_proxy.intercept_requests("GET", "list-type", damage_transaction_number)
    response = node.send_post(route, {"dry_run": False} if route == "/v1/cleanup" else {})
    require_condition(any(replacement_counts), "a damaged listing")
    assert "older copy" not in str(response.body)
    assert node.send_post("append", [{"id": 2}]).status == 200


@with_damaged_manifest
def test_orphan_age_grows_while_the_cleanup_of_a_damaged_table_fails(testbed, damaged_node):
    assert poll_until(lambda: testbed.coordinator.sum_metric("orphan_age_seconds", TABLE) > 3, 10)


@pytest.mark.parametrize("bit_mask", [0b1, 0b11])
def test_file_store_starts_with_a_damaged_trailer(testbed, node, bit_mask):
    node.create_table([{"id": 1}])
    other_table = node.create_table([{"id": 2}], name="other")
    path = testbed.find_object_file(list_paths(other_table, "data")[0])
    store = testbed.store
    store.stop()
    content = bytearray(path.read_bytes())
    content[-20] ^= bit_mask
    path.write_bytes(content)
    store.start()
    wait_for("a start or an exit", lambda: is_listening(store.port) or not store.is_running())
    assert store.is_running(), store.log_path.read_text()
    assert node.send_query(consistency="strong").require_success()["rows"] == [{"id": 1}]


@pytest.fixture
def truncated_path(testbed):
    """The path of a data file that was truncated in the directory of the running file store."""
    testbed.start_coordinator()
    testbed.start_worker()
    [path] = list_paths(testbed.coordinator.create_table(create_products(0, 5000)), "data")
    file = testbed.find_object_file(path)
    os.truncate(file, file.stat().st_size // 2)
    return path


def test_query_of_a_truncated_file_reports_the_damage(testbed, truncated_path):
    response = testbed.start_query_node().send_query(columns=["embedding"], timeout_ms=15_000)
    assert response.get_error_code() == "damaged_file"


def test_verify_lists_a_truncated_file(testbed, truncated_path):
    response = testbed.start_query_node().send_post("verify", {})
    assert response.status == 200
    assert truncated_path.removeprefix("data/") in "\n".join(response.body["errors"])


def test_write_that_a_drop_aborted_reports_no_damage(testbed):
    writer = testbed.start_cluster(store_proxy=True)
    reader = testbed.start_query_node()
    rows = create_products(0, 5000, 64)
    reader.create_table(rows, VectorIndex("embedding")).search().execute()
    time.sleep(2)
    # Query nodes read the files of a write of over 4 MiB from the store.
    with writer.store_proxy.hold_first_response("GET", ".parquet") as has_arrived:
        append = testbed.start_thread(writer.send_post, "append", create_products(5000, 25_000, 64))
        wait_for("the check of the uploaded data file", has_arrived.is_set)
        reader.connect().drop_table(TABLE)
        reader.create_table(rows, VectorIndex("embedding")).search().execute()
        reader.send_post("/v1/cleanup", {"dry_run": False}).require_success()
    assert append.result().get_error_code() in ("conflict", "not_found")


def test_paused_verify_reports_no_damage_after_the_table_is_created_again(testbed):
    coordinator = testbed.start_coordinator(*SHORT_RETENTION, "--lease-timeout=3s")
    node = testbed.start_query_node(store_proxy=True)
    [former_path] = list_paths(node.create_table([{"id": 1}], auto_index=False), "data")
    node.send_query(consistency="strong").require_success()
    with node.store_proxy.hold_first_response("GET", "/metadata/") as has_arrived:
        verify = testbed.start_thread(node.send_post, "verify", {}, timeout=120)
        wait_for("the read of the manifest", has_arrived.is_set)
        node.pause()
    coordinator.connect().drop_table(TABLE)
    wait_for("the sweep", lambda: former_path not in testbed.list_objects(TABLE_PREFIX))
    coordinator.create_table([{"id": 1}], auto_index=False)
    node.resume()
    assert "damaged" not in str(verify.result().body)


def test_node_that_resumes_with_a_swept_version_fails_no_build(testbed):
    node = testbed.start_cluster(*SHORT_RETENTION, "--lease-timeout=3s")
    for _ in range(2):
        testbed.start_query_node()
    stale_node = testbed.start_query_node(store_proxy=True)
    table = node.create_table()
    for first_key in range(0, 20_000, 5000):
        table.add(create_products(first_key, 5000))
    table.create_index(VectorIndex("embedding"), shard_count=4).wait()
    table.search([0.0] * 8).execute()
    former_path = list_paths(table, "data")[0]
    # A node keeps the files of a shard that it no longer owns for 10 s.
    time.sleep(14)
    stale_node.pause()
    # After a lease timeout, the leader pushes no manifest to the node.
    time.sleep(5)
    table.delete("id IN (0, 5000, 10000, 15000)")
    table.rebuild_indexes(purge=True, shard_count=4).wait()
    wait_for("the sweep", lambda: former_path not in testbed.list_objects(TABLE_PREFIX))
    stale_node.store_proxy.delay_requests(10, "GET", "/heads/")
    stale_node.resume()
    for _ in range(10):
        status = node.wait_for_build(table.rebuild_indexes(shard_count=4))
        assert status["state"] == "committed", status["error"]


def test_rebuild_repairs_a_damaged_key_lookup(testbed, node):
    table, lookup_path = create_table_with_key_lookup(node)
    testbed.damage_object(lookup_path)
    require_condition(not table.verify()["ok"], "verify to report the key lookup")
    table.rebuild_indexes().wait()
    assert table.verify()["errors"] == []


def test_loss_of_the_last_log_record_loses_no_row(testbed):
    coordinator = testbed.start_coordinator()
    worker = testbed.start_worker(thread_count=1, store_proxy=True)
    worker.store_proxy.delay_requests(0.2, "PUT")
    table = coordinator.create_table(create_products(0, 1000))
    job = table.create_index(TextIndex("title"), task_row_count=10)
    log_prefix = f"{TABLE_PREFIX}/logs/{job.build_id}"
    wait_for("4 log records", lambda: len(testbed.list_objects(log_prefix)) >= 4)
    coordinator.stop()
    paths = sorted(testbed.list_objects(log_prefix), key=lambda path: (len(path), path))
    testbed.open_bucket().delete_file(paths[-1])
    worker.store_proxy.clear_fault()
    coordinator.start().wait_until_ready()
    assert coordinator.wait_for_build(job)["state"] == "committed"
    assert table.describe()["indexes"][0]["indexed_row_count"] == 1000
    assert testbed.start_query_node().send_post("verify", {}).require_success()["errors"] == []
