"""A store's endpoint that restarts without its volume."""

import threading
import time
from urllib.parse import unquote

import pytest
from harness import TABLE, create_products, is_listening, wait_for
from harness.proxies import Reply
from stagedex import TextIndex


def restart_store(store, directory):
    store.stop()
    store.command = [
        f"--data-dir={directory}" if str(flag).startswith("--data-dir") else flag
        for flag in store.command
    ]
    store.start().wait_for_start("the listener", lambda: is_listening(store.port))


@pytest.mark.parametrize("empty_index", [0, 1, 2])
def test_no_write_to_an_empty_endpoint_is_acknowledged(testbed, empty_index):
    stores, directories = [testbed.store], [testbed.directory / "store"]
    for index in (1, 2):
        port = testbed.reserve_port()
        directories.append(testbed.directory / f"store-{index}")
        flags = [f"--data-dir={directories[-1]}", f"--listen=127.0.0.1:{port}"]
        stores.append(testbed.start_process("store", *flags, port=port))
    wait_for("the stores", lambda: all(is_listening(store.port) for store in stores))
    testbed.environment["STAGEDEX_STORE_ENDPOINTS"] = ",".join(store.url for store in stores)
    node = testbed.start_coordinator()
    paths = [f"/v1/tables/table-{index}" for index in range(16)]
    for path in paths:
        node.create_table(create_products(0, 1), name=path.rsplit("/")[-1])

    restart_store(stores[empty_index], testbed.directory / "empty")
    appends = [
        testbed.start_thread(node.send_post, f"{path}/append", create_products(1, 1), timeout=4)
        for path in paths
    ]
    statuses = [append.result().status for append in appends]
    node.stop()
    restart_store(stores[empty_index], directories[empty_index])
    node.start().wait_until_ready()
    node = testbed.start_query_node()
    for path, status in zip(paths, statuses, strict=True):
        rows = node.send_post(f"{path}/query", {}).require_success()["rows"]
        assert len(rows) == 2 or status != 200


def test_no_table_is_created_on_an_only_endpoint_that_is_empty(testbed):
    node = testbed.start_coordinator()
    node.create_table(name="other")
    restart_store(testbed.store, testbed.directory / "empty")
    assert node.send_post("/v1/tables", {"name": TABLE}, timeout=4).status != 201


def apply_update_to_missing_key(testbed, request):
    """Forward `request`, and apply it despite its `If-Match` if its key is missing."""
    reply, key = request.forward(), unquote(request.path).removeprefix("/stagedex/")
    is_refused = request.command == "PUT" and "If-Match" in request.headers and reply.status != 200
    if is_refused and not testbed.open_bucket().get_file_info(key).is_file:
        # The writer learns of its success by reading the record back.
        testbed.write_object(key, request.body)
    return reply


@pytest.mark.parametrize("has_new_record", [False, True])
def test_no_write_to_an_empty_store_that_updates_missing_keys_is_acknowledged(
    testbed, has_new_record
):
    proxy = testbed.create_proxy(testbed.store)
    proxy.handle_http = lambda request: apply_update_to_missing_key(testbed, request)
    node = testbed.start_coordinator("--lease-timeout=60s", store_proxy=proxy)
    node.create_table(create_products(0, 1))
    path = f"/v1/tables/{TABLE}/append"
    # A refused append caches the latest manifest, which the empty store lacks.
    assert node.send_post(path, [{"unknown": 1}]).status == 400
    restart_store(testbed.store, testbed.directory / "empty")
    if has_new_record:
        testbed.start_query_node(must_be_ready=False)
        wait_for("the record", lambda: "data/_store/endpoints" in testbed.list_objects("data"))
    assert node.send_post(path, create_products(1, 1), timeout=4).status != 200
    restart_store(testbed.store, testbed.directory / "store")
    wait_for("a write", lambda: node.send_post(path, create_products(2, 1)).status == 200)


def test_write_is_repeated_if_its_check_found_an_empty_store_before_its_response(testbed):
    proxy = testbed.create_proxy(testbed.store)
    proxy.handle_http = lambda request: apply_update_to_missing_key(testbed, request)
    node = testbed.start_coordinator("--lease-timeout=60s", store_proxy=proxy)
    node.create_table(create_products(0, 1), auto_index=False)
    is_writing, is_answered, failed_checks = threading.Event(), threading.Event(), []

    def handle_request(request):
        """Answer the first swap of the head and its check as an empty store would."""
        if is_answered.is_set():
            return request.forward()
        # The check is sent beside the write, so either can arrive first.
        if request.matches("GET", "/_store/endpoints") and is_writing.wait(1):
            failed_checks.append(request)
            return Reply(404, b"", {})
        if not request.matches("PUT", f"/heads/{TABLE}"):
            return request.forward()
        is_writing.set()
        # A check asks twice, since one status may be damaged.
        time.sleep(2)
        is_answered.set()
        return Reply(200, b"", {"etag": '"empty"'}) if len(failed_checks) >= 2 else None

    def start_interception(request):
        proxy.handle_http = handle_request
        return request.forward()

    proxy.intercept_requests("PUT", "/files/", start_interception)
    node.send_post("append", create_products(1, 1)).require_success()
    rows = testbed.start_query_node().send_query(consistency="strong").require_success()["rows"]
    assert len(rows) == 2


