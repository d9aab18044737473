"""Open bugs under faults of the store, its token service and local disks."""

from harness.proxies import create_store_error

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
