"""Answers of the store or its token service that do not end by themselves."""

import json
import time
from urllib.parse import parse_qsl, urlsplit

from harness import TABLE, create_products, poll_until
from harness.proxies import HttpProxy, Reply, create_store_error
from stagedex import TextIndex

from .test_repair import HEAD_KEY
from .test_stores import PARQUET_CONTENT, use_mock_store

SLOW_TIMEOUT = 400
# Together they take longer than the longest timeout of a store request, which is 40 s.
EMPTY_PAGE_COUNT, PAGE_SECONDS = 90, 0.5


def test_status_of_a_build_names_the_denial_of_its_writes(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(store_proxy=True)
    table = coordinator.create_table(create_products(0, 10))
    denial = create_store_error(403, "AccessDenied")
    worker.store_proxy.intercept_requests("PUT", "", lambda _: denial)
    job = table.create_index(TextIndex("title"))

    def is_explained():
        status = job.status()
        return status["state"] != "running" or "AccessDenied" in json.dumps(status)

    # An attempt fails once the worker has retried its write for 60 s.
    assert poll_until(is_explained, SLOW_TIMEOUT), job.status()
    worker.store_proxy.clear_fault()
    status = coordinator.wait_for_build(job, SLOW_TIMEOUT)
    assert (status["state"], status["wait_reason"]) == ("committed", None)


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


def test_node_with_a_wrong_session_token_exits(testbed):
    proxy = testbed.create_proxy(testbed.store)
    proxy.handle_http = lambda _: create_store_error(400, "InvalidToken")
    coordinator = testbed.start_coordinator(store_proxy=proxy, must_be_ready=False)
    assert poll_until(lambda: not coordinator.is_running(), 120)
    assert "InvalidToken" in coordinator.log_path.read_text()


def test_listing_completes_after_many_empty_pages(testbed):
    store, coordinator = use_mock_store(testbed, "az"), testbed.start_coordinator()
    coordinator.create_table([{"id": 1}])

    def insert_empty_pages(request):
        parameters = dict(parse_qsl(urlsplit(request.path).query))
        page_index = int(parameters.get("marker", 0))
        if parameters.get("prefix") != "data/heads/" or page_index == EMPTY_PAGE_COUNT:
            return store.serve_request(request)
        time.sleep(PAGE_SECONDS)
        page = f"<Blobs></Blobs><NextMarker>{page_index + 1}</NextMarker>"
        return Reply(200, f"<EnumerationResults>{page}</EnumerationResults>".encode())

    store.handle_http = insert_empty_pages
    response = coordinator.send_post("/v1/cleanup", {"dry_run": False}, timeout=SLOW_TIMEOUT)
    assert response.status == 200


def test_verify_names_the_file_that_minio_cannot_read(testbed):
    testbed.start_coordinator()
    node = testbed.start_query_node(store_proxy=True)
    table = node.create_table(create_products(0, 10), auto_index=False)
    [path] = [file["path"] for file in table.list_files() if file["path"].endswith(".parquet")]
    refusal = create_store_error(503, "SlowDownRead")
    node.store_proxy.intercept_requests("GET", path, lambda _: refusal)
    result = node.send_post(f"/v1/tables/{TABLE}/verify", {}, timeout=SLOW_TIMEOUT)
    [error] = result.require_success()["errors"]
    assert path.rpartition("/")[2] in error


def refuse_reads_of_current_head(testbed, proxy, methods):
    """Answer `methods` as MinIO does for a corrupt object, until the head is replaced."""
    content = testbed.read_object(HEAD_KEY)

    def handle_request(request):
        is_read = any(request.matches(method, HEAD_KEY) for method in methods)
        if is_read and testbed.read_object(HEAD_KEY) == content:
            return create_store_error(503, "SlowDownRead")
        return request.forward()

    proxy.handle_http = handle_request
    return content


def test_repair_replaces_a_head_that_minio_cannot_read_and_discards_no_commit(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 1}], auto_index=False).add([{"id": 2}])
    coordinator.stop()
    refuse_reads_of_current_head(testbed, coordinator.store_proxy, ["GET"])
    coordinator.start().wait_until_ready()

    report = coordinator.send_post("repair", {"dry_run": True}, timeout=SLOW_TIMEOUT)
    report = report.require_success()
    assert report["state"] == "needs_manifest"
    assert "SlowDownRead" in report["errors"][0]
    request = {"manifest": report["candidates"][0]["manifest"]}
    report = coordinator.send_post("repair", request, timeout=SLOW_TIMEOUT).require_success()
    assert report["state"] == "repaired"
    rows = testbed.start_query_node().send_query().require_success()["rows"]
    assert sorted(row["id"] for row in rows) == [1, 2]


def test_repair_keeps_a_head_whose_drives_are_offline(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 1}], auto_index=False)
    proxy, methods = coordinator.store_proxy, ["GET"]
    refuse_reads_of_current_head(testbed, proxy, methods)
    refuse_read, refused_metadata_reads = proxy.handle_http, []

    def fail_after_first_read(request):
        if request.matches("GET", HEAD_KEY) and "HEAD" not in methods:
            methods.append("HEAD")
        if request.matches("HEAD", HEAD_KEY) and "HEAD" in methods:
            refused_metadata_reads.append(request.path)
        return refuse_read(request)

    proxy.handle_http = fail_after_first_read
    repair = testbed.start_thread(coordinator.send_post, "repair", {}, timeout=SLOW_TIMEOUT)
    assert poll_until(lambda: refused_metadata_reads, SLOW_TIMEOUT)
    proxy.clear_fault()
    assert repair.result().require_success()["state"] == "intact"


def test_repair_during_an_outage_of_reads_discards_no_version_or_key(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    table = coordinator.create_table(auto_index=False)
    for key in range(70):
        table.add([{"id": key}], idempotency_key=str(key))
    coordinator.stop()
    error = create_store_error(503, "SlowDownRead")
    coordinator.store_proxy.intercept_requests("GET", f"/tables/{TABLE}/metadata/", lambda _: error)
    coordinator.start().wait_until_ready()
    response = coordinator.send_post("repair", {}, timeout=SLOW_TIMEOUT)
    assert response.status == 503, response
    coordinator.store_proxy.clear_fault()
    assert table.add([{"id": 2}], idempotency_key="2")["version"] == 4
    assert len(table.list_versions()) == 71


def test_query_node_starts_on_a_store_that_accepts_no_write(testbed):
    table = testbed.start_coordinator().create_table([{"id": 1}])
    proxy = testbed.create_proxy(testbed.store)
    proxy.intercept_requests("PUT", "", lambda _: create_store_error(507, "InsufficientStorage"))
    node = testbed.start_query_node(store_proxy=proxy, must_be_ready=False)
    assert poll_until(lambda: node.send_post("query", {}, timeout=3).status == 200, 60)
    table.add([{"id": 2}])
    assert len(node.send_query(consistency="strong").require_success()["rows"]) == 2
    proxy.clear_fault()
    node.wait_until_ready()
