"""Open bugs that keep deleted rows or unused files in the store."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IMPORT_PREFIX, encode_parquet, list_paths
from stagedex import ScalarIndex

from . import mark_known_issue

ERASED_EMAIL = "QZXJKVW@example.org"


def create_users(row_count):
    emails = [f"user{key}@example.org" for key in range(row_count)]
    return pa.table({"id": range(row_count), "email": emails, "updated_at": [1] * row_count})


@mark_known_issue("P100: a replace keeps a data file whole while it keeps one row of it")
def test_nightly_replaces_rewrite_the_file_of_a_deleted_row(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    rows = create_users(100)
    table = coordinator.create_table(rows, ScalarIndex("id"))
    emails = [ERASED_EMAIL, "kept@example.org"]
    # Row 1 stays newer than its source row, as after an export that truncates timestamps.
    table.upsert(pa.table({"id": [0, 1], "email": emails, "updated_at": [2] * 2}))
    table.delete("id = 0")
    testbed.write_object("incoming/users.parquet", encode_parquet(rows.slice(1)))
    # One of the next 16 rebuilds must rewrite any file with a deleted row.
    for _ in range(17):
        options = {"since_version": table.describe()["version"], "if_greater": "updated_at"}
        table.import_parquet(IMPORT_PREFIX, mode="replace", **options).wait()
    for path in list_paths(table, "data"):
        stored_rows = pq.read_table(io.BytesIO(testbed.read_object(path)))
        assert ERASED_EMAIL not in stored_rows["email"].to_pylist(), path


@mark_known_issue(
    "P107: a restore of indexes brings back the segments of compacted rows", strict=True
)
def test_restore_of_the_indexes_after_a_purge_does_not_keep_the_erased_value(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    erased_row = pa.table({"id": [-1], "email": [ERASED_EMAIL], "updated_at": [1]})
    rows = pa.concat_tables([erased_row, create_users(20_000)])
    table = coordinator.create_table(rows, ScalarIndex("email"))
    table.delete("id = -1")
    purge_version = table.rebuild_indexes(purge=True).wait()["committed_version"]
    table.restore(purge_version - 1, indexes_only=True)
    paths = list_paths(table, "index")
    assert [path for path in paths if ERASED_EMAIL.encode() in testbed.read_object(path)] == []
