"""One damaged response of the store, whose objects are all intact, changes no result."""

import itertools
import re
import signal
import struct
import threading
import time

import pyarrow as pa
import pytest
from harness import (
    IMPORT_PREFIX,
    TABLE,
    create_products,
    encode_parquet,
    list_paths,
    wait_for,
)

TABLE_LISTING = f"%2F{TABLE}%2F"
PRICE = 0x1122334455667788


def damage_one_body(proxy, path_part, damage_body, skipped_count=0):
    """Apply `damage_body` to one GET's response that it changes. Return an event of that."""
    is_damaged, indexes = threading.Event(), itertools.count()

    def forward_request(request):
        reply = request.forward()
        body = damage_body(reply.body) if reply.status in (200, 206) else reply.body
        if body != reply.body and next(indexes) == skipped_count:
            reply.body = body
            is_damaged.set()
        return reply

    proxy.intercept_requests("GET", path_part, forward_request)
    return is_damaged


def flip_middle_bit(body):
    content = bytearray(body)
    content[len(content) // 2] ^= 1
    return bytes(content)


def backdate_object(key_pattern):
    pattern = rf"({key_pattern}</Key>(?:(?!</Contents>).)*?<LastModified>)\d{{4}}".encode()
    return lambda body: re.sub(pattern, rb"\g<1>2001", body)


def run_cleanup(coordinator):
    """Return the report of a pass over the only table."""
    return coordinator.send_post("/v1/cleanup", {"dry_run": False}).require_success()["tables"][0]


def start_table_with_aged_versions(testbed):
    """Return a table at version 5, whose old versions only `--version-retention` keeps."""
    timers = ("--pin-ttl=1s", "--cleanup-interval=1h")
    coordinator = testbed.start_coordinator(*timers, store_proxy=True)
    table = coordinator.create_table()
    for key in range(4):
        table.add([{"id": key}])
    run_cleanup(coordinator)
    time.sleep(2)
    return table


def test_damaged_listing_expires_no_version(testbed):
    table = start_table_with_aged_versions(testbed)
    proxy = testbed.coordinator.store_proxy
    is_damaged = damage_one_body(proxy, TABLE_LISTING, backdate_object("/metadata/[^<]+"))
    run_cleanup(testbed.coordinator)
    assert is_damaged.is_set()
    assert [entry["version"] for entry in table.list_versions()] == [1, 2, 3, 4, 5]


def test_damaged_reading_of_the_store_clock_expires_no_version(testbed):
    table = start_table_with_aged_versions(testbed)
    proxy, is_damaged = testbed.coordinator.store_proxy, threading.Event()

    def postdate_clock(request):
        proxy.clear_fault()
        reply = request.forward()
        reply.headers["last-modified"] = "Fri, 01 Jan 2100 00:00:00 GMT"
        is_damaged.set()
        return reply

    proxy.intercept_requests("HEAD", "/clock", postdate_clock)
    run_cleanup(testbed.coordinator)
    assert is_damaged.is_set()
    assert [entry["version"] for entry in table.list_versions()] == [1, 2, 3, 4, 5]


def test_damaged_listing_aborts_no_live_append(testbed):
    coordinator = testbed.start_coordinator("--cleanup-interval=1h", store_proxy=True)
    coordinator.create_table()
    path = coordinator.open_append([{"id": 1}])
    run_cleanup(coordinator)
    # A new leader knows only the keep-alive in the store.
    coordinator.stop(signal.SIGTERM)
    damage_body = backdate_object("/keep-alive")
    is_damaged = damage_one_body(coordinator.store_proxy, TABLE_LISTING, damage_body)
    coordinator.start().wait_until_ready()
    wait_for("a damaged listing", is_damaged.is_set)
    run_cleanup(coordinator)
    assert coordinator.send_post(f"{path}/commit", {"part_count": 1}).status == 200


def test_damaged_listing_releases_no_key_of_a_table_creation(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    damage_body = backdate_object("/creation-keys/[^<]+")
    is_damaged = damage_one_body(coordinator.store_proxy, "creation-keys%2F", damage_body)
    headers = {"Idempotency-Key": "key"}
    coordinator.send_post("/v1/tables", {"name": "first"}, headers=headers).require_success()
    wait_for("a damaged listing", is_damaged.is_set)
    time.sleep(1)
    assert coordinator.send_post("/v1/tables", {"name": "second"}, headers=headers).status == 409


def change_price(body):
    return body.replace(struct.pack("<q", PRICE), struct.pack("<q", PRICE + 1))


def hide_object(body):
    return body.replace(b"/o1.parquet", b"/_1.parquet")


@pytest.mark.parametrize("skipped_count", range(4))
@pytest.mark.parametrize(
    ("path_part", "damage_body"), [("o1.parquet", change_price), ("incoming%2F", hide_object)]
)
def test_import_stores_what_its_source_holds(testbed, path_part, damage_body, skipped_count):
    coordinator = testbed.start_coordinator()
    worker, node = testbed.start_worker(store_proxy=True), testbed.start_query_node()
    rows = [{"id": 0, "price": 0}, {"id": 1, "price": PRICE}]
    for row in rows:
        content = encode_parquet(pa.Table.from_pylist([row]), compression="none")
        testbed.write_object(f"incoming/o{row['id']}.parquet", content)
    is_damaged = damage_one_body(worker.store_proxy, path_part, damage_body, skipped_count)
    coordinator.create_table().import_parquet(IMPORT_PREFIX).wait()
    assert is_damaged.is_set()
    response = node.send_query(columns=["id", "price"], consistency="strong").require_success()
    assert [(row["id"], row["price"]) for row in response["rows"]] == [(0, 0), (1, PRICE)]


def test_damaged_read_of_a_record_aborts_no_append(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table()
    path = coordinator.open_append([{"id": 1}])
    is_damaged = damage_one_body(coordinator.store_proxy, "/schema", flip_middle_bit)
    assert coordinator.send_post(f"{path}/parts/1", [{"id": 2}]).status == 200
    assert coordinator.send_post(f"{path}/commit", {"part_count": 2}).body["row_count"] == 2
    assert is_damaged.is_set()


def test_verify_reports_no_intact_file(testbed):
    testbed.start_coordinator()
    worker, node = testbed.start_worker(store_proxy=True), testbed.start_query_node()
    table = node.create_table(create_products(0, 100))
    [path] = list_paths(table, "data")
    is_damaged = damage_one_body(worker.store_proxy, path, flip_middle_bit)
    assert table.verify()["errors"] == []
    assert is_damaged.is_set()


@pytest.mark.parametrize("damaged_name", [b"t0", b"t3"])
def test_damaged_listing_omits_no_table(testbed, damaged_name):
    coordinator = testbed.start_coordinator("--cleanup-interval=1h", store_proxy=True)
    for name in ("t0", "t1"):
        coordinator.create_table(name=name)
    is_damaged = damage_one_body(
        coordinator.store_proxy,
        "heads%2F",
        lambda body: body.replace(b"/t1</Key>", b"/%s</Key>" % damaged_name),
    )
    tables = coordinator.get_body("/v1/tables")["tables"]
    assert is_damaged.is_set()
    assert [table["name"] for table in tables] == ["t0", "t1"]


def damage_one_reply(proxy, method, path_part, damage_reply):
    """Apply `damage_reply` to one matching response with status 200. Return an event of that."""
    is_damaged, indexes = threading.Event(), itertools.count()

    def forward_request(request):
        reply = request.forward()
        if reply.status == 200 and next(indexes) == 0:
            damage_reply(reply)
            is_damaged.set()
        return reply

    proxy.intercept_requests(method, path_part, forward_request)
    return is_damaged


def damage_etag_quote(reply):
    reply.headers["etag"] = reply.headers["etag"][:-1] + "2"


def replace_status(status):
    def damage_reply(reply):
        reply.status, reply.body = status, b""

    return damage_reply


@pytest.mark.parametrize("method", ["PUT", "GET"])
def test_malformed_etag_disables_no_table(testbed, method):
    coordinator = testbed.start_coordinator(store_proxy=True)
    node = testbed.start_query_node(store_proxy=True)
    coordinator.create_table([{"id": 0}])
    node.send_query(consistency="strong").require_success()
    proxy = (coordinator if method == "PUT" else node).store_proxy
    is_damaged = damage_one_reply(proxy, method, f"/heads/{TABLE}", damage_etag_quote)
    for key in range(1, 4):
        assert coordinator.send_post(f"/v1/tables/{TABLE}/append", [{"id": key}]).status == 200
        response = node.send_query(consistency="strong")
        assert response.status == 200
        assert len(response.body["rows"]) == key + 1
    assert is_damaged.is_set()


@pytest.mark.parametrize("status", [304, 404, 409, 412, 416])
def test_damaged_status_changes_no_strong_query(testbed, status):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node(store_proxy=True)
    table = coordinator.create_table([{"id": 0}])
    node.send_query(consistency="strong").require_success()

    def damage_conditional_read(request):
        reply = request.forward()
        if reply.status == 200 and request.headers["If-None-Match"]:
            replace_status(status)(reply)
        return reply

    # A background refresh could consume a single damaged response.
    node.store_proxy.intercept_requests("GET", f"/heads/{TABLE}", damage_conditional_read)
    for key in range(1, 4):
        table.add([{"id": key}])
        assert len(node.send_query(consistency="strong").require_success()["rows"]) == key + 1


@pytest.mark.parametrize("status", [300, 304, 404, 412, 416])
@pytest.mark.parametrize("path_part", ["/log", "/metadata/", f"/heads/{TABLE}"])
def test_damaged_status_fails_no_build(testbed, path_part, status):
    damage_status = replace_status(status)
    coordinator = testbed.start_coordinator(store_proxy=True)
    testbed.start_worker()
    coordinator.create_table([{"id": key} for key in range(100)])
    is_damaged = damage_one_reply(coordinator.store_proxy, "PUT", path_part, damage_status)
    path, index = f"/v1/tables/{TABLE}/builds", {"name": "id", "type": "scalar", "column": "id"}
    response = coordinator.send_post(path, {"indexes": [index]})
    assert "build_id" in response.body
    build = response.body
    while build["state"] == "running":
        build = coordinator.get_body(f"{path}/{build['build_id']}?wait_ms=1000")
    assert build["state"] == "committed"
    assert is_damaged.is_set()


@pytest.mark.parametrize("status", [304, 404, 412])
def test_damaged_status_fails_no_first_query(testbed, status):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node(store_proxy=True)
    is_damaged = damage_one_reply(
        node.store_proxy, "GET", f"/heads/{TABLE}", replace_status(status)
    )
    coordinator.create_table([{"id": 0}])
    response = node.send_query(consistency="strong")
    assert is_damaged.is_set()
    assert response.status == 200, response.body
    assert len(response.body["rows"]) == 1


def test_damaged_status_ends_no_starting_worker(testbed):
    testbed.start_coordinator()
    proxy = testbed.create_proxy(testbed.store)
    is_damaged = damage_one_reply(proxy, "PUT", "/clock", replace_status(300))
    testbed.start_worker(store_proxy=proxy)
    assert is_damaged.is_set()


def test_damaged_etag_ends_no_starting_coordinator(testbed):
    def damage_etag(reply):
        reply.headers["etag"] = '"0' + reply.headers["etag"][1:]

    testbed.start_coordinator()
    proxy = testbed.create_proxy(testbed.store)
    is_damaged = damage_one_reply(proxy, "PUT", "/probe/", damage_etag)
    testbed.start_coordinator(store_proxy=proxy)
    assert is_damaged.is_set()
