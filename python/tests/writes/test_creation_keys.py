"""The `Idempotency-Key` of a creation of a table that ends without a commit."""

import contextlib
import itertools
import threading

from harness import wait_for


def create_with_key(process, name):
    return process.send_post("/v1/tables", {"name": name}, headers={"Idempotency-Key": "key"})


@contextlib.contextmanager
def pause_creation(testbed, name):
    """Yield the future of a creation that is paused after its first read of the table's head."""
    node = testbed.start_query_node(store_proxy=True)
    has_read, is_released = threading.Event(), threading.Event()
    read_indexes = itertools.count()

    def hold_reply(request):
        reply = request.forward()
        # A second request confirms that the head is absent.
        if reply.status == 404 and next(read_indexes) == 0:
            return reply
        has_read.set()
        is_released.wait()
        return reply

    node.store_proxy.intercept_requests("GET", f"/heads/{name}", hold_reply)
    try:
        creation = testbed.start_thread(create_with_key, node, name)
        wait_for("a read of the head", has_read.is_set)
        yield creation
    finally:
        is_released.set()


def test_creation_of_an_existing_table_leaves_its_key_free(testbed):
    coordinator = testbed.start_coordinator()
    coordinator.create_table(name="first")
    names = ["first", "second", "second", "third"]
    assert [create_with_key(coordinator, name).status for name in names] == [409, 201, 201, 409]


def test_key_of_a_creation_that_races_a_drop_creates_one_table(testbed):
    coordinator = testbed.start_coordinator()
    coordinator.create_table(name="first")
    with pause_creation(testbed, "first") as creation:
        coordinator.send_request("DELETE", "/v1/tables/first").require_success()
    assert {creation.result().status, create_with_key(coordinator, "second").status} == {201, 409}


def test_creation_that_loses_a_race_leaves_its_key_free(testbed):
    coordinator = testbed.start_coordinator()
    with pause_creation(testbed, "first") as creation:
        coordinator.create_table(name="first")
    assert [creation.result().status, create_with_key(coordinator, "second").status] == [409, 201]
