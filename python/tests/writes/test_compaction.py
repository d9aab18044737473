"""Rebuilds and `auto_index` rewrite data files, without changing any row."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import start_cluster, wait_until
from pyarrow.fs import FileSelector, FileType
from stagedex import InvalidInputError, ScalarIndex, TextIndex, VectorIndex


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--cleanup-interval=500ms", "--pin-ttl=4s", "--version-retention=0s"]
    with start_cluster(tmp_path_factory.mktemp("compaction"), *flags) as cluster:
        yield cluster


def create_row(number, revision=0):
    return {
        "id": f"customer-{number:05}-key",
        "title": f"item revision{revision}",
        "revision": revision,
        "embedding": [float(number), float(revision)],
    }


def create_indexed_table(connection, name, auto_index):
    table = connection.create_table(name, auto_index=auto_index)
    for start in range(0, 600, 200):
        table.add(map(create_row, range(start, start + 200)))
    table.create_index(VectorIndex("embedding"), TextIndex("title"), ScalarIndex("revision")).wait()
    return table


def list_data_paths(table):
    return [file["path"] for file in table.list_files() if file["kind"] == "data"]


def test_purged_row_leaves_the_bucket(cluster, connection):
    table = create_indexed_table(connection, "purged", auto_index=False)
    old_paths = {file["path"] for file in table.list_files()}
    table.delete("id = ?", create_row(7)["id"])
    cluster.run_command("build", table.name, "--purge")
    store = cluster.open_store()
    files = [pq.read_table(f"stagedex/{path}", filesystem=store) for path in list_data_paths(table)]
    keys = [key for rows in files for key in rows["id"].to_pylist()]
    assert sorted(keys) == [create_row(number)["id"] for number in range(600) if number != 7]

    def list_remaining_paths():
        infos = store.get_file_info(FileSelector("stagedex", recursive=True))
        return {info.path.removeprefix("stagedex/") for info in infos if info.type == FileType.File}

    wait_until(lambda: old_paths.isdisjoint(list_remaining_paths()))
    assert list_remaining_paths() >= set(list_data_paths(table))
    assert table.verify()["ok"]


@pytest.mark.parametrize("auto_index", [False, True])
def test_writes_that_race_compactions_take_effect_once(connection, auto_index):
    table = create_indexed_table(connection, f"racing-{auto_index}", auto_index)
    revisions, generator, revision = dict.fromkeys(range(600), 0), random.Random(1), 0
    with ThreadPoolExecutor(1) as executor:
        rebuilds = executor.submit(lambda: [table.rebuild_indexes().wait() for _ in range(8)])
        while not rebuilds.done():
            revision += 1
            *upserted, updated, deleted = generator.sample(range(600), 5)
            table.upsert([create_row(number, revision) for number in upserted])
            revisions |= dict.fromkeys(upserted, revision)
            update = create_row(updated, revision)
            assert table.update([update])["row_count"] == (updated in revisions)
            if updated in revisions:
                revisions[updated] = revision
            response = table.delete("id = ?", create_row(deleted)["id"])
            assert response["row_count"] == (revisions.pop(deleted, None) is not None)
    assert any(status["stages"][0]["name"] == "compact" for status in rebuilds.result())
    expected = [create_row(*entry) for entry in sorted(revisions.items())]
    assert table.search().select("title", "revision", "embedding").limit(1000).to_list() == expected
    for row in (row for row in expected[::10] if row["revision"]):
        keys = [other["id"] for other in expected if other["revision"] == row["revision"]]
        by_text = table.search(f"revision{row['revision']}")
        by_filter = table.search().where("revision = ?", row["revision"])
        for query in (by_text, by_filter):
            assert [hit["id"] for hit in query.to_list()] == keys
    assert table.verify()["ok"]


def test_auto_index_merges_tiny_data_files(connection):
    table = create_indexed_table(connection, "tiny", auto_index=True)
    for number in range(600, 640):
        table.add([create_row(number)])
    wait_until(lambda: len(list_data_paths(table)) < 8)
    assert len(table.search("item").limit(1000).to_list()) == 640
    assert table.verify()["ok"]


def test_indexes_from_before_a_compaction_can_be_restored(connection):
    table = create_indexed_table(connection, "restored", auto_index=True)
    version = table.delete("id = ?", create_row(7)["id"])["version"]
    table.rebuild_indexes(purge=True).wait()
    table.restore(version, indexes_only=True)
    expected = [create_row(number)["id"] for number in range(600) if number != 7]
    for query in (table.search("item"), table.search([0, 0]), table.search().where("revision = 0")):
        assert sorted(row["id"] for row in query.limit(1000).to_list()) == expected
    assert table.verify()["ok"]


def test_restore_of_indexes_counts_compacted_rows_once_in_scores(connection):
    table = create_indexed_table(connection, "rescored", auto_index=False)
    table.upsert([create_row(7, revision=1)])
    version = table.rebuild_indexes(purge=True).wait()["committed_version"]
    table.delete("id = ?", create_row(8)["id"])
    table.rebuild_indexes(purge=True).wait()
    (expected,) = table.search("revision1").to_list()
    table.restore(version, indexes_only=True)
    assert table.search("revision1").to_list() == [expected]


def test_dry_run_lists_the_compact_stage(cluster, connection):
    table = create_indexed_table(connection, "planned", auto_index=False)

    def list_compact_task_counts(*flags):
        stages = json.loads(cluster.run_command("build", table.name, "--json", *flags))["stages"]
        return [stage["task_count"] for stage in stages if stage["name"] == "compact"]

    table.delete("id = ?", create_row(7)["id"])
    assert list_compact_task_counts("--purge", "--dry-run") == [1]
    assert list_compact_task_counts("--purge") == [1]
    assert list_compact_task_counts("--purge", "--dry-run") == []


def test_dry_run_takes_its_rates_from_the_last_build(connection):
    table = connection.create_table("estimated", auto_index=False)
    table.add(map(create_row, range(200)))
    assert table.plan_build(TextIndex("title"))["reference_build"] is None
    for _ in range(2):
        status = table.create_index(TextIndex("title")).wait()
        plan = table.plan_build(fleet={"thread_count": 7})
        reference = plan["reference_build"]
        assert (reference["build_id"], reference["row_count"]) == (status["build_id"], 200)
        assert plan["thread_count"] == 7


def test_dry_run_refuses_a_thread_memory_without_its_unit(products):
    index = TextIndex("title")
    with pytest.raises(InvalidInputError, match="thread_memory_bytes"):
        products.plan_build(index, fleet={"thread_memory_bytes": 3})
    plan = products.plan_build(index, fleet={"thread_memory_bytes": 3 << 20})
    assert plan["task_memory_limit_bytes"] == 128 << 20


def test_rebuild_writes_the_key_lookup_that_the_next_write_needs(connection):
    table, generator = connection.create_table("keys", auto_index=False), random.Random(1)
    keys = [generator.randbytes(64).hex() for _ in range(40_000)]
    for start in (0, 20_000):
        table.add(pa.table({"id": keys[start : start + 20_000], "revision": [0] * 20_000}))
    table.create_index(ScalarIndex("revision")).wait()
    table.delete("id = ?", keys.pop())

    def list_lookup_paths():
        return [
            file["path"] for file in table.list_files() if "keys" in file["path"].split("/")[-1]
        ]

    build_id = table.rebuild_indexes().wait()["build_id"]
    (path,) = list_lookup_paths()
    assert build_id in path
    assert table.update({"id": key, "revision": 1} for key in keys[::400])["row_count"] == 100
    assert list_lookup_paths() == [path]
    assert table.verify()["ok"]
