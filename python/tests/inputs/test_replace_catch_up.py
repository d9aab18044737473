"""A catch-up of a `replace` with `if_greater` costs what was written since the previous one."""

import time
import uuid

import numpy as np
import pyarrow as pa
import pytest
from harness import IMPORT_PREFIX, encode_parquet, poll_until, require_condition, wait_until
from stagedex import ScalarIndex
from writes.test_erasure import has_unfinished_tasks
from writes.test_staged_changes import list_build_files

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


def test_staged_replace_becomes_idle_after_the_drop_of_an_index(testbed):
    node = testbed.start_cluster()
    indexes = ScalarIndex("shop", name="shops"), ScalarIndex("updated_at")
    table, job = stage_replace(testbed, "products", 1, *indexes)
    table.drop_index("shops")
    start_count = job.status()["attempt_count"]
    for key in (1, 2):
        table.upsert(create_rows([key], 2))
        # A query of a staged build starts its catch-up.
        response = node.send_query(staged_build=job.build_id, filter="updated_at = 2")
        assert len(response.require_success()["rows"]) == key
    poll_until(lambda: job.status()["attempt_count"] - start_count >= 50, 3)
    assert job.status()["attempt_count"] - start_count < 50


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


def count_tasks(job, stage):
    return sum(it["task_count"] for it in job.status()["stages"] if it["name"] == stage)


def count_staged_rows(table, job, condition):
    return (
        table.search().where(condition).staged_build(job.build_id).limit(10**5).to_arrow().num_rows
    )


def test_filters_that_list_keys_do_not_scan_the_source(testbed):
    testbed.start_cluster()
    table, job = stage_replace(testbed, "products", 2)
    for key in range(20):
        table.delete(f"id IN ({key}, {key + 100}) AND (shop < 4 OR updated_at > 1)")
    assert count_staged_rows(table, job, "id < 200") == 200 - 16
    assert count_tasks(job, "filter") == 1
    table.delete("id < 200 AND shop = 5")
    table.delete("shop = 6 AND updated_at = 1")
    assert count_staged_rows(table, job, "id < 200") == 200 - 16 - 40
    assert job.publish()["row_count"] == 90_000 - 16 - 20


def test_catch_up_repeats_a_shuffle_whose_files_are_lost(testbed):
    testbed.start_cluster("--lease-timeout=2s")
    table, job = stage_replace(testbed, "products", 2, ScalarIndex("shop"))
    table.upsert(create_rows([1, 200_000], 2))
    table.delete("id = 2 AND shop = 2")
    assert count_staged_rows(table, job, "updated_at = 2") == 2
    paths = list_build_files(testbed, job, "intermediate-fragments")
    assert paths
    for path in paths + list_build_files(testbed, job, "intermediate-keys"):
        testbed.open_bucket().delete_file(path)
    table.upsert(create_rows([3], 2))
    assert job.publish()["row_count"] == 100_000
    rows = table.search().where("updated_at = 2 OR id = 2").consistency("strong").to_list()
    assert sorted(row["id"] for row in rows) == [1, 3, 200_000]
    assert table.verify()["ok"]


def test_rebuild_that_compacts_kept_rows_does_not_end_a_replace(testbed):
    node = testbed.start_cluster()
    table = node.create_table(create_rows(range(100), 1), ScalarIndex("shop"))
    since_version = table.describe()["version"]
    testbed.write_object("incoming/rows.parquet", encode_parquet(create_rows(range(90), 1)))
    for key in (5, 500):
        table.upsert(create_rows([key], 2))
    rebuild = table.rebuild_indexes(publish="manual")
    assert "compact" in [it["name"] for it in rebuild.wait()["stages"]]
    options = {"since_version": since_version, "if_greater": "updated_at", "publish": "manual"}
    job = table.import_parquet(IMPORT_PREFIX, mode="replace", **options)
    job.wait()
    assert rebuild.publish()["state"] == "committed"
    assert count_staged_rows(table, job, "shop >= 0") == 91
    assert job.publish()["row_count"] == 91
    rows = table.search().where("updated_at = 2 AND shop >= 0").consistency("strong").to_list()
    assert sorted(row["id"] for row in rows) == [5, 500]
    assert table.describe()["indexes"][0]["unindexed_row_count"] == 0
    assert table.verify()["ok"]


@pytest.mark.parametrize("key_type", [pa.int64(), pa.string()])
def test_first_comparison_decides_the_keys_of_every_partition(testbed, key_type):
    """The worker is too small for one file of partitions, or for one partition at once."""
    coordinator = testbed.start_coordinator()
    testbed.start_worker(memory_limit_mib=256)
    row_count, generator = 2_400_000, np.random.default_rng(0)

    def encode_keys(keys, updated_at):
        rows = create_rows(keys, updated_at)
        return rows.set_column(0, "id", rows["id"].cast(key_type))

    def format_keys(keys):
        return ", ".join(repr(it) for it in encode_keys(keys, 0)["id"].to_pylist())

    keys = generator.permutation(row_count)
    greater, lesser, written, deleted, filtered, dropped, new = keys[:700].reshape(7, 100)
    table = coordinator.create_table(encode_keys(np.setdiff1d(keys, new), 3))
    table.upsert(encode_keys(greater, 6))
    since_version = table.upsert(encode_keys(lesser, 2))["version"]
    table.upsert(encode_keys(np.concatenate([written, row_count + written]), 7))
    table.delete(f"id IN ({format_keys(deleted)})")
    table.delete(f"id IN ({format_keys(filtered)}) AND shop < 5")
    source = encode_keys(np.setdiff1d(keys, dropped)[::-1], 4)
    testbed.write_object("incoming/rows.parquet", encode_parquet(source))
    job = table.import_parquet(
        IMPORT_PREFIX, mode="replace", since_version=since_version, if_greater="updated_at"
    )
    status = job.wait()
    assert count_tasks(job, "resolve") >= 2
    deleted_count = 100 + (filtered % 10 < 5).sum()
    assert status["row_count"] == row_count - deleted_count
    testbed.start_query_node()
    counts = [table.count_rows(f"updated_at = {it}") for it in (2, 4, 6, 7)]
    assert counts == [0, row_count - 300 - deleted_count, 100, 200]


def test_strong_query_that_waits_for_a_catch_up_sees_an_earlier_new_column(testbed):
    testbed.start_coordinator()
    node, worker = testbed.start_query_node(), testbed.start_worker()
    table, job = stage_replace(testbed, "products", 1)
    worker.stop()
    table.upsert(create_rows([1], 2))
    wait_until(lambda: has_unfinished_tasks(job))
    version = table.add_column("note", "string")
    query = {"staged_build": job.build_id, "consistency": "strong", "timeout_ms": 120_000}
    response = testbed.start_thread(node.send_query, **query, columns=["note"], limit=1)
    # A write after the start of the query makes the result of the running catch-up lag.
    time.sleep(1)
    table.upsert(create_rows([2], 2))
    testbed.start_worker()
    assert response.result().require_success()["version"] >= version
