"""A store that starts to answer 403, and the repetition of a failed build."""

import subprocess
import time

from harness import EXECUTABLE, IMPORT_PREFIX, TABLE, create_products, encode_parquet, wait_for
from harness.proxies import create_store_error
from stagedex import TextIndex


def deny_request(request):
    return create_store_error(403, "AccessDenied")


def test_cached_queries_are_answered_while_the_store_denies_access(testbed):
    node = testbed.start_cluster(store_proxy=True)
    node.create_table(create_products(0, 10), TextIndex("title")).search("word1").execute()
    node.store_proxy.handle_http = deny_request

    def is_stale():
        response = node.send_query(text="word1")
        assert response.status == 200
        return response.body["staleness_ms"] > 2000

    wait_for("a stale response", is_stale)
    assert "AccessDenied" in node.log_path.read_text()


def test_build_waits_while_the_store_denies_its_worker(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(store_proxy=True)
    table = coordinator.create_table(create_products(0, 10))
    worker.store_proxy.handle_http = deny_request
    job = table.create_index(TextIndex("title"))
    assert coordinator.wait_for_build(job, 7)["state"] == "running"
    worker.store_proxy.clear_fault()
    assert coordinator.wait_for_build(job)["state"] == "committed"


def test_import_commits_although_its_source_is_denied_for_3_seconds(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(store_proxy=True)
    testbed.write_object("incoming/rows.parquet", encode_parquet(create_products(0, 10)))
    request_times = []

    def deny_first_requests(request):
        request_times.append(time.monotonic())
        is_denied = request_times[-1] < request_times[0] + 3
        return deny_request(request) if is_denied else request.forward()

    worker.store_proxy.intercept_requests("GET", "/incoming/", deny_first_requests)
    status = coordinator.wait_for_build(coordinator.create_table().import_parquet(IMPORT_PREFIX))
    assert status["state"] == "committed", status["error"]


def test_each_repeat_of_a_job_retries_its_failed_build_until_one_commits(testbed):
    coordinator = testbed.start_coordinator("--lease-timeout=3s")
    worker = testbed.start_worker(store_proxy=True)
    coordinator.create_table(create_products(0, 10))

    def run_job(*flags):
        command = [EXECUTABLE, "build", TABLE, "--text=title", "--idempotency-key=job", *flags]
        environment = {"STAGEDEX_URL": coordinator.url}
        exit_status = subprocess.run(command, env=environment, check=False, timeout=60).returncode
        return exit_status, [build["state"] for build in coordinator.get_body("builds")["builds"]]

    refusal = create_store_error(400, "InvalidRequest")
    worker.store_proxy.intercept_requests("PUT", "/files/", lambda _: refusal)
    assert run_job("--retry-failed") == run_job() == (1, ["failed"])
    assert run_job("--retry-failed") == (1, ["failed", "failed"])
    coordinator.restart()
    wait_for("the new leader's metric", lambda: coordinator.sum_metric("last_build_failed"))
    worker.store_proxy.clear_fault()
    for _ in range(2):
        assert run_job("--retry-failed") == (0, ["failed", "failed", "committed"])
    assert coordinator.sum_metric("last_build_failed") == 0
