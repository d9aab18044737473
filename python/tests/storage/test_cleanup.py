"""Expiry, the size of the bucket, and the leader's metrics."""

import re
import signal
import time

from harness import (
    TABLE,
    create_products,
    poll_until,
    run_concurrently,
    wait_for,
)
from harness.proxies import create_store_error
from stagedex import TextIndex, VectorIndex

FAILURES_KEY = "data/cluster/cleanup-failures"
NO_RETENTION = ("--cleanup-interval=500ms", "--version-retention=0s")


def list_versions(table):
    return [entry["version"] for entry in table.list_versions()]


def test_versions_expire_after_the_last_worker_leaves_during_a_merge(testbed):
    node = testbed.start_cluster(*NO_RETENTION, "--pin-ttl=2s", "--orphan-timeout=5s")
    table = node.create_table(create_products(0, 1), TextIndex("title"))
    testbed.worker.pause()
    for key in range(1, 6):
        table.add(create_products(key, 1))
    time.sleep(3)
    testbed.worker.stop()
    for key in range(6, 10):
        table.add(create_products(key, 1))
    assert poll_until(lambda: len(list_versions(table)) == 1, 20), list_versions(table)


def test_versions_expire_under_frequent_leader_changes(testbed):
    coordinator = testbed.start_coordinator(*NO_RETENTION, "--pin-ttl=3s")
    table = coordinator.create_table([{"id": 1}])
    for _ in range(6):
        time.sleep(2.5)
        coordinator.restart(signal.SIGTERM)
    assert list_versions(table) == [2]


def test_versions_expire_although_each_leader_runs_one_pass(testbed):
    timers = ("--cleanup-interval=1h", "--version-retention=0s", "--pin-ttl=1s")
    coordinator = testbed.start_coordinator(*timers)
    table = coordinator.create_table([{"id": 1}])
    for _ in range(5):
        coordinator.restart(signal.SIGTERM)
        time.sleep(1)
    assert list_versions(table) == [2]


def test_version_that_was_written_after_pin_ttl_was_lowered_expires(testbed):
    testbed.start_coordinator(*NO_RETENTION, "--pin-ttl=7d").create_table([{"id": 1}])
    testbed.coordinator.stop(signal.SIGTERM)
    table = testbed.start_coordinator(*NO_RETENTION, "--pin-ttl=1s").connect().open_table(TABLE)
    version = table.add([{"id": 2}])["version"]
    table.add([{"id": 3}])
    assert poll_until(lambda: version not in list_versions(table), 10)


def test_version_after_a_long_history_expires_after_pin_ttl_was_lowered(testbed):
    coordinator = testbed.start_coordinator(*NO_RETENTION, "--pin-ttl=7d")
    coordinator.create_table([{"id": 1}])
    # Restores keep the manifest small.
    run_concurrently(
        lambda body: coordinator.send_post("restore", body).require_success(),
        [{"version": 2}] * 4100,
        64,
    )
    coordinator.stop(signal.SIGTERM)
    table = testbed.start_coordinator(*NO_RETENTION, "--pin-ttl=1s").connect().open_table(TABLE)
    version = table.add([{"id": 2}])["version"]
    table.add([{"id": 3}])
    assert poll_until(lambda: version not in list_versions(table), 20)


def test_versions_expire_under_frequent_leader_changes_after_pin_ttl_was_lowered(testbed):
    testbed.start_coordinator(*NO_RETENTION, "--pin-ttl=7d").create_table([{"id": 1}])
    testbed.coordinator.stop(signal.SIGTERM)
    coordinator = testbed.start_coordinator(*NO_RETENTION, "--pin-ttl=3s")
    table = coordinator.connect().open_table(TABLE)
    version = table.add([{"id": 2}])["version"]
    table.add([{"id": 3}])
    for _ in range(6):
        coordinator.restart(signal.SIGTERM)
        time.sleep(2.5)
    assert version not in list_versions(table)


def test_one_row_appends_do_not_multiply_the_size_of_the_bucket(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 12_000, 256), VectorIndex("embedding"))

    def measure_bucket_bytes():
        coordinator.send_post("/v1/cleanup", {"dry_run": False}).require_success()
        return sum(testbed.list_objects("data/tables").values())

    initial_bytes = measure_bucket_bytes()
    for key in range(12_000, 12_030):
        table.add(create_products(key, 1, 256))
        time.sleep(0.5)
    assert measure_bucket_bytes() <= 2 * initial_bytes


def test_small_appends_keep_the_shards_balanced(node):
    table = node.create_table()
    for first_key in range(0, 80_000, 20_000):
        table.add(create_products(first_key, 20_000))
    table.create_index(TextIndex("title")).wait()
    table.create_index(VectorIndex("embedding"), shard_count=2).wait()
    for first_key in range(80_000, 80_300, 10):
        table.add(create_products(first_key, 10))
    time.sleep(5)
    response = node.send_query(vector=[1] * 8, exhaustive=True, profile=True, consistency="strong")
    steps = response.require_success()["profile"]["steps"]
    assert (
        max(step["scanned_row_count"] for step in steps if step["name"] == "vector_scan") < 45_000
    )


