"""Other requests do not starve a write, and a step that has ended leaves nothing behind."""

import itertools
import time

from harness import TABLE, create_products, poll_until, run_concurrently, wait_for
from harness.proxies import create_store_error
from stagedex import VectorIndex


def test_concurrent_upserts_of_the_first_fractions_share_commits(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": key, "price": 20} for key in range(40)])

    def start_upsert(key):
        return testbed.start_thread(coordinator.send_post, "upsert", [{"id": key, "price": 19.5}])

    # All upserts arrive before the first one has widened `price`.
    with coordinator.store_proxy.hold_first_response("PUT", f"/heads/{TABLE}"):
        upserts = [start_upsert(key) for key in range(40)]
        time.sleep(2)
    responses = [upsert.result() for upsert in upserts]
    assert {response.status for response in responses} == {200}
    assert len({response.body["version"] for response in responses}) <= 10


def test_append_commits_while_queries_pin_old_versions(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 1}])
    for _ in range(40):
        coordinator.send_post("restore", {"version": 2}).require_success()
    node, versions, statuses = testbed.start_query_node(), itertools.count(2), []

    def forward_after_query(request):
        """A pin needs fewer round trips than a commit, so under load one precedes each swap."""
        node.send_query(version=next(versions), timeout_ms=2000)
        reply = request.forward()
        statuses.append(reply.status)
        return reply

    coordinator.store_proxy.intercept_requests("PUT", f"/heads/{TABLE}", forward_after_query)
    append = testbed.start_thread(coordinator.send_post, "append", [{"id": 2}])
    poll_until(lambda: append.done() or statuses.count(412) >= 20, 45)
    assert statuses.count(412) < 20
    assert append.result().status == 200


def test_transaction_that_an_unconfirmed_swap_opened_holds_no_version(testbed):
    timers = ["--version-retention=0s", "--pin-ttl=1s", "--cleanup-interval=1s"]
    coordinator, node = (
        testbed.start_coordinator(*timers, store_proxy=True),
        testbed.start_query_node(),
    )
    node.create_table([{"id": 0, "count": 0}], auto_index=False)
    data_paths, manifest_paths, failure_times = [], [], []

    def fail_after_swap(request):
        """Applies the swap of the third group, and fails the reads that would confirm it."""
        is_failing = failure_times and time.monotonic() < failure_times[0] + 3
        if request.matches("PUT", ".parquet"):
            data_paths.append(request.path)
        elif request.matches("PUT", "/metadata/") and len(data_paths) >= 3:
            manifest_paths.append(request.path)
        elif request.matches("PUT", f"/heads/{TABLE}") and not is_failing:
            time.sleep(0.2)
            if manifest_paths and not failure_times:
                request.forward()
                failure_times.append(time.monotonic())
                return create_store_error(500, "InternalError")
        elif request.matches(request.command, f"/heads/{TABLE}") and is_failing:
            return create_store_error(400, "InvalidRequest")
        return request.forward()

    def send_upserts(key):
        while not failure_times:
            node.send_post("upsert", [{"id": key, "count": 1}])

    coordinator.store_proxy.handle_http = fail_after_swap
    run_concurrently(send_upserts, range(20))
    for _ in range(3):
        wait_for("an append", lambda: node.send_post("append", [{"id": 0}]).status == 200, 120)
    path = f"/v1/tables/{TABLE}/versions"
    wait_for("the expiry", lambda: len(node.get_body(path)["versions"]) == 1, 120)


def test_cleanup_deletes_the_intermediate_files_of_a_published_build(testbed):
    coordinator = testbed.start_coordinator("--cleanup-interval=1h")
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 60_000, 32))
    job = table.create_index(VectorIndex("embedding"), publish="manual", task_row_count=10_000)
    job.wait()
    job.publish()
    time.sleep(2)
    coordinator.send_post("/v1/cleanup", {"dry_run": False}, timeout=300).require_success()
    assert [key for key in testbed.list_objects("data/tables") if "intermediate" in key] == []
