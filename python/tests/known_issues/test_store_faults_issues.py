"""Open bugs under faults of the store, its token service and local disks."""

from harness import poll_until, wait_for
from harness.proxies import create_store_error

from . import mark_known_issue

STORAGE_FULL_STATUS = 507


def refuse_for_full_disk(_request):
    return create_store_error(STORAGE_FULL_STATUS, "InsufficientStorage")


@mark_known_issue("H121: a query node serves only after it has written its registration")
def test_query_node_starts_on_a_store_that_accepts_no_write(testbed):
    testbed.start_coordinator().create_table([{"id": 1}])
    proxy = testbed.create_proxy(testbed.store)
    proxy.intercept_requests("PUT", "", refuse_for_full_disk)
    node = testbed.start_query_node(store_proxy=proxy, must_be_ready=False)
    assert poll_until(lambda: node.send_post("query", {}, timeout=3).status == 200, 15)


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
