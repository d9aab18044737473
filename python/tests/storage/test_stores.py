"""The answers of object stores, and the checks at start-up."""

import os
import random
import shutil
import time

import psutil
import pyarrow as pa
import pytest
from harness import (
    IMPORT_PREFIX,
    SMALL_SIZES,
    TABLE,
    create_products,
    encode_parquet,
    is_listening,
    poll_until,
    wait_for,
)
from harness.mock_store import MockStore
from harness.proxies import HttpProxy, Reply, create_store_error
from stagedex import TextIndex

PARQUET_CONTENT = encode_parquet(pa.table({"id": [1, 2, 3]}))


@pytest.mark.slow
def test_up_starts_after_a_crash_with_a_lease_timeout_of_over_60_seconds(testbed):
    directory = testbed.directory / "up"
    flags = [f"--data-dir={directory}", "--port=0", "--lease-timeout=65s"]
    process = testbed.start_process("up", *flags, *SMALL_SIZES)
    description_path = directory / "cluster.json"
    wait_for("the first start", description_path.exists)
    children = psutil.Process(process.child.pid).children()
    process.stop()
    psutil.wait_procs(children, timeout=1)
    description_path.unlink()
    process.start()
    poll_until(lambda: description_path.exists() or not process.is_running(), 90)
    assert description_path.exists(), process.log_path.read_text()


def test_conflict_of_a_plain_put_is_retried(testbed):
    node = testbed.start_cluster(store_proxy=True)
    node.create_table()

    def refuse_once(request):
        node.store_proxy.clear_fault()
        return create_store_error(409, "OperationAborted")

    node.store_proxy.intercept_requests("PUT", ".parquet", refuse_once)
    assert node.send_post("append", [{"id": 1}]).status == 200


def test_import_skips_a_directory_marker(testbed, node):
    testbed.write_object("incoming/day-1.parquet", PARQUET_CONTENT)
    testbed.open_bucket().create_dir("incoming/day-2.parquet")
    testbed.write_object("incoming/day-2.parquet/_SUCCESS", b"")
    status = node.wait_for_build(node.create_table().import_parquet(IMPORT_PREFIX))
    assert status["state"] == "committed", status["error"]


