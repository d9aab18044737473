"""Deleted rows leave the store despite replacements, racing updates and restores of indexes."""

import io
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import IMPORT_PREFIX, encode_parquet, list_paths, wait_until
from stagedex import ScalarIndex, TextIndex, VectorIndex

ERASED_EMAIL = "QZXJKVW@example.org"
ALL_INDEXES = [ScalarIndex("id"), TextIndex("email"), VectorIndex("embedding")]


def create_users(keys, updated_at=1):
    """The user with the key 0 has `ERASED_EMAIL`."""
    columns = {
        "id": keys,
        "email": [f"user{key}@example.org" if key else ERASED_EMAIL for key in keys],
        "embedding": pa.array([[key, updated_at] for key in keys], pa.list_(pa.float32(), 2)),
        "updated_at": [updated_at] * len(keys),
    }
    return pa.table(columns)


def has_erased_row(testbed, table):
    files = (io.BytesIO(testbed.read_object(path)) for path in list_paths(table, "data"))
    return any(ERASED_EMAIL in pq.read_table(file)["email"].to_pylist() for file in files)


@pytest.mark.parametrize(
    ("indexes", "auto_index"), [(ALL_INDEXES, True), (ALL_INDEXES, False), ([], True)]
)
def test_nightly_replaces_rewrite_the_file_of_a_deleted_row(testbed, indexes, auto_index):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    testbed.start_query_node()
    table = coordinator.create_table(create_users(range(100)), *indexes, auto_index=auto_index)
    # These rows stay newer than the source's, as after an export that truncates timestamps.
    table.upsert(create_users([0, 1, 2], updated_at=2))
    table.upsert(create_users([3, 4], updated_at=2))
    table.delete("id = 0")
    testbed.write_object("incoming/users.parquet", encode_parquet(create_users(range(1, 100))))
    for _ in range(2):
        options = {"since_version": table.describe()["version"], "if_greater": "updated_at"}
        table.import_parquet(IMPORT_PREFIX, mode="replace", **options).wait()
    wait_until(lambda: not has_erased_row(testbed, table), timeout=120)

    rows = table.search().select("updated_at").limit(200).to_list()
    expected = [(key, 2 if key < 5 else 1) for key in range(1, 100)]
    assert sorted((row["id"], row["updated_at"]) for row in rows) == expected
    assert table.verify()["ok"]
    assert [it["unindexed_row_count"] for it in table.describe()["indexes"]] == [0] * len(indexes)


def test_update_that_precedes_a_purge_stores_no_copy_of_a_purged_row(testbed):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node(store_proxy=True)
    worker = testbed.start_worker()
    # An update of over 1 MiB does not start over after a delete of one of its rows.
    keys, generator = range(2000), random.Random(1)
    profiles = pa.array(generator.randbytes(500).hex() for _ in keys)
    rows = create_users(keys).append_column("profile", profiles)
    table = coordinator.create_table(rows, ScalarIndex("id"))
    # Without a worker, the purge cannot commit before the update.
    worker.stop()
    changes = [{"id": key, "updated_at": 2} for key in keys]
    with node.store_proxy.hold_first_response("PUT", ".parquet") as is_held:
        update = testbed.start_thread(node.connect().open_table(table.name).update, changes)
        assert is_held.wait(120)
        table.delete("id = 0")
        job = table.rebuild_indexes(purge=True)
        wait_until(lambda: job.status()["stages"])
    assert update.result()["row_count"] == 1999
    testbed.start_worker()
    job.wait()
    assert not has_erased_row(testbed, table)


def rebuild_and_restore_indexes(testbed, has_own_file, purge):
    """Return the table, and the paths of its index files from before the rebuild."""
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    testbed.start_query_node()
    first_keys = range(1 if has_own_file else 100)
    table = coordinator.create_table(create_users(first_keys), auto_index=False)
    table.add(create_users(range(len(first_keys), 20_000)))
    table.create_index(ScalarIndex("email")).wait()
    table.delete("id = 0")
    paths = list_paths(table, "index")
    assert any(ERASED_EMAIL.encode() in testbed.read_object(path) for path in paths)
    version = table.rebuild_indexes(purge=purge).wait()["committed_version"]
    assert not has_erased_row(testbed, table)
    table.restore(version - 1, indexes_only=True)
    assert table.verify()["ok"]
    return table, paths


@pytest.mark.parametrize("has_own_file", [False, True])
def test_restore_of_indexes_after_a_purge_omits_the_erased_value(testbed, has_own_file):
    table, _ = rebuild_and_restore_indexes(testbed, has_own_file, purge=True)
    paths = list_paths(table, "index")
    assert paths
    assert [path for path in paths if ERASED_EMAIL.encode() in testbed.read_object(path)] == []


def test_restore_of_indexes_after_an_ordinary_compaction_keeps_their_files(testbed):
    table, paths = rebuild_and_restore_indexes(testbed, has_own_file=False, purge=False)
    assert set(paths) <= set(list_paths(table, "index"))
