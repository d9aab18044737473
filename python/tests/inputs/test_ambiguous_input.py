"""Directory names and unused Arrow slots, which may or may not be values."""

import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex

from inputs.test_input_types import encode_json, post_body, read_column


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
