"""What happens to the table, or to a build's files, between staging and publication."""

import random

import pyarrow as pa
import pytest
from harness import IMPORT_PREFIX, encode_parquet, wait_for
from stagedex import BuildError, ConflictError, ScalarIndex, TextIndex


def create_rows(keys, title="item"):
    return pa.Table.from_pylist([{"id": key, "updated_at": 1, "title": title} for key in keys])


def list_keys(table):
    return [row["id"] for row in table.search().consistency("strong").limit(100_000).to_list()]


def upload_source(testbed, name, rows):
    testbed.write_object(f"incoming/{name}.parquet", encode_parquet(rows))
    return f"{IMPORT_PREFIX}/{name}.parquet"


def list_build_files(testbed, job, name_part):
    sizes = testbed.list_objects("data/tables/products/files")
    keys = [key for key in sizes if job.build_id in key and name_part in key]
    assert keys, sizes
    return sorted(keys, key=sizes.get, reverse=True)


def wait_for_end(job):
    wait_for("the build's end", lambda: job.status()["state"] not in ("running", "staged"), 120)
    return job.status()


@pytest.mark.parametrize("operation", ["restore", "replace"])
def test_staged_append_ends_when_its_rows_may_have_returned(testbed, node, operation):
    table = node.create_table(create_rows([1, 2]))
    version = node.get_body("")["version"]
    table.delete("id = 2")
    job = table.import_parquet(upload_source(testbed, "day", create_rows([2])), publish="manual")
    assert job.wait()["state"] == "staged"
    if operation == "restore":
        table.restore(version)
    else:
        source = upload_source(testbed, "all", create_rows([1, 2]))
        table.import_parquet(source, mode="replace", since_version=version + 1).wait()
    with pytest.raises(ConflictError):
        table.search().staged_build(job.build_id).execute()
    assert wait_for_end(job)["state"] == "conflict"
    assert list_keys(table) == [1, 2]


def test_staged_rebuild_survives_the_drop_of_its_adopted_index(node):
    table = node.create_table(create_rows(range(3), "red shoe"), ScalarIndex("id", name="keys"))
    table.delete("id = 1")
    job = table.rebuild_indexes(publish="manual")
    assert job.wait()["state"] == "staged"
    table.create_index(TextIndex("title", name="titles")).wait()
    query = table.search("shoe").staged_build(job.build_id)
    wait_for("the adoption", lambda: query.execute().indexes.get("titles") == job.build_id, 120)
    table.drop_index("titles")
    assert job.publish()["state"] == "committed"
    assert [index["name"] for index in table.describe()["indexes"]] == ["keys"]
    assert list_keys(table) == [0, 2]


def test_staged_rebuild_ends_when_its_adopted_index_is_redefined(node):
    table = node.create_table(create_rows(range(3), "red shoe"), ScalarIndex("id"))
    table.delete("id = 1")
    job = table.rebuild_indexes(publish="manual")
    assert job.wait()["state"] == "staged"
    table.create_index(TextIndex("title", name="titles")).wait()
    query = table.search("shoe").staged_build(job.build_id)
    wait_for("the adoption", lambda: query.execute().indexes.get("titles") == job.build_id, 120)
    table.create_index(TextIndex("title", name="titles", tokenizer="english")).wait()
    with pytest.raises(ConflictError):
        query.execute()
    assert wait_for_end(job)["state"] == "conflict"


def test_replacement_writes_a_lost_deletion_file_again(testbed, node):
    table = node.create_table(create_rows(range(1000)), TextIndex("title"))
    version = node.get_body("")["version"]
    source = upload_source(testbed, "all", create_rows(range(1000)))
    table.delete("id = 6")
    options = {"if_greater": "updated_at", "since_version": version, "publish": "manual"}
    job = table.import_parquet(source, mode="replace", **options)
    assert job.wait()["state"] == "staged"
    for key in list_build_files(testbed, job, "/deletions-"):
        testbed.open_bucket().delete_file(key)
    assert job.publish()["state"] == "committed"
    assert table.verify()["errors"] == []
    assert list_keys(table) == [key for key in range(1000) if key != 6]


def stage_large_compaction(testbed):
    """The files exceed what the leader reads itself, and what the query node's cache holds."""
    node, generator = testbed.start_cluster(cache_size="32MiB"), random.Random(0)
    images = [generator.randbytes(4096) for _ in range(12_000)]
    rows = create_rows(range(len(images))).append_column("image", pa.array(images))
    table = node.create_table(rows, TextIndex("title"))
    table.delete("id = 0")
    job = table.rebuild_indexes(publish="manual")
    assert job.wait()["state"] == "staged"
    return table, job


