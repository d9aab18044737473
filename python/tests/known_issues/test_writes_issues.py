"""Open bugs in the subject of `writes/test_writes.py`."""

import random

import pytest
from harness import IMPORT_PREFIX, create_products
from inputs.test_import_modes import create_rows, read_revisions
from inputs.test_replace_if_greater import OPTIONS, write_source_object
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


@mark_known_issue("A61: a moved row counts as written if a deleted write equals it", strict=True)
def test_replacement_drops_the_older_copy_of_a_deleted_write(testbed, node):
    table = node.create_table(create_rows([1, 2, 3], 0), TextIndex("title"))
    copy = create_rows([2], 0).set_column(1, "title", [["copy"]])
    since_version = table.add(copy)["version"] - 1
    table.delete("title = 'copy' OR id = 3")
    table.rebuild_indexes(purge=True).wait()
    write_source_object(testbed, create_rows([1], 1))
    table.import_parquet(IMPORT_PREFIX, since_version=since_version, **OPTIONS).wait()
    assert read_revisions(table.search().consistency("strong")) == [(1, 1)]