def test_file_that_reaches_an_only_endpoint_while_it_is_empty_is_uploaded_again(testbed):
    testbed.start_coordinator().create_table(create_products(0, 1))
    node = testbed.start_query_node(store_proxy=True)
    proxy, is_uploaded = node.store_proxy, threading.Event()

    def forward_upload(request):
        reply = request.forward()
        if reply.status == 200:
            is_uploaded.set()
        return reply

    def restart_empty(request):
        proxy.intercept_requests("PUT", "/files/", forward_upload)
        restart_store(testbed.store, testbed.directory / "empty")

    proxy.intercept_requests("PUT", "/files/", restart_empty)
    append = testbed.start_thread(node.send_post, "append", create_products(1, 1))
    wait_for("the upload", is_uploaded.is_set)
    # Without the check, the node reads the file back and requests its commit during this time.
    time.sleep(1)
    restart_store(testbed.store, testbed.directory / "store")
    status = append.result().status
    rows = node.send_query(consistency="strong").require_success()["rows"]
    assert len(rows) == 2 or status != 200


@pytest.mark.parametrize("is_record_delayed", [False, True])
def test_build_commits_no_file_that_reached_only_an_empty_store(testbed, is_record_delayed):
    """With `is_record_delayed`, reads of the store's record fail until the volume is back."""
    leader_proxy = testbed.start_coordinator("--lease-timeout=60s", store_proxy=True).store_proxy
    proxy, is_uploaded = testbed.start_worker(store_proxy=True).store_proxy, threading.Event()
    table = testbed.coordinator.create_table(create_products(0, 3), TextIndex("title"))
    table.delete("id = 0")

    def forward_upload(request):
        if is_record_delayed and request.matches("GET", "/_store/endpoints"):
            return None
        reply = request.forward()
        if request.matches("PUT", "/files/") and reply.status == 200:
            is_uploaded.set()
        return reply

    def restart_empty(request):
        # A leader that finds no head fails the build. This one reads none until the volume is back.
        leader_proxy.handle_http = lambda it: None if "/heads/" in it.path else it.forward()
        restart_store(testbed.store, testbed.directory / "empty")
        proxy.handle_http = forward_upload

    proxy.intercept_requests("PUT", "/files/", restart_empty)
    job = table.rebuild_indexes(purge=True)
    wait_for("the upload", is_uploaded.is_set)
    # Without the check, the leader verifies the file and starts the commit during this time.
    time.sleep(2)
    restart_store(testbed.store, testbed.directory / "store")
    proxy.clear_fault()
    leader_proxy.clear_fault()
    job.wait()
    rows = testbed.start_query_node().send_query().require_success()["rows"]
    assert sorted(row["id"] for row in rows) == [1, 2]


def test_node_does_not_keep_to_an_empty_store_that_got_an_unconfirmed_head(testbed):
    testbed.start_coordinator().create_table(create_products(0, 2), auto_index=False)
    head = testbed.read_object(f"data/heads/{TABLE}")
    restart_store(testbed.store, testbed.directory / "empty")
    # MinIO applies the leader's swap to the missing key.
    testbed.write_object(f"data/heads/{TABLE}", head)
    node = testbed.start_query_node(must_be_ready=False)
    wait_for("the node's registration", lambda: testbed.list_objects("data/query-tier"), 300)
    wait_for("the node's listener", lambda: is_listening(node.port), 300)
    restart_store(testbed.store, testbed.directory / "store")
    wait_for("a write", lambda: node.send_post("append", create_products(2, 1)).status == 200, 120)


@pytest.mark.parametrize("restarts_all_nodes", [False, True])
def test_nodes_that_started_on_an_empty_store_write_once_its_volume_is_back(
    testbed, restarts_all_nodes
):
    coordinator = testbed.start_coordinator("--lease-timeout=2s")
    coordinator.create_table(create_products(0, 2))
    if restarts_all_nodes:
        coordinator.stop()
    restart_store(testbed.store, testbed.directory / "empty")
    if restarts_all_nodes:
        coordinator.start().wait_until_ready()
        testbed.start_worker()
    node = testbed.start_query_node()
    restart_store(testbed.store, testbed.directory / "store")
    wait_for("a write", lambda: node.send_post("append", create_products(2, 1)).status == 200, 40)
    if restarts_all_nodes:
        table = node.connect().open_table(TABLE)
        assert table.create_index(TextIndex("title")).wait()["state"] == "committed"

    # The node now keeps to this volume, also if another one has a record and tables.
    coordinator.stop()
    restart_store(testbed.store, testbed.directory / "other")
    testbed.start_coordinator().create_table(create_products(0, 1))
    assert node.send_post("append", create_products(1, 1), timeout=4).status != 200
