"""Open bugs in the subject of `writes/test_writes.py`."""

import random

import pytest
from harness import create_products
from stagedex import TextIndex

from . import mark_known_issue


@mark_known_issue("H9: small updates starve a large one on a slow store")
@pytest.mark.slow
def test_large_update_commits_under_small_updates_on_a_slow_store(testbed):
    node = testbed.start_cluster(store_proxy=True)
    coordinator, generator = testbed.coordinator, random.Random(1)
    rows = create_products(0, 50_000, 16)
    coordinator.create_table(rows, TextIndex("title"))
    titles = rows.select(["id", "title"])
    node.store_proxy.delay_requests(1.2)
    testbed.repeat_call(
        0.1, lambda: coordinator.send_post("update", titles.slice(generator.randrange(50_000), 1))
    )
    response = node.send_post("update", titles, timeout=100)
    assert response.status == 200, response


@mark_known_issue("P45: an append matches its recorded columns by name", strict=True)
def test_part_may_have_a_column_that_was_added_again_with_another_type(node):
    table = node.create_table([{"id": 0}], auto_index=False)
    table.add_column("added", "string")
    path = node.open_append([{"id": 1}])
    node.send_post("restore", {"version": 2}).require_success()
    table.add_column("added", "Boolean")
    assert node.send_post(f"{path}/parts/1", [{"id": 2, "added": True}]).status == 200
    assert node.send_post(f"{path}/commit", {"part_count": 2}).status == 200
