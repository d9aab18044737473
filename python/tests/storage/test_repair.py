"""`stagedex table repair`, through the command line, Python and HTTP."""

import shutil
import subprocess

import pytest
import stagedex
import urllib3
from harness import EXECUTABLE, REPOSITORY, TABLE, list_paths, require_condition, wait_for

from .test_damage import TABLE_PREFIX, restart_after_change

HEAD_KEY = f"data/heads/{TABLE}"
VERSION_MARGIN = 1_000_000


def run_repair(node, *flags):
    command = [EXECUTABLE, "table", "repair", TABLE, *flags]
    return subprocess.run(
        command, check=False, env={"STAGEDEX_URL": node.url}, capture_output=True, text=True
    )


def list_ids(node, **fields):
    return sorted(row["id"] for row in node.send_query(**fields).require_success()["rows"])


def test_table_with_a_damaged_head_is_repaired_read_and_dropped(testbed, node):
    table = node.create_table([{"id": 1}])
    table.add([{"id": 2}], idempotency_key="second")
    restart_after_change(testbed, node, lambda: testbed.damage_object(HEAD_KEY))

    report = stagedex.connect(node.url).repair_table(TABLE, dry_run=True)
    assert report["state"] == "needs_manifest"
    candidates = report["candidates"]
    assert [(it["row_count"], it["is_committed"]) for it in candidates] == [(2, False), (1, True)]
    manifest = candidates[0]["manifest"]
    assert manifest in run_repair(node, "--dry-run").stdout
    refusal = run_repair(node)
    assert refusal.returncode != 0
    assert manifest in refusal.stderr
    output = run_repair(node, "--manifest", manifest).stdout
    assert f"Repaired the table at version {4 + VERSION_MARGIN}" in output

    assert table.add([{"id": 2}], idempotency_key="second")["version"] == 3
    assert list_ids(node, version=2) == [1]
    assert list_ids(node) == [1, 2]
    assert table.verify()["errors"] == []
    assert testbed.coordinator.send_request("DELETE", "").status == 204


@pytest.mark.parametrize("is_missing", [False, True])
def test_running_cluster_repairs_an_indexed_table_without_a_choice(testbed, node, is_missing):
    table = node.create_table([{"id": 1, "title": "red"}], stagedex.TextIndex("title"))
    assert list_ids(node, text="red") == [1]
    if is_missing:
        testbed.open_bucket().delete_file(HEAD_KEY)
    else:
        testbed.damage_object(HEAD_KEY)
    for expected_state in ["repaired", "intact"]:
        assert (
            testbed.coordinator.send_post("repair", {}).require_success()["state"] == expected_state
        )
    table.add([{"id": 2, "title": "red"}])
    table.rebuild_indexes().wait()
    assert list_ids(node, text="red", consistency="strong") == [1, 2]
    assert table.verify()["errors"] == []
    assert node.send_post("/v1/tables/unknown/repair", {}).status == 404


@pytest.mark.parametrize("select_by_size", [min, max], ids=["record", "outcomes"])
def test_table_with_a_damaged_archive_is_repaired_and_dropped(testbed, node, select_by_size):
    table = node.create_table()
    for key in range(40):
        table.add([{"id": key}])
    sizes = testbed.list_objects(f"{TABLE_PREFIX}/metadata")
    for version in range(1, 42):
        for path in list_paths(table, "manifest", version):
            sizes.pop(path, None)
    # A swap that is repeated leaves further objects, which are garbage.
    node.send_post("/v1/cleanup", {}).require_success()
    paths = sizes.keys() & testbed.list_objects(f"{TABLE_PREFIX}/metadata").keys()
    require_condition(len(paths) == 3, "the archive's record and two chunks")
    damaged_path = select_by_size(paths, key=sizes.get)
    restart_after_change(testbed, node, lambda: testbed.damage_object(damaged_path))
    report = node.send_post("repair", {}).require_success()
    assert (report["state"], report["version"]) == ("repaired", 41)
    assert len(table.list_versions()) == 41
    assert table.add([{"id": 40}])["version"] == 42
    assert table.verify()["errors"] == []
    assert testbed.coordinator.send_request("DELETE", "").status == 204