def test_data_file_that_is_damaged_while_staged_is_written_again(testbed):
    table, job = stage_large_compaction(testbed)
    testbed.damage_object(list_build_files(testbed, job, ".parquet")[0])
    assert job.publish()["state"] == "committed"
    assert table.verify()["errors"] == []
    assert list_keys(table) == list(range(1, 12_000))


def test_leader_checks_the_files_of_a_staged_build_without_workers(testbed):
    _, job = stage_large_compaction(testbed)
    testbed.worker.stop()
    testbed.coordinator.restart()
    testbed.start_thread(job.publish)
    assert wait_for_end(job)["state"] == "committed"


def test_task_of_a_later_round_has_its_lost_input_recomputed(testbed, node):
    table = node.create_table(create_rows([0]))
    source = upload_source(testbed, "day", create_rows(range(1, 100)))
    job = table.import_parquet(source, publish="manual")
    assert job.wait()["state"] == "staged"
    for key in list_build_files(testbed, job, ".parquet"):
        testbed.open_bucket().delete_file(key)
    table.create_index(TextIndex("title")).wait()
    assert job.publish()["state"] == "committed"
    assert list_keys(table) == list(range(100))


def test_head_does_not_grow_while_an_import_is_staged(testbed, node):
    table = node.create_table([{"id": 0}], ScalarIndex("id"))
    testbed.write_object("incoming/rows.parquet", encode_parquet(pa.table({"id": [-1]})))
    assert table.import_parquet(IMPORT_PREFIX, publish="manual").wait()["state"] == "staged"
    head_sizes = []
    for key in range(1, 1501):
        table.add([{"id": key}])
        head_sizes.append(len(testbed.read_object("data/heads/products")))
    # The head also holds recent versions, until they move to the archive.
    assert min(head_sizes[-300:]) < min(head_sizes[200:500]) + 1000


def test_staged_build_survives_a_purge_of_another_index(node):
    rows = [{"id": key, "stock": key % 5, "title": "hat"} for key in range(500)]
    table = node.create_table(rows, ScalarIndex("stock"))
    table.delete("id < 100")
    job = table.create_index(TextIndex("title"), publish="manual")
    assert job.wait()["state"] == "staged"
    table.rebuild_indexes(purge=True).wait()
    query = {"text": "hat", "limit": 1000, "consistency": "strong", "timeout_ms": 60_000}
    staged = node.send_query(**query, staged_build=job.build_id).require_success()
    assert sorted(row["id"] for row in staged["rows"]) == list(range(100, 500))
    job.publish()
    assert job.wait()["state"] == "committed"
    assert node.send_query(**query).require_success()["rows"] == staged["rows"]
    assert [it["unindexed_row_count"] for it in table.describe()["indexes"]] == [0, 0]
    assert table.verify()["ok"]


@pytest.mark.parametrize("operation", ["add", "upsert"])
def test_staged_text_index_keeps_a_column_of_nulls_text(node, operation):
    table = node.create_table([{"id": key, "note": None} for key in range(500)])
    job = table.create_index(TextIndex("note"), publish="manual")
    assert job.wait()["state"] == "staged"
    timestamp = "2024-01-01T10:00:00Z"
    getattr(table, operation)([{"id": 500, "note": timestamp}])
    assert job.publish()["state"] == "committed"
    [hit] = table.search("2024").consistency("strong").select("note").to_list()
    assert (hit["id"], hit["note"]) == (500, timestamp)


def test_import_puts_no_numbers_in_the_column_of_nulls_of_a_staged_text_index(testbed, node):
    table = node.create_table([{"id": 0, "note": None}])
    job = table.create_index(TextIndex("note"), publish="manual")
    assert job.wait()["state"] == "staged"
    source = upload_source(testbed, "day", pa.table({"id": [1], "note": [7]}))
    with pytest.raises(BuildError, match="note"):
        table.import_parquet(source).wait()
    assert job.publish()["state"] == "committed"


def test_column_of_nulls_takes_numbers_after_the_abort_of_its_text_index(node):
    table = node.create_table([{"id": 0, "note": None}])
    job = table.create_index(TextIndex("note"), publish="manual")
    assert job.wait()["state"] == "staged"
    job.cancel()
    table.add([{"id": 1, "note": 7}])
    assert table.search().consistency("strong").where("note > 6").to_list() == [{"id": 1}]
