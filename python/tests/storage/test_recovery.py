"""The operations that recover from a bad rebuild, a damaged file or a full disk."""

import itertools
import os
import signal
import time

import numpy as np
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
from writes.test_writes import SLOW_INDEXING_SECONDS

HEAD_KEY = f"data/heads/{TABLE}"


def query_keys(node):
    rows = node.send_query(consistency="strong").require_success()["rows"]
    return [row["id"] for row in rows]


def test_restore_repairs_a_table_whose_latest_manifest_is_damaged(testbed):
    testbed.start_coordinator()
    node = testbed.start_query_node()
    table = node.create_table([{"id": 1}])
    table.add([{"id": 2}])
    [path] = set(list_paths(table, "manifest", 3)) - set(list_paths(table, "manifest", 2))
    testbed.damage_object(path)
    assert node.send_post("restore", {"version": 2}).status == 200
    testbed.coordinator.restart(signal.SIGTERM)
    assert query_keys(node.restart()) == [1]


def test_table_without_a_head_is_recovered_from_a_backup_and_discarded(testbed):
    """Follows "A lost head" in docs/operations.md."""
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node()
    table = node.create_table([{"id": 1}])
    coordinator.stop(signal.SIGTERM)
    for key in testbed.list_objects("data"):
        testbed.write_object(key.replace("data/", "backup/", 1), testbed.read_object(key))
    coordinator.start().wait_until_ready()
    table.add([{"id": 2}])
    data_paths = set(list_paths(table, "data"))
    testbed.open_bucket().delete_file(HEAD_KEY)
    coordinator.restart(signal.SIGTERM)
    error = coordinator.send_post("/v1/tables", {"name": TABLE}).body["error"]
    assert "do not put back an older head" in error["message"]

    options = {"STAGEDEX_STORE": "s3://stagedex/backup"}
    testbed.start_coordinator(**options)
    restored_node = testbed.start_query_node(**options)
    restored_node.send_post("append", [{"id": 3}]).require_success()
    for process in [coordinator, restored_node]:
        process.send_post("/v1/cleanup", {"dry_run": False})
    assert query_keys(restored_node) == [1, 3]
    assert data_paths <= testbed.list_objects("data/tables").keys()

    for process in [node, coordinator]:
        process.stop(signal.SIGTERM)
    testbed.open_bucket().delete_dir(f"data/tables/{TABLE}")
    for process in [coordinator, node]:
        process.start().wait_until_ready()
    node.create_table([{"id": 4}])
    assert query_keys(node) == [4]


def test_cleanup_keeps_later_data_files_after_an_older_head_is_put_back(testbed):
    coordinator = testbed.start_coordinator()
    table = coordinator.create_table([{"id": 0}])
    older_head = testbed.read_object(HEAD_KEY)
    table.add([{"id": 1}])
    data_paths = set(list_paths(table, "data"))
    coordinator.stop(signal.SIGTERM)
    testbed.write_object(HEAD_KEY, older_head)
    coordinator.start().wait_until_ready()
    for key in range(2, 5):
        coordinator.send_post("append", [{"id": key}])
    coordinator.send_post("/v1/cleanup", {"dry_run": False})
    assert data_paths <= testbed.list_objects("data/tables").keys()


def test_index_restore_commits_under_small_appends(testbed):
    node, keys = testbed.start_cluster(store_proxy=True), itertools.count(20_000)
    coordinator = testbed.coordinator
    table = coordinator.create_table(create_products(0, 20_000), TextIndex("title"))
    version = table.describe()["version"]
    table.delete("id = 0")
    table.rebuild_indexes(purge=True).wait()

    def delay_large_upload(request):
        if len(request.body) > 20_000:
            time.sleep(SLOW_INDEXING_SECONDS)
        return request.forward()

    node.store_proxy.intercept_requests("PUT", "postings", delay_large_upload)
    testbed.repeat_call(
        0.2, lambda: coordinator.send_post("append", create_products(next(keys), 1))
    )
    time.sleep(2)
    response = node.send_post("restore", {"version": version, "indexes_only": True}, timeout=40)
    assert response.status == 200, response


@pytest.fixture
def damaged_refine_table(testbed, node):
    """A table whose index "vectors" has a damaged refine file."""
    # Only vectors of a low intrinsic dimension get refine files.
    generator = np.random.default_rng(0)
    vectors = generator.normal(size=(5000, 24)) @ generator.normal(size=(24, 384))
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.astype(np.float32).ravel(), 384)
    rows = pa.table({"id": range(5000), "title": ["word"] * 5000, "embedding": embeddings})
    table = node.create_table(rows, TextIndex("title"), VectorIndex("embedding", name="vectors"))
    refine_paths = [path for path in list_paths(table, "index") if "refine" in path]
    testbed.damage_object(refine_paths[0])
    require_condition(not table.verify()["ok"], "verify to report the refine file")
    return table


def test_index_restore_refuses_a_damaged_refine_file(node, damaged_refine_table):
    version = damaged_refine_table.describe()["version"]
    damaged_refine_table.drop_index("vectors")
    response = node.send_post("restore", {"version": version, "indexes_only": True})
    assert response.get_error_code() == "damaged_file"
    assert node.send_query(vector=[1.0] * 384, consistency="strong").status == 200


