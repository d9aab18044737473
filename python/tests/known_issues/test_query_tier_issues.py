"""Open bugs in the subject of `query_tier/test_query_tier.py`."""

import shutil

import psutil
from harness import (
    REPOSITORY,
    create_products,
    create_vectors,
    poll_until,
)
from query_tier.test_query_tier import INDEXES

from . import mark_known_issue


@mark_known_issue("H4: appends add segments without limit while merges are slow")
def test_appends_during_a_rebuild_leave_room_for_two_thirds_of_the_query_rate(testbed):
    coordinator = testbed.start_coordinator()
    worker = testbed.start_worker(store_proxy=True)
    node = testbed.start_query_node()
    table = coordinator.create_table(create_products(0, 20_000), *INDEXES)
    process, vectors = psutil.Process(node.child.pid), create_vectors(1000, 8).to_pylist()

    def measure_cpu_seconds():
        start_seconds = sum(process.cpu_times()[:2])
        for vector in vectors:
            node.send_query(vector=vector, text="word5").require_success()
        return sum(process.cpu_times()[:2]) - start_seconds

    idle_seconds = min(measure_cpu_seconds() for _ in range(2))
    # As on a saturated tier, merges commit later than appends arrive.
    worker.store_proxy.delay_requests(60, "PUT")
    table.rebuild_indexes()
    rows = create_products(20_000, 3000)
    appends = testbed.start_thread(lambda: [table.add(part) for part in rows.to_batches(15)])
    poll_until(appends.done, 30)
    assert measure_cpu_seconds() <= 1.5 * idle_seconds


@mark_known_issue("H17: the blocks of a query's ranges cover most of a small part", strict=True)
def test_text_queries_read_only_ranges_of_an_uncached_index_of_format_1(testbed):
    testbed.store.stop()
    shutil.rmtree(testbed.directory / "store")
    fixture = REPOSITORY / "crates/stagedex/tests/fixtures/format-1/store"
    shutil.copytree(fixture, testbed.directory / "store")
    testbed.store.start()
    # The index has one part of 247 kB. The cache holds ranges of it, but not its converted form.
    node = testbed.start_cluster(cache_size="400KiB", store_proxy=True)
    read_sizes = node.store_proxy.record_read_sizes("/files/")

    def count_bytes_of_query():
        read_sizes.clear()
        node.send_query(text="shoes", consistency="strong").require_success()
        return sum(read_sizes)

    count_bytes_of_query()
    assert poll_until(lambda: count_bytes_of_query() < 200_000, 10), sum(read_sizes)