def test_query_metrics_escape_the_table_label_once(node):
    node.create_table([{"id": 1}], name="shop\\products").search().execute()
    assert node.sum_metric("query_duration_seconds_count", r'table="shop\\products"') > 0


def test_idle_time_of_a_stalled_build_survives_a_leader_change(testbed):
    coordinator = testbed.start_coordinator()
    coordinator.create_table(create_products(0, 10)).create_index(TextIndex("title"))
    wait_for("an idle build", lambda: coordinator.sum_metric("build_idle_seconds") >= 10)
    restart_time = time.monotonic()
    coordinator.restart(signal.SIGTERM)
    idle_seconds = wait_for("the metric", lambda: coordinator.sum_metric("build_idle_seconds"))
    assert idle_seconds >= time.monotonic() - restart_time + 5


def test_version_is_retained_from_the_commit_that_superseded_it(testbed):
    timers = ("--version-retention=10s", "--pin-ttl=1s", "--cleanup-interval=500ms")
    coordinator = testbed.start_coordinator(*timers, store_proxy=True)
    table = coordinator.create_table([{"id": 1}])
    path = coordinator.open_append([{"id": 2}])
    coordinator.store_proxy.intercept_requests("PUT", "/heads/", lambda _: None)
    commit = testbed.start_thread(coordinator.send_post, f"{path}/commit", {"part_count": 1})
    time.sleep(8)
    coordinator.store_proxy.clear_fault()
    commit.result().require_success()
    time.sleep(6)
    assert list_versions(table)[-2:] == [2, 3]


def test_versions_of_a_long_history_are_listed_whole_or_in_pages(testbed):
    coordinator = testbed.start_coordinator()
    table = coordinator.create_table([{"id": 1}])
    # A node reads the whole list in parts of 10,000.
    bodies = [{"version": 2}] * 10_100
    run_concurrently(
        lambda body: coordinator.send_post("restore", body).require_success(), bodies, 32
    )
    assert [each["version"] for each in table.list_versions()] == list(range(1, 10_103))

    def send_request(query):
        return coordinator.send_request("GET", f"/v1/tables/{TABLE}/versions?{query}")

    for query, expected in [("limit=2", [10_101, 10_102]), ("limit=5&before=3", [1, 2])]:
        page = send_request(query).require_success()
        assert [each["version"] for each in page["versions"]] == expected
        assert page["retained_count"] == 10_102
    for query in ["limit=0", "limit=10001", "before=3"]:
        assert send_request(query).status == 400


def test_orphan_age_survives_a_leader_change_while_cleanup_fails(testbed):
    coordinator = testbed.start_coordinator("--cleanup-interval=500ms", store_proxy=True)
    coordinator.create_table([{"id": 1}])
    denial = create_store_error(403, "AccessDenied")
    coordinator.store_proxy.intercept_requests("GET", f"%2F{TABLE}%2F", lambda _: denial)
    wait_for("failing passes", lambda: coordinator.sum_metric("orphan_age_seconds") >= 10)
    restart_time = time.monotonic()
    coordinator.restart(signal.SIGTERM)
    age_seconds = wait_for("the metric", lambda: coordinator.sum_metric("orphan_age_seconds"))
    assert age_seconds >= time.monotonic() - restart_time + 5

    coordinator.store_proxy.clear_fault()
    wait_for("a complete pass", lambda: coordinator.sum_metric("orphan_age_seconds") < 10)
    wait_for("its record", lambda: TABLE.encode() not in testbed.read_object(FAILURES_KEY))


def test_orphan_is_aborted_in_time_after_a_clock_step_and_a_leader_change(testbed):
    timers = ("--orphan-timeout=10s", "--cleanup-interval=500ms")
    coordinator = testbed.start_coordinator(*timers, store_proxy=True)

    def list_future_timestamps(request):
        reply = request.forward()
        reply.body = re.sub(
            rb"(?<=/keep-alive</Key><LastModified>)\d{4}",
            lambda year: b"%d" % (int(year[0]) + 1),
            reply.body,
        )
        return reply

    coordinator.store_proxy.intercept_requests("GET", f"%2F{TABLE}%2F", list_future_timestamps)
    coordinator.create_table()
    path = coordinator.open_append([{"id": 1}])
    coordinator.stop(signal.SIGTERM)
    # The timeout elapses without a leader, so the successor's first pass must abort the orphan.
    time.sleep(11)
    coordinator.start().wait_until_ready()
    coordinator.send_post("/v1/cleanup", {"dry_run": False}).require_success()
    assert coordinator.send_post(f"{path}/commit", {"part_count": 1}).status == 409
