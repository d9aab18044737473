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