def test_whole_restore_refuses_a_damaged_refine_file(node, damaged_refine_table):
    version = damaged_refine_table.describe()["version"]
    damaged_refine_table.drop_index("vectors")
    assert node.send_post("restore", {"version": version}).status != 200


@pytest.mark.parametrize(
    ("kind", "indexes_only"),
    [("index", True), ("index", False), ("deletion", False), ("data", False)],
)
def test_restore_without_a_query_node_refuses_a_damaged_file(testbed, kind, indexes_only):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 100), TextIndex("title"))
    # A restore of indexes omits the text segment of a purged fragment.
    if not indexes_only:
        table.delete("id = 0")
    version = table.describe()["version"]
    table.rebuild_indexes(purge=True).wait()
    path = min(set(list_paths(table, kind, version)) - set(list_paths(table, kind)))
    content = testbed.read_object(path)
    testbed.damage_object(path)
    request = {"version": version, "indexes_only": indexes_only}
    response = coordinator.send_post("restore", request)
    assert response.get_error_code() == "damaged_file"
    assert "from a backup" in response.body["error"]["message"]
    assert path not in list_paths(table, kind)

    # The intact copy then repairs a latest version whose own files are damaged.
    testbed.write_object(path, content)
    restored_paths = {file["path"] for file in table.list_files(version)}
    for file in table.list_files():
        if file["kind"] != "manifest" and file["path"] not in restored_paths:
            testbed.damage_object(file["path"])
    coordinator.send_post("restore", request).require_success()
    testbed.start_query_node()
    assert table.verify()["errors"] == []


def test_restore_does_not_undo_the_repair_of_a_refine_file(testbed, node, damaged_refine_table):
    version = damaged_refine_table.describe()["version"]
    damaged_refine_table.rebuild_indexes().wait()
    require_condition(damaged_refine_table.verify()["ok"], "the rebuild to repair the file")
    node.stop()
    response = testbed.coordinator.send_post("restore", {"version": version})
    assert response.get_error_code() == "damaged_file"


def test_restore_accepts_a_damaged_file_that_the_latest_version_has_too(testbed):
    coordinator = testbed.start_coordinator()
    table = coordinator.create_table(create_products(0, 100))
    version = table.delete("id = 0")["version"]
    testbed.damage_object(list_paths(table, "data")[0])
    assert coordinator.send_post("restore", {"version": version - 1}).status == 200


def test_restore_past_a_damaged_manifest_refuses_a_damaged_index_file(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 100), TextIndex("title"))
    version = table.describe()["version"]
    index_path = next(path for path in list_paths(table, "index") if "postings" in path)
    table.drop_index(table.describe()["indexes"][0]["name"])
    table.add(create_products(100, 1))
    for path in [index_path, max(list_paths(table, "manifest"))]:
        testbed.damage_object(path)
    node = testbed.start_query_node()
    assert coordinator.send_post("restore", {"version": version}).get_error_code() == "damaged_file"
    coordinator.send_post("restore", {"version": version + 1}).require_success()
    assert node.send_query(consistency="strong").status == 200


def test_restore_repairs_a_version_with_a_damaged_chunk(testbed, node):
    coordinator = testbed.coordinator
    table = coordinator.create_table(auto_index=False)
    for key in range(12):
        version = table.add([{"id": key}])["version"]
    # The older metadata object is the chunk of the first 8 fragments.
    testbed.damage_object(min(list_paths(table, "manifest")))
    node.stop()
    node.start().wait_until_ready()
    is_restored = coordinator.send_post("restore", {"version": version - 1}).status == 200
    assert is_restored
    assert node.send_query(consistency="strong").status == 200


def test_rebuild_repairs_a_damaged_refine_file_of_a_dropped_index(damaged_refine_table):
    table = damaged_refine_table
    table.drop_index("vectors")
    table.rebuild_indexes().wait()
    assert table.verify()["errors"] == []


def test_drop_frees_a_disk_whose_inodes_small_appends_exhausted(testbed):
    store, directory, inode_count = testbed.store, testbed.directory / "store", 400
    store.stop()
    # Only the store sees this file system.
    script = f'mount -t tmpfs -o size=96m,nr_inodes={inode_count} tmpfs {directory} && exec "$@"'
    store.command[:0] = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"]
    store.environment["PATH"] = os.environ["PATH"]
    store.start()
    wait_for("the store in a mount namespace", lambda: is_listening(store.port), 10)
    coordinator = testbed.start_coordinator("--pin-ttl=2s", "--cleanup-interval=2s")
    coordinator.create_table()
    path = f"/proc/{store.child.pid}/root{directory}"
    while coordinator.send_post("append", [{"id": 1}], timeout=4).status == 200:
        pass
    require_condition(os.statvfs(path).f_ffree < inode_count / 2, "appends to use most inodes")
    response = coordinator.send_request("DELETE", "", timeout=15)
    assert response.status == 204, response
    assert poll_until(lambda: os.statvfs(path).f_ffree > inode_count / 2, 20)
