"""Appends in parts that fail, or whose source is slow."""

import threading

import pyarrow as pa
import pytest
import stagedex
from harness.proxies import start_proxy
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
    assert table.add(corrected, idempotency_key="load") == {
        "version": 2,
        "row_count": 201,
        "sequence": 0,
    }


def test_source_that_blocks_keeps_its_append_alive(cluster, table):
    is_kept_alive = threading.Event()

    def observe_keep_alive(path, forward):
        response = forward(cluster.list_urls()[0])
        if path.endswith("/keep-alive") and response.status == 204:
            is_kept_alive.set()
        return response

    def generate_keys():
        yield from [range(100), range(100, 200), [200]]
        is_kept_alive.wait(30)

    with start_proxy(observe_keep_alive) as url:
        result = cluster.connect([url]).open_table(table.name).add(create_reader(generate_keys()))
    assert result["row_count"] == 201
    assert is_kept_alive.is_set()


def test_dicts_can_be_repeated_after_the_schema_has_changed(table):
    rows = [{"id": 1, "title": "red shoes", "embedding": [0.1, 0.9]}]
    calls = [
        lambda: table.add(rows, idempotency_key="first"),
        lambda: table.add([{"id": 2}], idempotency_key="omits columns"),
        lambda: table.upsert(rows, idempotency_key="upsert"),
        lambda: table.update([{"id": 1, "title": "blue shoes"}], idempotency_key="update"),
    ]
    results = [call() for call in calls]
    table.add_column("stock", "Int64")
    assert [call() for call in calls] == results
    assert table.search().select("title", "embedding").to_list() == [
        {"id": 1, "title": "blue shoes", "embedding": pytest.approx([0.1, 0.9])},
        {"id": 2, "title": None, "embedding": None},
    ]
    with pytest.raises(stagedex.InvalidInputError, match="title|embedding"):
        table.upsert([{"id": 1}], idempotency_key="would erase values")
    with pytest.raises(stagedex.InvalidInputError):
        table.add([{}], idempotency_key="no key")


def test_repeat_ignores_the_bytes_in_the_slots_of_nulls(table):
    def create_rows(hidden_value):
        buffers = [pa.py_buffer(b"\x01"), pa.array([7, hidden_value]).buffers()[1]]
        prices = pa.Array.from_buffers(pa.int64(), 2, buffers)
        lists = pa.ListArray.from_arrays([0, 1, 2], prices)
        return pa.table({"id": [1, 2], "price": prices, "prices": lists})

    results = [table.add(create_rows(value), idempotency_key="load") for value in (1, 2)]
    assert results[0] == results[1]


def test_first_part_decides_the_schema(table, monkeypatch):
    post_rows, is_overtaken = _upload.post_rows, threading.Event()

    async def delay_first_part(transport, path, batches, headers):
        if "/parts/0" in path:
            is_overtaken.wait(1)
        result = await post_rows(transport, path, batches, headers)
        is_overtaken.set()
        return result

    monkeypatch.setattr(_upload, "post_rows", delay_first_part)
    signals = [[0.123456789012] * 128, [0.125] * 128]
    table.add(pa.concat_tables(pa.table({"id": [0], "signal": [signal]}) for signal in signals))
    assert table.describe()["schema"][1]["type"] == "List(Float64)"
    assert sorted(table.search().select("signal").to_arrow()["signal"].to_pylist()) == signals
