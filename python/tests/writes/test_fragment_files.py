"""Other Parquet readers see a table's rows in its data files."""

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


@pytest.mark.parametrize("element_type", ["f2", "f4"])
def test_other_readers_see_the_rows(cluster, table, tmp_path, element_type):
    keys = range(10_000)
    vectors = np.random.default_rng(0).normal(size=(len(keys), 33)).astype(element_type)
    rows = pa.table(
        {
            "id": [f"key {key}" for key in keys],
            "flag": [key % 3 == 0 for key in keys],
            "body": [f"帽子 {key} " * (key % 50) if key > 5000 else None for key in keys],
            "embedding": [vectors[key] if key % 7 else None for key in keys],
        }
    )
    table.add(rows)
    [file] = [file for file in table.list_files() if file["kind"] == "data"]
    assert file["size_bytes"] < rows.nbytes - rows["body"].nbytes / 2
    path = tmp_path / "fragment.parquet"
    path.write_bytes(cluster.open_store().open_input_stream(f"stagedex/{file['path']}").read())
    expected = rows.to_pylist()
    assert pq.read_table(path).to_pylist() == expected
    assert pl.read_parquet(path).to_dicts() == expected
    assert pa.table(duckdb.read_parquet(str(path))).to_pylist() == expected
