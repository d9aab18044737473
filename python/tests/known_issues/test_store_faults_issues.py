"""Open bugs under faults of the store, its token service and local disks."""

import contextlib
import json
import threading
import time

import urllib3
from harness import TABLE, create_products, is_listening, poll_until, run_concurrently, wait_for
from harness.proxies import HttpProxy, Reply, create_store_error
from stagedex import TextIndex
from storage.test_stores import PARQUET_CONTENT, use_mock_store

from . import mark_known_issue

# The largest object that the file store accepts within the last 64 MiB of its disk.
MAX_SMALL_OBJECT_BYTES = 256 << 10
STORAGE_FULL_STATUS = 507


def refuse_for_full_disk(_request):
    return create_store_error(STORAGE_FULL_STATUS, "InsufficientStorage")


@mark_known_issue("H108: each swap of a full head needs an archive chunk of over 256 KiB")
def test_table_with_grouped_writes_can_be_dropped_on_a_nearly_full_file_store(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 0}])
    has_refused, deadline = threading.Event(), time.monotonic() + 60

    def refuse_large_object(request):
        # The latency lets most clients join each group, so a chunk fills by bytes, not by groups.
        time.sleep(0.005 if "/heads/" in request.path else 0)
        if len(request.body) <= MAX_SMALL_OBJECT_BYTES:
            return request.forward()
        has_refused.set()
        return refuse_for_full_disk(request)

    def send_upsert(index):
        if not has_refused.is_set() and time.monotonic() < deadline:
            headers = {"Idempotency-Key": f"upsert-{index}"}
            coordinator.send_post("upsert", [{"id": index % 500}], headers=headers, timeout=5)

    coordinator.store_proxy.intercept_requests("PUT", "", refuse_large_object)
    run_concurrently(send_upsert, range(16_000), 16)
    assert coordinator.send_request("DELETE", f"/v1/tables/{TABLE}", timeout=10).status == 204


@mark_known_issue("H109: a lasting 403 counts as an outage, and only the worker's log names it")
def test_status_of_a_build_names_the_denial_of_its_writes(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(store_proxy=True)
    table = coordinator.create_table(create_products(0, 10))
    denial = create_store_error(403, "AccessDenied")
    worker.store_proxy.intercept_requests("PUT", "", lambda _: denial)
    job = table.create_index(TextIndex("title"))

    def is_explained():
        status = job.status()
        return status["state"] != "running" or "AccessDenied" in json.dumps(status)

    assert poll_until(is_explained, 20), job.status()


@mark_known_issue("H120: a 400 of the token service counts as a permanent error of the store")
def test_import_waits_while_the_token_service_answers_400(testbed):
    store, coordinator = use_mock_store(testbed, "az"), testbed.start_coordinator()
    store.put_object("incoming/rows.parquet", PARQUET_CONTENT)
    token = Reply(200, json.dumps({"access_token": "test-token", "expires_in": 3600}).encode())
    error = {"error": "invalid_request", "error_description": "AADSTS70021"}
    token_service = testbed.stack.enter_context(HttpProxy(target_port=0))
    token_service.handle_http = lambda _: token
    (testbed.directory / "federated-token").write_text("test-assertion")
    del testbed.environment["AZURE_STORAGE_SAS_KEY"]
    testbed.start_worker(
        AZURE_CREDENTIAL_TYPE="workload_identity",
        AZURE_AUTHORITY_HOST=token_service.url,
        AZURE_CLIENT_ID="client",
        AZURE_TENANT_ID="tenant",
        AZURE_FEDERATED_TOKEN_FILE=str(testbed.directory / "federated-token"),
    )
    # The worker has no cached token for the source, so the import needs the token service at once.
    token_service.handle_http = lambda _: Reply(400, json.dumps(error).encode())
    job = coordinator.create_table().import_parquet("az://stagedex/incoming")
    coordinator.wait_for_build(job, 20)
    token_service.handle_http = lambda _: token
    status = coordinator.wait_for_build(job)
    assert status["state"] == "committed", status["error"]


@mark_known_issue("H121: a query node serves only after it has written its registration")
def test_query_node_starts_on_a_store_that_accepts_no_write(testbed):
    testbed.start_coordinator().create_table([{"id": 1}])
    proxy = testbed.create_proxy(testbed.store)
    proxy.intercept_requests("PUT", "", refuse_for_full_disk)
    node = testbed.start_query_node(store_proxy=proxy, must_be_ready=False)
    assert poll_until(lambda: node.send_post("query", {}, timeout=3).status == 200, 15)


@mark_known_issue("H122: after one failed unlink, the file store refuses writes but stays ready")
def test_file_store_accepts_writes_or_is_not_ready_after_a_failed_unlink(testbed):
    store, metrics_port = testbed.store, testbed.reserve_port()
    store.stop()
    store.command.append(f"--metrics-listen=127.0.0.1:{metrics_port}")
    store.start()
    store.wait_for_start(
        "the listeners", lambda: all(map(is_listening, [store.port, metrics_port]))
    )
    testbed.write_object("first", b"old content")
    # `unlink` fails for a directory.
    path = testbed.find_object_file("first")
    path.unlink()
    path.mkdir()
    with contextlib.suppress(OSError):
        testbed.write_object("first", b"new content")
    path.rmdir()

    def can_recover():
        """A supervisor restarts a process that has exited or is not ready."""
        with contextlib.suppress(OSError):
            testbed.write_object("second", b"content")
            return True
        url = f"http://127.0.0.1:{metrics_port}/readyz"
        return not store.is_running() or urllib3.request("GET", url).status != 200

    assert poll_until(can_recover, 5)


@mark_known_issue("H123: one cache file with unreadable metadata stops the start", strict=True)
def test_query_node_starts_with_an_unreadable_file_in_its_cache_directory(testbed):
    testbed.start_coordinator()
    path = testbed.directory / "cache" / f"{1:032x}.blocks"
    path.parent.mkdir()
    # As for a damaged inode, `stat` fails for a link to itself.
    path.symlink_to(path)
    node = testbed.start_query_node(f"--cache-dir={path.parent}", must_be_ready=False)
    wait_for("readiness or an exit", lambda: not node.is_running() or node.is_ready(), 120)
    assert node.is_running(), node.log_path.read_text()
