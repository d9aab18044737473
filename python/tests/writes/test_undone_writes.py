"""The writes that a restore undoes, and their repeats."""

import pyarrow as pa
import pyarrow.parquet
import pytest
import stagedex


def test_repeats_of_undone_writes_are_refused_until_they_are_restored(cluster, table):
    version = table.add([{"id": 1, "price": 1}, {"id": 2, "price": 1}])["version"]
    path = f"stagedex/incoming/{table.name}/0.parquet"
    source = pa.table({"id": [5], "price": [1]})
    pyarrow.parquet.write_table(source, path, filesystem=cluster.open_store())
    writes = [
        lambda: table.add([{"id": 3, "price": 1}], idempotency_key="append"),
        lambda: table.upsert([{"id": 4, "price": 1}], idempotency_key="upsert"),
        lambda: table.update([{"id": 1, "price": 2}], idempotency_key="update"),
        lambda: table.delete("id = 2", idempotency_key="delete"),
        lambda: table.import_parquet(f"s3://{path}", idempotency_key="import").wait()["build_id"],
    ]
    expected = [send_write() for send_write in writes]

    restored = table.restore(version)
    assert (restored, restored.undone_version_count) == (version + 6, 5)
    for send_write in writes:
        with pytest.raises(stagedex.ConflictError, match=f"version {restored} has undone"):
            send_write()
    table.add([{"id": 6, "price": 1}])

    output = cluster.run_command("table", "restore", table.name, f"--version={restored - 1}")
    assert "which undid the row writes of 1 version" in output
    assert [send_write() for send_write in writes] == expected
    assert table.count_rows() == 4


def test_repeat_of_a_map_write_whose_column_a_restore_removed_is_refused_as_undone(table):
    table.add(pa.table({"id": [0], "counts": pa.nulls(1, pa.map_(pa.string(), pa.int64()))}))
    rows = [{"id": 1, "counts": {"a": 1}}]
    expected = table.add(rows, idempotency_key="load")
    table.restore(1)
    with pytest.raises(stagedex.ConflictError, match="has undone"):
        table.add(rows, idempotency_key="load")
    table.restore(expected["version"])
    assert table.add(rows, idempotency_key="load") == expected
