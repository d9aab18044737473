"""Fixtures of the tests of imports."""

import pyarrow.parquet as pq
import pytest


@pytest.fixture
def write_source(cluster, table):
    """Return a function that writes each table as one object, and returns their prefix."""
    store, prefixes = cluster.open_store(), []

    def write(*parts):
        prefixes.append(f"stagedex/incoming/{table.name}/{len(prefixes)}/")
        for index, rows in enumerate(parts):
            pq.write_table(rows, f"{prefixes[-1]}{index}.parquet", filesystem=store)
        return f"s3://{prefixes[-1]}"

    return write
