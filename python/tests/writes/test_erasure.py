"""Deleted rows leave the store despite replacements, racing updates, restores and staged builds."""

import io
import random
import threading
import time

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


def test_restore_across_two_replaces_starts_no_compaction(testbed):
    table = testbed.start_cluster().create_table(create_users(range(100)), auto_index=False)
    version = table.delete("id = 0")["version"]
    paths = list_paths(table, "data")
    testbed.write_object("incoming/users.parquet", encode_parquet(create_users(range(1, 100))))
    for _ in range(2):
        since_version = table.describe()["version"]
        table.import_parquet(IMPORT_PREFIX, mode="replace", since_version=since_version).wait()
    table.restore(version)
    # A compaction would start after 1 s.
    time.sleep(4)
    assert list_paths(table, "data") == paths


def stage_email_index(testbed, *coordinator_flags, has_own_file=False, **options):
    """Return a table whose user 0 is deleted, and a staged index that has that user."""
    coordinator = testbed.start_coordinator(*coordinator_flags, **options)
    testbed.start_worker()
    testbed.start_query_node()
    first_keys = range(1 if has_own_file else 100)
    table = coordinator.create_table(create_users(first_keys), ScalarIndex("id"), auto_index=False)
    # The purge of a table with one file, without deleted rows, compacts nothing.
    table.add(create_users(range(len(first_keys), 20_000)))
    job = table.create_index(ScalarIndex("email"), publish="manual")
    assert job.wait()["state"] == "staged"
    table.delete("id = 0")
    return table, job


@pytest.mark.parametrize("has_own_file", [False, True])
@pytest.mark.parametrize("first_build", ["purge", "publication"])
def test_purge_and_publication_both_commit_when_both_are_sealed(testbed, first_build, has_own_file):
    table, staged = stage_email_index(testbed, has_own_file=has_own_file, store_proxy=True)
    has_arrived = {name: threading.Event() for name in ("purge", "publication")}
    is_released = {name: threading.Event() for name in has_arrived}
    for event in is_released.values():
        testbed.stack.callback(event.set)

    def hold_seal(request):
        name = "publication" if staged.build_id in request.path else "purge"
        if b"Seal" in request.body:
            has_arrived[name].set()
            is_released[name].wait()
        return request.forward()

    testbed.coordinator.store_proxy.intercept_requests("PUT", "/logs/", hold_seal)
    purge = table.rebuild_indexes(purge=True)
    assert has_arrived["purge"].wait(120)
    # Without a worker, the staged build seals its job for these rows only after its publication.
    testbed.worker.stop()
    table.add(create_users(range(20_000, 20_100)))
    wait_until(lambda: has_unfinished_tasks(staged))
    testbed.coordinator.send_post(f"builds/{staged.build_id}/publish", {}).require_success()
    testbed.start_worker()
    assert has_arrived["publication"].wait(120)

    jobs = {"purge": purge, "publication": staged}
    for name in sorted(jobs, key=lambda it: it != first_build):
        is_released[name].set()
        assert jobs[name].wait()["state"] == "committed"
    paths = list_paths(table, "index") + list_paths(table, "data")
    assert [path for path in paths if ERASED_EMAIL.encode() in testbed.read_object(path)] == []
    assert [it["indexed_row_count"] >= 19_999 for it in table.describe()["indexes"]] == [True] * 2
    assert table.verify()["ok"]


def has_unfinished_tasks(job):
    return any(it["completed_task_count"] < it["task_count"] for it in job.status()["stages"])


@pytest.mark.parametrize("retention", ["0s", "1h"])
def test_staged_build_holds_purged_rows_only_for_the_retention(testbed, retention):
    flags = ("--cleanup-interval=250ms", "--pin-ttl=2s", f"--version-retention={retention}")
    table, staged = stage_email_index(testbed, *flags)
    old_paths = set(list_paths(table, "data")[:1]) | {
        path for path in testbed.list_objects("data/tables") if staged.build_id in path
    }
    table.rebuild_indexes(purge=True).wait()
    if retention == "0s":
        wait_until(lambda: staged.status()["state"] == "conflict", timeout=60)
        assert "purge" in staged.status()["error"]
        staged = staged.retry()
        wait_until(lambda: old_paths.isdisjoint(testbed.list_objects("data/tables")), timeout=60)
    # This exceeds the delay of an expiry.
    time.sleep(5)
    assert staged.wait()["state"] == "staged"
    assert staged.publish()["state"] == "committed"