@pytest.mark.parametrize("format_version", [1, 2])
def test_head_of_an_earlier_format_is_repaired(testbed, format_version):
    testbed.store.stop()
    shutil.rmtree(testbed.directory / "store")
    fixture = REPOSITORY / f"crates/stagedex/tests/fixtures/format-{format_version}-catalog/store"
    shutil.copytree(fixture, testbed.directory / "store")
    testbed.store.start()
    testbed.damage_object("data/heads/catalog")
    node = testbed.start_cluster()
    connection = node.connect()
    newest = connection.repair_table("catalog", dry_run=True)["candidates"][0]
    assert not newest["is_committed"]
    report = connection.repair_table("catalog", manifest=newest["manifest"])
    # The fixture has an open append with files. It and the two before it may have committed.
    assert report["version"] == newest["version"] + 4 + VERSION_MARGIN
    assert any("earlier versions" in loss for loss in report["losses"])
    node.send_post("/v1/cleanup", {}).require_success()
    table = connection.open_table("catalog")
    assert table.count_rows() == newest["row_count"] == 452
    assert table.verify()["errors"] == []


@pytest.mark.parametrize("is_missing", [True, False])
def test_delayed_requests_of_a_repair_do_not_hide_later_commits(testbed, is_missing):
    coordinator, node = testbed.start_coordinator(store_proxy=True), testbed.start_query_node()
    table, delayed_requests = node.create_table([{"id": 1}]), {}

    def lose_head():
        if is_missing:
            testbed.open_bucket().delete_file(HEAD_KEY)
        else:
            testbed.write_object(HEAD_KEY, b"damage")

    def delay_first_attempt(request):
        condition = request.headers["If-Match"]
        if condition in delayed_requests:
            return request.forward()
        delayed_requests[condition] = (request.path, request.body, dict(request.headers))
        return None

    lose_head()
    coordinator.store_proxy.intercept_requests("PUT", HEAD_KEY, delay_first_attempt)
    coordinator.send_post("repair", {}).require_success()
    coordinator.store_proxy.clear_fault()
    table.add([{"id": 2}])

    lose_head()
    statuses = [
        urllib3.request(
            "PUT", coordinator.store_proxy.url + path, body=body, headers=headers
        ).status
        for path, body, headers in delayed_requests.values()
    ]
    assert testbed.start_query_node().send_query(consistency="strong").status == 503
    assert statuses[-1] == 412
    coordinator.send_post("repair", {}).require_success()
    wait_for("the repaired head", lambda: node.send_query(consistency="strong").status == 200)
    assert list_ids(node, consistency="strong") == [1, 2]


def test_node_refuses_an_older_head_than_it_has_seen(testbed, node):
    table = node.create_table([{"id": 1}])
    older_head = testbed.read_object(HEAD_KEY)
    table.add([{"id": 2}])
    assert list_ids(node, consistency="strong") == [1, 2]
    testbed.write_object(HEAD_KEY, older_head)
    response = node.send_query(consistency="strong")
    assert (response.status, response.get_error_code()) == (503, "damaged_file")


def test_repair_does_not_reuse_the_number_of_a_lost_commit_without_a_file(testbed, node):
    table = node.create_table([{"id": 1}], auto_index=False)
    earlier_keys = set(testbed.list_objects(f"data/tables/{TABLE}"))
    column = {"name": "brand", "type": "string"}
    lost_version = node.send_post("columns", column).require_success()["version"]

    def delete_last_commit():
        later_keys = set(testbed.list_objects(f"data/tables/{TABLE}")) - earlier_keys
        for key in [*later_keys, f"data/heads/{TABLE}"]:
            testbed.open_bucket().delete_file(key)

    restart_after_change(testbed, node, delete_last_commit)
    connection = node.connect()
    candidates = connection.repair_table(table.name, dry_run=True)["candidates"]
    manifest = candidates[0]["manifest"] if candidates else None
    assert connection.repair_table(table.name, manifest=manifest)["version"] > lost_version
