"""Open bugs in the subject of `storage/test_cleanup.py`."""

import re
import signal
import time

from harness import (
    TABLE,
    run_concurrently,
    wait_for,
)
from harness.proxies import create_store_error

from . import mark_known_issue


@mark_known_issue("K20: the orphan age restarts with each leader", strict=True)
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


@mark_known_issue("K20: after a backward step of the store's clock, each leader restarts the ages")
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
    time.sleep(8)
    coordinator.restart(signal.SIGTERM)
    time.sleep(7)
    assert coordinator.send_post(f"{path}/commit", {"part_count": 1}).status == 409


@mark_known_issue("K19: a leader loads a table's whole archive before its first write")
def test_new_leader_needs_only_the_newest_archive_chunks_for_an_append(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 1}])
    # A chunk has 1,024 versions or outcomes. Restores keep the manifest small.
    bodies = [{"version": 2}] * 1200
    run_concurrently(
        lambda body: coordinator.send_post("restore", body).require_success(), bodies, 16
    )
    read_sizes = coordinator.store_proxy.record_read_sizes("/metadata/")
    coordinator.restart(signal.SIGTERM).send_post("append", [{"id": 2}]).require_success()
    assert len([size for size in read_sizes if size > 2500]) <= 2
