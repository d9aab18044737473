"""Appends in parts that fail, or whose source is slow."""

import threading

import pyarrow as pa
import pytest
import stagedex
from proxy import start_proxy
from stagedex import _upload

SCHEMA = pa.schema([("id", pa.int64())])


def create_reader(key_groups):
    batches = (pa.record_batch([pa.array(keys, pa.int64())], schema=SCHEMA) for keys in key_groups)
    return pa.RecordBatchReader.from_batches(SCHEMA, batches)


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(_upload, "PART_BYTES", 800)


def test_corrected_rows_can_use_the_key_of_a_refused_add(table):
    with pytest.raises(stagedex.InvalidInputError):
        table.add(create_reader([range(100), range(100, 200), [None]]), idempotency_key="load")
    corrected = create_reader([range(1, 101), range(101, 201), [0]])
    assert table.add(corrected, idempotency_key="load") == {"version": 2, "row_count": 201}


def test_source_that_yields_no_whole_part_keeps_its_append_alive(cluster, table, monkeypatch):
    monkeypatch.setattr(_upload, "_KEEP_ALIVE_INTERVAL", 0.0, raising=False)
    statuses = []

    def record_keep_alive(path, forward):
        response = forward(cluster.list_urls()[0])
        if path.endswith("/keep-alive"):
            statuses.append(response.status)
        return response

    key_groups = [range(100), range(100, 200), *([key] for key in range(200, 210))]
    with start_proxy(record_keep_alive) as url:
        result = cluster.connect([url]).open_table(table.name).add(create_reader(key_groups))
    assert result["row_count"] == 210
    assert statuses == [204] * 9


def test_first_part_decides_the_schema(table, monkeypatch):
    post_rows, is_overtaken = _upload.post_rows, threading.Event()

    def delay_first_part(transport, path, batches, headers):
        if "/parts/0" in path:
            is_overtaken.wait(1)
        result = post_rows(transport, path, batches, headers)
        is_overtaken.set()
        return result

    monkeypatch.setattr(_upload, "post_rows", delay_first_part)
    signals = [[0.123456789012] * 128, [0.125] * 128]
    table.add(pa.concat_tables(pa.table({"id": [0], "signal": [signal]}) for signal in signals))
    assert table.describe()["schema"][1]["type"] == "List(Float64)"
    assert sorted(table.search().select("signal").to_arrow()["signal"].to_pylist()) == signals
