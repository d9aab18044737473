"""A table is dropped, and another is created with its name."""

import itertools
import re
import signal
import threading
import time

import pytest
from harness import TABLE, poll_until, wait_for


def create_empty_table(process):
    return process.send_post("/v1/tables", {"name": TABLE})


def drop_table(process, idempotency_key):
    headers = {"Idempotency-Key": idempotency_key}
    process.send_request("DELETE", "", headers=headers).require_success()


def test_node_that_left_before_the_creator_started_does_not_delay_the_reuse(testbed):
    create_empty_table(testbed.start_coordinator("--lease-timeout=60s")).require_success()
    old_node = testbed.start_query_node(has_peer_proxy=True)
    testbed.start_query_node()
    old_node.stop(signal.SIGTERM)
    # The proxy still accepts connections, so the address gives no evidence of the exit.
    new_node = testbed.start_query_node()
    drop_table(new_node, "drop-1")
    response = create_empty_table(new_node)
    assert response.status == 201, response


def test_repeated_drop_leaves_the_cached_queries_of_the_new_table_alone(testbed):
    coordinator = testbed.start_coordinator()
    node = testbed.start_query_node(store_proxy=True)
    create_empty_table(coordinator).require_success()
    drop_table(coordinator, "drop-1")
    create_empty_table(coordinator).require_success()
    coordinator.send_query(consistency="strong").require_success()
    node.store_proxy.refuse_requests()
    drop_table(coordinator, "drop-1")
    time.sleep(1)
    assert poll_until(lambda: node.send_query(timeout_ms=3000).status == 200, 20)


def test_reuse_waits_for_a_lease_from_before_pin_ttl_was_lowered(testbed):
    coordinator = testbed.start_coordinator("--lease-timeout=60s", "--pin-ttl=10m")
    create_empty_table(coordinator).require_success()
    node = testbed.start_query_node(store_proxy=True, has_peer_proxy=True)
    node.send_query().require_success()
    node.store_proxy.refuse_requests()
    node.peer_proxy.block_all_processes()
    coordinator.stop(signal.SIGTERM)
    coordinator = testbed.start_coordinator("--lease-timeout=60s", "--pin-ttl=4s")
    drop_table(coordinator, "drop-1")
    response = create_empty_table(coordinator)
    assert response.status == 503, response
    assert node.peer_proxy.url in response.body["error"]["message"]


def assert_name_is_reusable_after_the_lease(testbed, cleanup_interval):
    flags = ["--pin-ttl=50s", f"--cleanup-interval={cleanup_interval}"]
    coordinator = testbed.start_coordinator(*flags)
    create_empty_table(coordinator).require_success()
    node = testbed.start_query_node()
    wait_for("a forwarded query", lambda: coordinator.send_query().status == 200)
    node.pause()
    drop_table(coordinator, "drop-1")
    # The lease of 25 s ends here, and the table's last version expires after 75 s.
    time.sleep(26)
    response = create_empty_table(coordinator)
    assert response.status == 201, response


def test_cleanup_does_not_restart_the_wait_for_a_dropped_name(testbed):
    assert_name_is_reusable_after_the_lease(testbed, "1s")


def test_creation_does_not_restart_its_own_wait_for_a_dropped_name(testbed):
    assert_name_is_reusable_after_the_lease(testbed, "1h")


def cut_off_node(node):
    node.store_proxy.refuse_requests()
    node.peer_proxy.block_all_processes()
    # The proxy closes its open connections at its next poll.
    time.sleep(0.5)


def start_cut_off_node(testbed):
    """Return a node that serves one row for 15 s more, and that only clients reach."""
    coordinator = testbed.start_coordinator("--lease-timeout=2s", "--pin-ttl=30s")
    coordinator.create_table([{"id": 1}])
    node = testbed.start_query_node(store_proxy=True, has_peer_proxy=True)
    coordinator.send_query(consistency="strong").require_success()
    cut_off_node(node)
    return node


def assert_dropped_rows_are_not_served(node):
    response = node.send_query(timeout_ms=3000)
    assert response.status == 503, response


def test_dropped_table_is_not_served_by_a_node_that_the_creator_never_knew(testbed):
    node = start_cut_off_node(testbed)
    # The first coordinator counts the node as dead after a lease timeout.
    time.sleep(4)
    coordinator = testbed.coordinator.restart()
    drop_table(coordinator, "drop-1")
    create_empty_table(coordinator).require_success()
    assert_dropped_rows_are_not_served(node)


def test_dropped_table_is_not_served_behind_a_firewall_that_refuses_connections(testbed):
    node = start_cut_off_node(testbed)
    node.peer_proxy.shutdown()
    node.peer_proxy.socket.close()
    drop_table(testbed.coordinator, "drop-1")
    create_empty_table(testbed.coordinator).require_success()
    assert_dropped_rows_are_not_served(node)


