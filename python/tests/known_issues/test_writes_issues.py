"""Open bugs in the subject of `writes/test_writes.py`."""

import random

import pytest
from harness import (
    create_products,
    run_concurrently,
)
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


@mark_known_issue("H9: any change of rows makes every other upsert stale")
def test_concurrent_upserts_of_distinct_keys_share_writes_of_the_head(testbed):
    assert_concurrent_writes_commit(testbed, "upsert", lambda key: [{"id": key, "stock": 1}])


@mark_known_issue("H9: updates of one table commit one at a time")
def test_concurrent_updates_of_distinct_keys_share_writes_of_the_head(testbed):
    assert_concurrent_writes_commit(testbed, "update", lambda key: [{"id": key, "stock": 1}])


@mark_known_issue("H9: deletes of one table commit one at a time")
def test_concurrent_deletes_of_distinct_keys_share_writes_of_the_head(testbed):
    assert_concurrent_writes_commit(testbed, "delete", lambda key: {"filter": f"id = {key}"})


def assert_concurrent_writes_commit(testbed, route, create_body):
    coordinator = testbed.start_coordinator(store_proxy=True)
    node, keys = testbed.start_query_node(), range(40)
    node.create_table([{"id": key, "stock": 0} for key in keys])
    # GCS allows one write a second to an object.
    coordinator.store_proxy.delay_requests(1, "PUT", "/heads/")
    responses = run_concurrently(
        lambda key: node.send_post(route, create_body(key), timeout=20), keys
    )
    assert sum(response.status == 200 for response in responses) == len(keys)


@mark_known_issue("P45: an append matches its recorded columns by name", strict=True)
def test_part_may_have_a_column_that_was_added_again_with_another_type(node):
    table = node.create_table([{"id": 0}], auto_index=False)
    table.add_column("added", "string")
    path = node.open_append([{"id": 1}])
    node.send_post("restore", {"version": 2}).require_success()
    table.add_column("added", "Boolean")
    assert node.send_post(f"{path}/parts/1", [{"id": 2, "added": True}]).status == 200
    assert node.send_post(f"{path}/commit", {"part_count": 2}).status == 200
