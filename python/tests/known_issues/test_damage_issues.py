"""Open bugs in the subject of `storage/test_damage.py`."""

import pytest
from harness import (
    create_products,
    list_paths,
    require_condition,
    wait_for,
)
from stagedex import TextIndex
from storage import test_damage
from storage.test_damage import TABLE_PREFIX, restart_after_change

from . import mark_known_issue

damaged_node = test_damage.damaged_node


@mark_known_issue("H59: a drop needs the archive's record and recent outcomes", strict=True)
@pytest.mark.parametrize("select_by_size", [min, max], ids=["record", "outcomes"])
def test_table_with_a_damaged_archive_can_be_dropped(testbed, node, select_by_size):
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
    assert testbed.coordinator.send_request("DELETE", "").status == 204


@pytest.mark.parametrize(
    "damaged_node",
    [pytest.param("head", marks=mark_known_issue("H12: a drop needs the head", strict=True))],
    indirect=True,
)
def test_damaged_table_can_be_dropped(damaged_node):
    test_damage.test_damaged_table_can_be_dropped(damaged_node)


@mark_known_issue("H12: a read of any version needs the head", strict=True)
@pytest.mark.parametrize("damaged_node", ["head"], indirect=True)
def test_intact_version_is_readable_despite_a_damaged_head(damaged_node):
    response = damaged_node.send_query(version=2)
    assert response.status == 200, response


@pytest.mark.parametrize(
    "bit_mask",
    [pytest.param(0b11, marks=mark_known_issue("H12: only one bit is corrected", strict=True))],
)
def test_file_store_starts_with_a_damaged_trailer(testbed, node, bit_mask):
    test_damage.test_file_store_starts_with_a_damaged_trailer(testbed, node, bit_mask)


@mark_known_issue("K6: nothing records the length of a build's log")
def test_loss_of_the_last_log_record_fails_its_build_like_that_of_any_other(testbed):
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
    assert coordinator.wait_for_build(job)["state"] == "failed"