def test_creation_that_arrives_before_the_drop_waits_for_a_cut_off_node(testbed):
    node = start_cut_off_node(testbed)
    leader, standby = testbed.coordinator, testbed.start_coordinator(store_proxy=True)
    with standby.store_proxy.hold_first_response("GET", "/head") as has_arrived:
        creation = testbed.start_thread(create_empty_table, standby)
        wait_for("a read of the head", has_arrived.is_set)
        drop_table(leader, "drop-1")
    creation.result().require_success()
    assert_dropped_rows_are_not_served(node)


def test_dropped_table_is_not_served_by_a_node_that_is_cut_off_while_it_leaves(testbed):
    coordinator = testbed.start_coordinator("--pin-ttl=20s")
    coordinator.create_table([{"id": 1}])
    node = testbed.start_query_node(store_proxy=True, has_peer_proxy=True)
    coordinator.send_query(consistency="strong").require_success()
    # The handover lasts 20 s, because the other node cannot load the table.
    proxy = testbed.create_proxy(testbed.store)
    proxy.delay_requests(60, "GET", "/files/")
    testbed.start_query_node(store_proxy=proxy, must_be_ready=False)

    def count_nodes():
        return len(coordinator.get_body("/v1/cluster")["query_nodes"])

    wait_for("two nodes", lambda: count_nodes() == 2)
    node.child.send_signal(signal.SIGTERM)
    wait_for("one node that stays", lambda: count_nodes() == 1)
    cut_off_node(node)
    drop_table(coordinator, "drop-1")
    create_empty_table(coordinator).require_success()
    response = node.send_query(timeout_ms=3000)
    assert response.status != 200, response


@pytest.mark.parametrize("key", [f"/heads/{TABLE}", "/nodes/"])
def test_one_damaged_timestamp_does_not_end_the_wait_for_a_cut_off_node(testbed, key):
    node = start_cut_off_node(testbed)
    standby = testbed.start_coordinator("--lease-timeout=60s", store_proxy=True)
    drop_table(standby, "drop-1")
    indexes = itertools.count()

    def backdate_object(request):
        reply = request.forward()
        if next(indexes) == 0:
            reply.headers["last-modified"] = "Mon, 01 Jan 2001 00:00:00 GMT"
        return reply

    standby.store_proxy.intercept_requests("HEAD", key, backdate_object)
    create_empty_table(standby).require_success()
    assert_dropped_rows_are_not_served(node)


def test_one_damaged_listing_does_not_hide_a_cut_off_node(testbed):
    coordinator = testbed.start_coordinator("--pin-ttl=30s", store_proxy=True)
    coordinator.create_table([{"id": 1}])
    is_dropped, indexes = threading.Event(), itertools.count()

    def hide_records(request):
        is_hidden = not is_dropped.is_set() or next(indexes) == 0
        reply = request.forward()
        if is_hidden:
            reply.body = re.sub(rb"/nodes/[0-9a-f]", b"/nodes/x", reply.body)
        return reply

    # While it knows a live node, the coordinator lists the records only every 30 s.
    other_node = testbed.start_query_node(store_proxy=True, has_peer_proxy=True)
    wait_for("a forwarded query", lambda: coordinator.send_query().status == 200)
    other_node.store_proxy.refuse_requests()
    other_node.peer_proxy.block_all_processes([coordinator])
    coordinator.store_proxy.intercept_requests("GET", "%2Fnodes", hide_records)
    node = testbed.start_query_node(store_proxy=True, has_peer_proxy=True, must_be_ready=False)
    wait_for("an answer", lambda: node.send_query().status == 200)
    cut_off_node(node)
    drop_table(coordinator, "drop-1")
    is_dropped.set()
    create_empty_table(coordinator).require_success()
    assert_dropped_rows_are_not_served(node)


@pytest.mark.parametrize("restarts_creator", [False, True])
def test_damaged_record_does_not_hide_a_cut_off_node(testbed, restarts_creator):
    node = start_cut_off_node(testbed)
    (key,) = list_node_records(testbed)
    testbed.damage_object(key)
    coordinator = testbed.coordinator.restart() if restarts_creator else testbed.coordinator
    drop_table(coordinator, "drop-1")
    create_empty_table(coordinator).require_success()
    assert_dropped_rows_are_not_served(node)


def list_node_records(testbed):
    return [key for key in testbed.list_objects("data/query-tier") if "/nodes/" in key]


def test_node_deletes_its_record_at_shutdown_although_listings_are_slow(testbed):
    testbed.start_coordinator("--lease-timeout=60s")
    node = testbed.start_query_node(store_proxy=True, has_peer_proxy=True)
    assert list_node_records(testbed)
    node.store_proxy.delay_requests(10, "GET", "%2Fnodes")
    node.stop(signal.SIGTERM)
    assert poll_until(lambda: not list_node_records(testbed), 10)
