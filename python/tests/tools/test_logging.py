"""A process whose log cannot be written."""

from pathlib import Path

from harness import create_products
from stagedex import TextIndex


def test_leader_builds_although_no_log_line_can_be_written(testbed):
    node = testbed.start_cluster("--lease-timeout=2s")
    table = node.create_table(create_products(0, 10))
    testbed.coordinator.log_path = Path("/dev/full")
    testbed.coordinator.stop()
    testbed.coordinator.start()
    job = testbed.start_thread(lambda: table.create_index(TextIndex("title")).wait())
    assert job.result(timeout=120)["state"] == "committed"
