"""Open bugs under faults of the store, its token service and local disks."""

from harness import list_paths
from harness.proxies import create_store_error
from storage.test_lasting_answers import SLOW_TIMEOUT
from storage.test_repair import HEAD_KEY

from . import mark_known_issue

STORAGE_FULL_STATUS = 507


def refuse_for_full_disk(_request):
    return create_store_error(STORAGE_FULL_STATUS, "InsufficientStorage")


@mark_known_issue("H121: a drop is a write of the head", strict=True)
def test_table_is_dropped_on_a_store_that_accepts_no_write(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 1}])
    coordinator.store_proxy.intercept_requests("PUT", "", refuse_for_full_disk)
    assert coordinator.send_request("DELETE", "", timeout=5).status == 204


@mark_known_issue("H109: only an unreadable head counts as damaged", strict=True)
def test_repair_skips_an_old_manifest_that_minio_cannot_read(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    table = coordinator.create_table([{"id": 1}], auto_index=False)
    table.add([{"id": 2}])
    path = list_paths(table, "manifest", 2)[0]
    coordinator.stop()
    testbed.damage_object(HEAD_KEY)
    error = create_store_error(503, "SlowDownRead")
    coordinator.store_proxy.intercept_requests("GET", path, lambda _: error)
    coordinator.start().wait_until_ready()
    response = coordinator.send_post("repair", {"dry_run": True}, timeout=SLOW_TIMEOUT)
    assert response.status == 200, response