def test_import_skips_a_directory_marker_with_content(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(store_proxy=True)

    def set_marker_size(request):
        reply = request.forward()
        reply.body = reply.body.replace(b"<Size>0</Size>", b"<Size>1</Size>")
        return reply

    # PyArrow writes only empty markers.
    worker.store_proxy.intercept_requests("GET", "list-type", set_marker_size)
    testbed.write_object("incoming/day-1.parquet", PARQUET_CONTENT)
    testbed.open_bucket().create_dir("incoming/day-2.parquet")
    status = coordinator.wait_for_build(coordinator.create_table().import_parquet(IMPORT_PREFIX))
    assert status["state"] == "committed", status["error"]


@pytest.mark.parametrize("name", ["logs/", "logs"])
def test_import_skips_only_a_marker_among_objects_without_an_extension(testbed, name):
    store, coordinator = use_mock_store(testbed, "gs"), testbed.start_coordinator()
    testbed.start_worker()
    store.put_object("incoming/rows.parquet", PARQUET_CONTENT)
    store.put_object(f"incoming/{name}", b"This object stands for a directory.")
    store.put_object("incoming/logs/_SUCCESS", b"")
    job = coordinator.create_table().import_parquet("gs://stagedex/incoming")
    status = coordinator.wait_for_build(job)
    if name.endswith("/"):
        assert status["state"] == "committed", status["error"]
    else:
        assert "incoming/logs does not end in .parquet" in str(status["error"])


def test_import_reads_an_object_with_a_non_ascii_header(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(store_proxy=True)

    def add_header(request):
        reply = request.forward()
        reply.headers["content-disposition"] = 'attachment; filename="données.parquet"'
        return reply

    worker.store_proxy.intercept_requests("GET", "/incoming/", add_header)
    testbed.write_object("incoming/rows.parquet", PARQUET_CONTENT)
    job = coordinator.create_table().import_parquet(IMPORT_PREFIX)
    assert coordinator.wait_for_build(job, 15)["state"] == "committed"


@pytest.mark.parametrize(
    ("method", "path_part", "reply"),
    [
        ("GET", "list-type", Reply(200, b"<ListBucketResult></ListBucketResult>")),
        ("POST", "delete", Reply(404, b"Not Found")),
    ],
    ids=["list", "delete"],
)
def test_coordinator_refuses_a_store_that_ignores_an_operation(testbed, method, path_part, reply):
    proxy = testbed.create_proxy(testbed.store)
    proxy.intercept_requests(method, path_part, lambda _: reply)
    coordinator = testbed.start_coordinator(store_proxy=proxy, must_be_ready=False)
    wait_for("a start or an exit", lambda: coordinator.is_ready() or not coordinator.is_running())
    assert not coordinator.is_running()


def test_worker_that_may_not_write_exits(testbed):
    testbed.start_coordinator()
    proxy = testbed.create_proxy(testbed.store)
    proxy.intercept_requests("PUT", "", lambda _: create_store_error(403, "AccessDenied"))
    worker = testbed.start_process("worker", "--threads=1", store_proxy=proxy)
    assert poll_until(lambda: not worker.is_running(), 10)
    assert "AccessDenied" in worker.log_path.read_text()


def use_mock_store(testbed, scheme):
    store = testbed.stack.enter_context(MockStore(scheme))
    testbed.environment |= store.create_environment()
    return store


def refuse_expired_token(request):
    message = "Signature not valid in the specified time frame"
    return create_store_error(403, "AuthenticationFailed", message)


def test_cached_queries_are_answered_after_an_azure_sas_token_expires(testbed):
    store, node = use_mock_store(testbed, "az"), testbed.start_cluster()
    node.create_table(create_products(0, 10), TextIndex("title")).search("word1").execute()
    time.sleep(1)
    store.handle_http = refuse_expired_token
    for _ in range(20):
        assert node.send_query(text="word1").status == 200
        time.sleep(0.25)


def test_build_waits_while_the_azure_sas_token_of_its_worker_is_expired(testbed):
    store, coordinator = use_mock_store(testbed, "az"), testbed.start_coordinator()
    proxy = testbed.stack.enter_context(HttpProxy(store.server_address[1]))
    testbed.start_worker(AZURE_STORAGE_ENDPOINT=proxy.url)
    table = coordinator.create_table(create_products(0, 10))
    proxy.handle_http = refuse_expired_token
    job = table.create_index(TextIndex("title"))
    coordinator.wait_for_build(job, 5)
    proxy.clear_fault()
    status = coordinator.wait_for_build(job)
    assert status["state"] == "committed", status["error"]


def test_node_with_a_wrong_gcs_key_exits(testbed):
    store = use_mock_store(testbed, "gs")
    store.handle_http = lambda _: create_store_error(401, "AuthenticationRequired")
    coordinator = testbed.start_coordinator(must_be_ready=False)
    assert poll_until(lambda: not coordinator.is_running(), 20)
    assert "AuthenticationRequired" in coordinator.log_path.read_text()


def test_table_takes_writes_after_gcs_rewrites_its_head_with_the_same_content(testbed):
    store, coordinator = use_mock_store(testbed, "gs"), testbed.start_coordinator()
    coordinator.create_table([{"id": 1}])
    key = f"data/heads/{TABLE}"
    store.put_object(key, store.objects[key].body)
    assert coordinator.send_post("append", [{"id": 2}], timeout=15).status == 200


def test_drop_frees_a_disk_that_small_appends_filled(testbed):
    store, directory = testbed.store, testbed.directory / "store"
    store.stop()
    # Only the store sees this file system.
    script = f'mount -t tmpfs -o size=96m tmpfs {directory} && exec "$@"'
    store.command = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        script,
        "-",
        *store.command,
    ]
    store.environment["PATH"] = os.environ["PATH"]
    store.start()
    wait_for("the store in a mount namespace", lambda: is_listening(store.port), 10)
    coordinator = testbed.start_coordinator("--pin-ttl=2s", "--cleanup-interval=2s")
    coordinator.create_table()
    for size in (100 << 10, 100):
        rows = pa.table({"id": [1], "image": [random.Random(0).randbytes(size)]})
        while coordinator.send_post("append", rows, timeout=4).status == 200:
            pass
    assert coordinator.send_request("DELETE", "", timeout=15).status == 204
    path = f"/proc/{store.child.pid}/root{directory}"
    assert poll_until(lambda: shutil.disk_usage(path).free > 80 << 20, 20)
