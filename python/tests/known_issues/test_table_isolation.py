"""A fault of one table's objects does not reach the cleanup of another table."""

import threading
import time

import pytest

from .harness import TABLE, poll_until, wait_for
from .proxies import create_store_error

TIMERS = ("--pin-ttl=1s", "--cleanup-interval=500ms", "--version-retention=0s")


@pytest.mark.parametrize("path_part", ["/heads/other", "%2Fother%2F"])
def test_versions_expire_while_requests_for_another_table_are_retried(testbed, path_part):
    """The store's client retries for 60 s, which makes each pass over the other table that long."""
    coordinator = testbed.start_coordinator(*TIMERS, store_proxy=True)
    coordinator.create_table(name="other")
    table, has_failed = coordinator.create_table(name=TABLE), threading.Event()

    def fail_request(_):
        has_failed.set()
        return create_store_error(500, "InternalError")

    coordinator.store_proxy.intercept_requests("GET", path_part, fail_request)
    wait_for("a failed request", has_failed.is_set)
    table.add([{"id": 1}])
    assert poll_until(lambda: len(table.list_versions()) == 1, 30)


def test_versions_expire_while_listings_of_many_other_tables_are_retried(testbed):
    coordinator = testbed.start_coordinator(*TIMERS, store_proxy=True)
    for index in range(20):
        coordinator.create_table(name=f"other{index}")
    table, failure = coordinator.create_table(name=TABLE), create_store_error(500, "InternalError")
    coordinator.store_proxy.intercept_requests("GET", "%2Fother", lambda _: failure)
    time.sleep(2)
    table.add([{"id": 1}])
    assert poll_until(lambda: len(table.list_versions()) == 1, 15)
