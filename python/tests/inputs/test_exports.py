"""Rows as warehouses and Spark export them."""

import gzip
import json
import math
import subprocess
import uuid
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex

from inputs.test_input_types import read_column

SPARK_VECTOR = pa.struct(
    [
        pa.field("type", pa.int8(), nullable=False),
        pa.field("size", pa.int32()),
        pa.field("indices", pa.list_(pa.field("element", pa.int32(), nullable=False))),
        pa.field("values", pa.list_(pa.field("element", pa.float64(), nullable=False))),
    ]
)


@pytest.fixture
def append_json(cluster, table, tmp_path):
    def append(*rows):
        (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
        cluster.run_command("append", table.name, tmp_path / "rows.jsonl")

    return append


def test_first_json_file_may_omit_a_null_column(cluster, table, tmp_path):
    (tmp_path / "0.json").touch()
    (tmp_path / "1.json").write_text('{"id": 1}')
    (tmp_path / "2.json.gz").write_bytes(gzip.compress(b'{"id": 2, "price": 1.5}'))
    (tmp_path / "3.json").write_text('{"id": 3}\n{"id": 4, "embedding": [1, 2]}')
    cluster.run_command("append", table.name, tmp_path)
    assert read_column(table, "price") == [None, 1.5, None, None]
    assert read_column(table, "embedding") == [None, None, None, [1, 2]]


def test_quoted_integers_fill_an_integer_column(table, append_json):
    append_json({"id": 0, "counts": [0]})
    append_json({"id": "1", "counts": ["-5", 6, None, str(2**63 - 1)]})
    table.add([{"id": "2", "counts": ["7"]}])
    assert read_column(table, "counts") == [[0], [-5, 6, None, 2**63 - 1], [7]]
    for text in ["", "007", "+7", " 7", "7.0", "1e3", str(2**63)]:
        with pytest.raises(subprocess.CalledProcessError):
            append_json({"id": 3, "counts": [text]})
        with pytest.raises(stagedex.InvalidInputError):
            table.add([{"id": 3, "counts": [text]}])


@pytest.mark.parametrize("is_json", [True, False])
def test_large_quoted_integer_is_never_rounded_by_widening(table, append_json, is_json):
    append_json({"id": 0, "count": 0, "counts": [0]})
    row = {"id": 1, "count": str(2**53 + 1), "counts": ["1", None, str(-(2**53) - 1)]}
    append_json(row) if is_json else table.add([row])
    for fraction in [{"count": 0.5}, {"counts": [0.5]}]:
        with pytest.raises(stagedex.InvalidInputError):
            table.add([{"id": 2} | fraction])
    assert read_column(table, "count") == [0, 2**53 + 1]


def test_decimal_without_a_fraction_is_an_integer_key(cluster, table, tmp_path):
    keys = pa.array([Decimal(-1), Decimal(2**63 - 1)], pa.decimal128(38, 0))
    pq.write_table(pa.table({"id": keys}), tmp_path / "data_0_0_0.snappy.parquet")
    cluster.run_command("append", table.name, tmp_path)
    assert repr(table.search().consistency("strong").to_list()) == repr(
        [{"id": -1}, {"id": 2**63 - 1}]
    )
    with pytest.raises(stagedex.InvalidInputError, match="cannot be stored exactly"):
        table.add(pa.table({"id": pa.array([Decimal(2**63)], keys.type)}))


def test_empty_list_is_a_missing_embedding(table, append_json):
    append_json({"id": 0, "embedding": []}, {"id": 1, "embedding": [1, 2]})
    table.add(pa.table({"id": [2, 3], "embedding": [[], [3.0, 4.0]]}))
    table.add(pa.table({"id": [4], "embedding": pa.array([[]], pa.list_(pa.float32()))}))
    table.add([{"id": 5, "embedding": []}])
    assert read_column(table, "embedding") == [None, [1, 2], None, [3, 4], None, None]


def test_spark_vectors_become_a_vector_column(cluster, table):
    def import_vectors(*vectors):
        rows = pa.table({"id": range(len(vectors)), "features": pa.array(vectors, SPARK_VECTOR)})
        path = f"stagedex/incoming/{table.name}/part-0.parquet"
        pq.write_table(rows, path, filesystem=cluster.open_store(), store_schema=False)
        table.import_parquet(f"s3://{path}").wait()

    sparse = {"type": 0, "size": 3, "indices": [0, 2], "values": [1.0, 2.0]}
    import_vectors(None, {"type": 1, "values": [0.5, 1 / 3, 2.0]}, sparse)
    assert read_column(table, "features") == [None, [0.5, pytest.approx(1 / 3), 2], [1, 0, 2]]
    assert table.search([1, 0, 2]).limit(1).to_list()[0]["id"] == 2
    changes = [{"size": 4}, {"indices": [0, 3]}, {"indices": [2, 2]}, {"values": [1]}, {"type": 2}]
    for change in changes:
        with pytest.raises(stagedex.BuildError, match=r"row 1, .*not a valid Spark vector"):
            import_vectors(sparse, sparse | change)


def test_filter_takes_20_000_uuids(table):
    keys = [str(uuid.UUID(int=index)) for index in range(20_003)]
    table.add(pa.table({"id": keys}))
    assert len(table.search().where("id NOT IN ?", keys[:20_000]).to_list()) == 3
    assert table.delete("id IN ?", keys[:20_000])["row_count"] == 20_000


@pytest.mark.parametrize(
    "values",
    [
        [{"city": "Oslo"}, {"city": "Bergen", "floor": 3}, {"floor": 2.5, "note": "x" * 100}],
        [None, {"city": "Oslo"}, {"floor": 3}],
        [None, [{"note": "2024-01-31 12:00:00"}, {"note": "soon"}]],
        [[], [{"city": "Oslo"}], [{"city": "Oslo"}, {"floor": 3}]],
    ],
)
def test_first_file_may_omit_a_null_field_of_a_struct(cluster, table, tmp_path, values):
    def remove_nulls(value):
        if isinstance(value, dict):
            return {name: item for name, item in value.items() if item is not None}
        return value and list(map(remove_nulls, value))

    for key, value in enumerate(values):
        (tmp_path / f"{key}.json").write_text(json.dumps({"id": key, "address": value}))
    cluster.run_command("append", table.name, tmp_path)
    rows = table.search().select("address").consistency("strong").to_list()
    assert [remove_nulls(row["address"]) for row in rows] == values


@pytest.mark.parametrize("values", [["NaN", 1.5], ["NaN", 1], [1, "NaN"], [1.5, 2**63]], ids=str)
def test_omitted_field_is_a_float_if_any_of_its_values_is(cluster, table, tmp_path, values):
    (tmp_path / "0.json").write_text('{"id": 0}')
    rows = [{"id": key, "stats": {"mean": value}} for key, value in enumerate(values, 1)]
    (tmp_path / "1.json").write_text("\n".join(map(json.dumps, rows)))
    cluster.run_command("append", table.name, tmp_path)
    rows = table.search().where("id > 0").select("stats").consistency("strong").to_list()
    expected = [math.nan if value == "NaN" else float(value) for value in values]
    assert repr([row["stats"]["mean"] for row in rows]) == repr(expected)


@pytest.mark.parametrize("name_length", [15, 100])
def test_first_file_may_omit_a_struct_of_many_fields(cluster, table, tmp_path, name_length):
    attributes = {f"{index:a>{name_length}}": "v" * 60 for index in range(900)}
    rows = [{}, {"attributes": attributes, "address": {"city": "Oslo"}}, {"address": {"floor": 3}}]
    for key, row in enumerate(rows):
        (tmp_path / f"{key}.json").write_text(json.dumps({"id": key} | row))
    cluster.run_command("append", table.name, tmp_path)
    rows = table.search().select("attributes", "address").consistency("strong").to_list()
    assert [row["attributes"] for row in rows] == [None, attributes, None]
    assert rows[2]["address"] == {"city": None, "floor": 3}
