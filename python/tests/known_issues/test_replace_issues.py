"""Open bugs of imports in the mode `replace` with `if_greater`."""

import uuid

import numpy as np
import pyarrow as pa
from harness import IMPORT_PREFIX, encode_parquet, poll_until, require_condition
from stagedex import ScalarIndex

from . import mark_known_issue

FILE_ROW_COUNT = 50_000


def create_rows(keys, updated_at):
    keys = np.asarray(keys)
    return pa.table({"id": keys, "updated_at": np.full(len(keys), updated_at), "shop": keys % 10})


def stage_replace(testbed, name, file_count, *indexes):
    """Return a new table, and a staged import of the same rows."""
    rows = create_rows(np.random.default_rng(0).permutation(file_count * FILE_ROW_COUNT), 1)
    table = testbed.coordinator.create_table(rows, *indexes, name=name)
    for index in range(file_count):
        content = encode_parquet(rows.slice(index * FILE_ROW_COUNT, FILE_ROW_COUNT))
        testbed.write_object(f"incoming/{name}/{index:02}.parquet", content)
    job = table.import_parquet(
        f"{IMPORT_PREFIX}/{name}/",
        mode="replace",
        since_version=table.describe()["version"],
        if_greater="updated_at",
        publish="manual",
    )
    require_condition(job.wait()["state"] == "staged", "a staged import")
    return table, job


@mark_known_issue("H101: a staged replace repeats its catch-up without end after an index change")
def test_staged_replace_becomes_idle_after_the_drop_of_an_index(testbed):
    node = testbed.start_cluster()
    indexes = ScalarIndex("shop", name="shops"), ScalarIndex("updated_at")
    table, job = stage_replace(testbed, "products", 1, *indexes)
    table.drop_index("shops")
    start_count = job.status()["attempt_count"]
    for key in (1, 2):
        table.upsert(create_rows([key], 2))
        # A query of a staged build starts its catch-up.
        node.send_query(staged_build=job.build_id, timeout_ms=3000)
    poll_until(lambda: job.status()["attempt_count"] - start_count >= 50, 20)
    assert job.status()["attempt_count"] - start_count < 50


@mark_known_issue("H113: without an index, each catch-up reads all keys of an unordered source")
def test_reads_of_a_staged_replace_for_the_same_upserts_do_not_grow_with_its_source(testbed):
    testbed.start_coordinator()
    worker, node = testbed.start_worker(store_proxy=True), testbed.start_query_node()

    def count_read_bytes(file_count):
        table, job = stage_replace(testbed, uuid.uuid4().hex, file_count)
        read_sizes = worker.store_proxy.record_read_sizes(".parquet")
        for key in range(5):
            table.upsert(create_rows([key, file_count * FILE_ROW_COUNT - 1 - key], 2))
            node.send_post(f"/v1/tables/{table.name}/query", {"staged_build": job.build_id})
        job.cancel()
        return sum(read_sizes)

    small_bytes, large_bytes = count_read_bytes(1), count_read_bytes(20)
    assert large_bytes <= 3 * small_bytes
