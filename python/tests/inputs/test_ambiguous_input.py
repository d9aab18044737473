"""Directory names, pandas indexes and unused Arrow slots, which may or may not be values."""

import subprocess
import uuid

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex

from inputs.test_input_types import encode_json, post_body, read_column

LEVEL_NAMES = ["__index_level_0__", "__index_level_1__"]


@pytest.fixture(params=["client", "parquet"])
def update_frame(request, cluster):
    def send_update(table, frame):
        if request.param == "client":
            table.update(frame)
        else:
            media_type = "application/vnd.apache.parquet"
            post_body(cluster, table, media_type, frame.to_parquet(), "update")

    return send_update


@pytest.mark.parametrize("is_first_append", [False, True])
@pytest.mark.parametrize("file_name", ["rows.jsonl", "rows.parquet"])
def test_distant_directory_replaces_no_explicit_null(
    cluster, table, tmp_path, capfd, file_name, is_first_append
):
    def append_row(directory, row):
        path = tmp_path / directory / file_name
        path.parent.mkdir(parents=True, exist_ok=True)
        if path.suffix == ".jsonl":
            path.write_bytes(encode_json([row]))
        else:
            pq.write_table(pa.Table.from_pylist([row]), path)
        cluster.run_command("append", table.name, path)

    if not is_first_append:
        table.add([{"id": 0, "owner": "legal"}])
    with pytest.raises(subprocess.CalledProcessError):
        append_row("owner=sales/export", {"id": 1, "owner": None})
    assert "directory owner=sales" in capfd.readouterr().err
    append_row("owner=sales/export", {"id": 2})
    append_row("owner=sales/export", {"id": 3, "owner": "support"})
    append_row("owner=__HIVE_DEFAULT_PARTITION__/export", {"id": 4, "owner": None})
    append_row("export/owner=finance", {"id": 5, "owner": None})
    assert read_column(table, "owner", "id > 0") == ["sales", "support", None, "finance"]


def test_update_takes_its_keys_from_the_pandas_index(connection, update_frame):
    table = connection.create_table(uuid.uuid4().hex, key=LEVEL_NAMES[0])
    frame = pd.DataFrame({"price": [1, 2, 3]}, index=[10, 7, 30])
    table.add(frame)
    update_frame(table, frame * 2)
    rows = table.search().select("price").consistency("strong").to_list()
    assert {row[LEVEL_NAMES[0]]: row["price"] for row in rows} == {10: 2, 7: 4, 30: 6}


@pytest.mark.parametrize("labels", [[7, 8], ["a", "b"]])
def test_update_keeps_every_level_of_the_stored_pandas_index(table, update_frame, labels):
    index = pd.MultiIndex.from_arrays([labels, [100, 50]])
    table.add(pd.DataFrame({"id": [1, 2], "price": 1}, index=index))
    changes = [pd.DataFrame({"id": [key], "price": 2}) for key in (2, 1)]
    update_frame(table, pd.concat(changes, keys=labels))
    assert read_column(table, "price") == [2, 2]
    assert [read_column(table, name) for name in LEVEL_NAMES] == [labels, [100, 50]]


def test_update_ignores_a_categorical_pandas_index_of_integers(table, update_frame):
    table.add(pd.DataFrame({"id": [1, 2, 3], "price": 1}, index=[100, 50, 70]))
    index = pd.CategoricalIndex([2, 0, 1])
    update_frame(table, pd.DataFrame({"id": [1, 2, 3], "price": 2}, index=index))
    assert read_column(table, "price") == [2, 2, 2]
    assert read_column(table, LEVEL_NAMES[0]) == [100, 50, 70]


def test_update_ignores_a_pandas_index_of_large_ids(table, update_frame):
    keys = [5, 2**50, 2**51 + 1]
    table.add(pd.DataFrame({"id": keys, "price": 1}))
    update_frame(table, pd.DataFrame({"id": keys, "price": 2}, index=keys))
    assert read_column(table, "price") == [2, 2, 2]


@pytest.mark.parametrize("is_in_list", [False, True])
def test_time_below_a_null_struct_is_not_checked(cluster, table, is_in_list):
    def append_structs(is_null):
        times = pa.array([0, -1], pa.time64("us"))
        values = pa.StructArray.from_arrays([times], ["time"], mask=pa.array(is_null))
        if is_in_list:
            values = pa.ListArray.from_arrays([0, 1, 2], values)
        rows, sink = pa.table({"id": [1, 2], "event": values}), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, rows.schema) as writer:
            writer.write_table(rows)
        media_type = "application/vnd.apache.arrow.stream"
        post_body(cluster, table, media_type, sink.getvalue().to_pybytes())
        return values

    with pytest.raises(stagedex.InvalidInputError, match="cannot be stored exactly"):
        append_structs([True, False])
    expected = append_structs([False, True]).to_pylist()
    assert read_column(table, "event") == expected
