"""Open bugs in the subject of `storage/test_cleanup.py`."""

import signal

from harness import (
    run_concurrently,
)

from . import mark_known_issue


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
