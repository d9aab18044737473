"""No input path changes a stored value, and inferred types fit the data."""

import contextlib
import datetime
import gzip
import json
import os
import subprocess
import sys

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex
import urllib3
from harness import API_KEY
from stagedex._results import convert_to_list, convert_to_pandas, convert_to_polars


def post_body(cluster, table, media_type, body, operation="append"):
    response = urllib3.request(
        "POST",
        f"{cluster.list_urls()[0]}/v1/tables/{table.name}/{operation}",
        headers={"Authorization": f"Bearer {API_KEY}", "Content-Type": media_type},
        body=body,
        timeout=60,
    )
    if response.status == 400:
        raise stagedex.InvalidInputError(response.json()["error"]["message"])
    assert response.status == 200, response.data


def encode_json(rows):
    return "".join(json.dumps(row) + "\n" for row in rows).encode()


def encode_parquet(columns, **options):
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), sink, **options)
    return sink.getvalue().to_pybytes()


@pytest.fixture
def append_json(cluster, table):
    return lambda rows: post_body(cluster, table, "application/x-ndjson", encode_json(rows))


@pytest.fixture(params=["json", "dicts"])
def append_untyped(request, table, append_json):
    return append_json if request.param == "json" else table.add


@pytest.fixture(params=["append", "import"])
def append_parquet(request, cluster, table):
    def import_object(content):
        path = f"stagedex/incoming/{table.name}/rows.parquet"
        with cluster.open_store().open_output_stream(path) as output:
            output.write(content)
        table.import_parquet(f"s3://{path}").wait()

    if request.param == "import":
        return import_object
    return lambda content: post_body(cluster, table, "application/vnd.apache.parquet", content)


def read_column(table, name, condition="id IS NOT NULL"):
    query = table.search().where(condition).select(name).consistency("strong").limit(1000)
    return [row[name] for row in query.to_list()]


SPARK_OPTIONS = {"use_deprecated_int96_timestamps": True, "store_schema": False}
FAR_TIMES = [datetime.datetime(9999, 12, 31, 23, 59, 59, 999_999), None, datetime.datetime(1, 1, 1)]


@pytest.mark.parametrize("use_dictionary", [False, True])
def test_int96_timestamps_keep_any_year(table, append_parquet, use_dictionary):
    events = [[{"name": "a", "time": time}] for time in FAR_TIMES]
    columns = {"id": [1, 2, 3], "events": events, "time": FAR_TIMES}
    append_parquet(encode_parquet(columns, use_dictionary=use_dictionary, **SPARK_OPTIONS))
    assert read_column(table, "time") == FAR_TIMES
    assert read_column(table, "events") == events


def test_int96_nanoseconds_are_kept_and_never_wrap(table, append_parquet):
    times = pa.array([1_700_000_000_123_456_789], pa.timestamp("ns"))
    append_parquet(encode_parquet({"id": [0], "time": times}, **SPARK_OPTIONS))
    with pytest.raises(stagedex.StagedexError, match='row 0, column "time": ') as refusal:
        append_parquet(encode_parquet({"id": [1, 2, 3], "time": FAR_TIMES}, **SPARK_OPTIONS))
    # The error of an import is stored, so it must not quote the value.
    assert ("9999-12-31" in str(refusal.value)) != isinstance(refusal.value, stagedex.BuildError)
    assert read_column(table, "time") == times.to_pylist()


@pytest.mark.parametrize("use_dictionary", [False, True])
def test_page_with_a_wrong_checksum_is_refused(table, append_parquet, use_dictionary):
    options = {"compression": "none", "write_statistics": False, "use_dictionary": use_dictionary}
    content = encode_parquet({"id": [1], "title": ["shoes"]}, write_page_checksum=True, **options)
    append_parquet(content)
    with pytest.raises(stagedex.StagedexError, match="checksum"):
        append_parquet(content.replace(b"shoes", b"shoos"))
    assert read_column(table, "title") == ["shoes"]


def test_map_with_integer_keys_is_stored(table, append_parquet, append_json):
    counts = pa.array([[(-1, "a"), (7, None)]], pa.map_(pa.int32(), pa.string()))
    append_parquet(encode_parquet({"id": [1], "counts": counts}))
    append_json([{"id": 2, "counts": {"3": "b"}}])
    assert read_column(table, "counts") == [[(-1, "a"), (7, None)], [(3, "b")]]


NOISE = np.random.default_rng(0).normal(size=(2, 252))
LISTS = {
    "times": [[1700000000.25, 3.5], [1700000001.75, 4.5]],
    "location": [[48.8566141, 2.3522219], [-3.7037902, 40.4167754]],
    "sizes": [[3, 4], [7]],
    "prices": [[19.99 + day for day in range(30)], [5.49]],
    "signal": np.sin(np.arange(256).reshape(2, 128) / 5).tolist(),
    "walk": (NOISE.cumsum(axis=1) - NOISE.cumsum(axis=1).mean()).tolist(),
    "path": [[value + step / 7919 for step in range(50) for value in (-3.7, 5.3)]] * 2,
    "returns": (NOISE / 50).tolist(),
    "residuals": NOISE.tolist(),
    "probabilities": [[0.123456789012 + index / 100 for index in range(16)]] * 2,
}


def test_untyped_lists_that_are_no_embeddings_keep_their_values(table, append_untyped):
    for key in range(2):
        append_untyped([{"id": key, **{name: lists[key] for name, lists in LISTS.items()}}])
    assert {name: read_column(table, name) for name in LISTS} == LISTS


def test_parquet_lists_that_are_no_embeddings_keep_their_values(table, append_parquet):
    append_parquet(encode_parquet({"id": [1, 2], **LISTS}))
    assert {name: read_column(table, name) for name in LISTS} == LISTS


EMBEDDINGS = np.random.default_rng(0).normal(size=(3, 384)).astype(np.float32).tolist()


def check_embeddings_load(table, append_vectors):
    with pytest.raises(stagedex.StagedexError, match="row 0.*dimension 383, expected 384"):
        append_vectors([EMBEDDINGS[0][1:], *EMBEDDINGS[1:]])
    append_vectors(EMBEDDINGS)
    assert table.search(EMBEDDINGS[1]).consistency("strong").to_list()[0]["id"] == 1


def test_untyped_embeddings_of_any_name_are_vectors(table, append_untyped):
    def append_vectors(vectors):
        append_untyped([{"id": key, "image": vector} for key, vector in enumerate(vectors)])

    check_embeddings_load(table, append_vectors)


def test_parquet_embeddings_of_any_name_are_vectors(table, append_parquet):
    check_embeddings_load(
        table, lambda vectors: append_parquet(encode_parquet({"id": range(3), "image": vectors}))
    )


@pytest.mark.parametrize("is_parquet", [False, True])
def test_float64_lists_named_embedding_are_vectors(table, append_json, append_parquet, is_parquet):
    vectors = np.random.default_rng(0).normal(size=(3, 384)).tolist()
    if is_parquet:
        append_parquet(encode_parquet({"id": range(3), "embedding": vectors}))
    else:
        append_json([{"id": key, "embedding": vector} for key, vector in enumerate(vectors)])
    assert table.search(vectors[1]).consistency("strong").to_list()[0]["id"] == 1
    assert read_column(table, "embedding") == np.float32(vectors).tolist()


def test_delete_by_time_keeps_rows_with_an_empty_string(table, append_untyped):
    for key, text in enumerate(["", NOON_TEXT, "2025-01-31T12:00:00Z", ""]):
        append_untyped([{"id": key, "x": text}])
    table.delete("x < '2024-06-01T00:00:00Z'")
    assert read_column(table, "id") == [0, 2, 3]


def test_untyped_times_compare_as_times(table, append_untyped):
    append_untyped(
        [
            {"id": 1, "updated": "2024-01-31T12:00:00Z", "day": "2024-01-31", "note": "2024-01-31"},
            {"id": 2, "updated": "2024-01-31T09:00:00-05:00", "day": "9999-12-31", "note": "later"},
        ]
    )
    table.add([{"id": 3, "updated": "2024-01-31T14:00:00+02:00", "day": "2024-01-30"}])
    assert read_column(table, "id", "updated > '2024-01-31 13:00:00'") == [2]
    assert read_column(table, "id", "day >= '2024-01-31 00:00:00'") == [1, 2]
    assert read_column(table, "note") == ["2024-01-31", "later", None]


NOON = datetime.datetime(2024, 1, 31, 12, tzinfo=datetime.UTC)
NOON_TEXT = "2024-01-31T12:00:00Z"


@pytest.mark.parametrize(
    "values",
    [
        [None, 5, None, 5.5],
        [None, True],
        [None, {"a": 1}],
        [None, "", "text", NOON_TEXT],
        [None, [], [None], [1, 2], [], [0.5]],
        [[], [{"a": 1}]],
        [[], ["a"]],
        ["2024-01-31", "n/a", "Meeting notes"],
    ],
    ids=str,
)
def test_untyped_column_takes_the_type_of_later_values(table, append_untyped, values):
    for key, value in enumerate(values):
        append_untyped([{"id": key, "x": value}])
        assert read_column(table, "x") == values[: key + 1]
    assert table.verify()["ok"]


def test_parquet_types_a_column_of_nulls(table, append_json, append_parquet):
    append_json([{"id": 1, "x": None}])
    append_parquet(encode_parquet({"id": [2], "x": [NOON]}))
    assert read_column(table, "x") == [None, NOON]


def test_update_gives_vectors_to_a_column_of_nulls(table, append_untyped):
    append_untyped([{"id": key, "embedding": None} for key in range(3)])
    table.update([{"id": 1, "embedding": [0.1, 0.2]}])
    append_untyped([{"id": 3, "embedding": [0.5, 0.5]}])
    table.create_index(stagedex.VectorIndex("embedding")).wait()
    assert [row["id"] for row in table.search([0, 0]).consistency("strong").to_list()] == [1, 3]


def test_text_index_keeps_a_column_of_nulls_text(table, append_json):
    append_json([{"id": 1, "x": None}])
    table.create_index(stagedex.TextIndex("x")).wait()
    append_json([{"id": 2, "x": NOON_TEXT}])
    assert read_column(table, "x") == [None, NOON_TEXT]


@pytest.mark.parametrize("indexed_key", [None, 0, 1, 2, 3, 4])
def test_times_compare_as_times_after_each_widening(table, append_untyped, indexed_key):
    values = [None, "", "2024-01-31", NOON_TEXT, "2024-01-31T14:00:00.123456789Z"]
    expected_keys = {
        "x > '2024-01-31 13:00:00'": [4],
        "x >= '2024-01-31 00:00:00'": [2, 3, 4],
        "x = '2024-01-31T01:00:00+01:00'": [2],
        "x BETWEEN '2024-01-31 00:00:01' AND '2024-01-31 12:00:00'": [3],
    }
    for key, value in enumerate(values):
        append_untyped([{"id": key, "x": value}])
        if key == indexed_key:
            table.create_index(stagedex.ScalarIndex("x")).wait()
        for condition, keys in expected_keys.items():
            assert read_column(table, "id", condition) == [other for other in keys if other <= key]
    assert read_column(table, "id", "x IS NULL") == [0, 1]
    assert read_column(table, "id", "x IS NOT NULL") == [2, 3, 4]
    assert read_column(table, "x", "x < '2024-01-31 13:00:00'") == [NOON.replace(hour=0), NOON]
    assert table.verify()["ok"]


@pytest.mark.parametrize("is_indexed", [False, True])
@pytest.mark.parametrize("offsets", [[-5], [0, 14, -12]], ids=str)
def test_times_in_a_string_column_compare_as_times(table, is_indexed, offsets):
    times = [NOON + datetime.timedelta(hours=5 * step) for step in range(-20, 20)]
    zones = [datetime.timezone(datetime.timedelta(hours=hours)) for hours in offsets]
    texts = [time.astimezone(zones[key % len(zones)]).isoformat() for key, time in enumerate(times)]
    texts.append("unknown")
    table.add(pa.table({"id": range(41), "x": texts, "y": ["2024-01-31 13:00:00"] * 41}))
    if is_indexed:
        table.create_index(stagedex.ScalarIndex("x")).wait()
    assert read_column(table, "x") == texts
    expected_keys = {
        "x > '2024-01-31 13:00:00'": range(21, 41),
        "x > y": range(21, 41),
        "x <= '2024-01-31T12:00:00.000Z'": range(21),
        "x < '2024-01-31'": range(18),
        "x BETWEEN '2024-01-31' AND '2024-02-01T09:00:00+11:00'": range(18, 23),
        "x IN ('2024-01-31 12:00:00', 'unknown', NULL)": [20, 40],
        "x NOT IN ('2024-01-31 12:00:00', 'unknown')": [*range(20), *range(21, 40)],
    }
    for condition, keys in expected_keys.items():
        assert read_column(table, "id", condition) == list(keys), condition


@pytest.mark.parametrize(
    "appends",
    [
        [[NOON_TEXT, ""], [NOON_TEXT], ["2024-02-01", ""], ["text"]],
        [["2024-01-31", ""], [NOON_TEXT]],
        [[NOON_TEXT, "N/A"], [NOON_TEXT, "text"]],
        [[[NOON_TEXT, ""]], [[NOON_TEXT]], [[""]], [[]], [["text"]]],
        [[None], [{"at": NOON_TEXT, "by": "a"}], [{"by": NOON_TEXT}], [{"other": 1}]],
        [[{"a": 1, "b": {"c": 2}}], [{"b": {"c": 2.5}, "a": 3}], [{"b": {}}, None]],
        [[[{"a": 1, "b": "x"}]], [[{"b": "y"}, {"a": 0.5}]]],
        [[1, 2.5], [True], ["1"]],
        [[[1, 2.5], [3]], [[0.5, 1]], [1]],
        [[True], [1], [None]],
        [[2**63], [-1], [1]],
    ],
    ids=str,
)
def test_untyped_rows_give_one_table_through_each_interface(
    cluster, connection, table, tmp_path, appends
):
    def append_with_command(target, rows):
        (tmp_path / "rows.jsonl").write_bytes(encode_json(rows))
        cluster.run_command("append", target.name, str(tmp_path / "rows.jsonl"))

    def append_with_http(target, rows):
        post_body(cluster, target, "application/x-ndjson", encode_json(rows))

    histories = []
    for index, append in enumerate([append_with_http, append_with_command, stagedex.Table.add]):
        target, history = connection.create_table(f"{table.name}-{index}"), []
        for step, values in enumerate(appends):
            with contextlib.suppress(stagedex.InvalidInputError, subprocess.CalledProcessError):
                append(target, [{"id": 10 * step + key, "x": x} for key, x in enumerate(values)])
            schema = target.describe()["schema"]
            history.append((schema, schema and read_column(target, "x")))
        histories.append(history)
    assert histories[0][-1][1]
    assert histories[1] == histories[0]
    assert histories[2] == histories[0]


def test_python_date_widens_to_a_timestamp(table):
    table.add([{"id": 1, "x": NOON.date()}, {"id": 2, "x": None}])
    table.create_index(stagedex.ScalarIndex("x")).wait()
    table.add([{"id": 3, "x": NOON}])
    table.add([{"id": 4, "x": NOON.date()}])
    midnight = NOON.replace(hour=0)
    assert read_column(table, "x", "x >= '2024-01-31'") == [midnight, NOON, midnight]


def test_dates_stay_text(table, append_json):
    append_json([{"id": 1, "x": "2024-01-31"}, {"id": 2, "x": "9999-12-31"}])
    assert read_column(table, "x", "x LIKE '2024-01%'") == ["2024-01-31"]
    assert read_column(table, "id", "x <= '9999-12-31 23:59:59' AND x > '2024'") == [1, 2]


def test_missing_timestamp_never_makes_a_text_column(table, append_json):
    with pytest.raises(stagedex.InvalidInputError, match="row 1.*N/A.*RFC 3339 time or null"):
        append_json([{"id": 1, "x": NOON_TEXT}, {"id": 2, "x": "N/A"}])
    with pytest.raises(stagedex.InvalidInputError, match="empty strings"):
        append_json([{"id": 1, "x": NOON_TEXT}, {"id": 2, "x": ""}])
    append_json([{"id": 1, "x": NOON_TEXT}])
    append_json([{"id": 2, "x": ""}])
    table.add([{"id": 3, "x": ""}])
    assert read_column(table, "x") == [NOON, None, None]
    assert read_column(table, "id", "x > '2024-01-31 13:00:00'") == []


@pytest.mark.parametrize(
    ("data_type", "wrap_value"),
    [
        (pa.timestamp("us", "UTC"), lambda value: value),
        (pa.timestamp("s"), lambda value: value),
        (pa.date32(), lambda value: value),
        (pa.date64(), lambda value: value),
        (pa.list_(pa.timestamp("us")), lambda value: [value]),
        (pa.struct({"day": pa.date32()}), lambda value: {"day": value}),
        (pa.map_(pa.string(), pa.date32()), lambda value: {"day": value}),
    ],
)
def test_json_number_is_refused_as_a_time(table, append_json, data_type, wrap_value):
    table.add(pa.table({"id": [1], "x": pa.array([None], data_type)}))
    for number in [1706709600, 20240131, 1706709600.5, 0, 1e30]:
        with pytest.raises(stagedex.InvalidInputError, match='column "x".*ISO 8601 string'):
            append_json([{"id": 2, "x": wrap_value(number)}])
    append_json([{"id": 3, "x": wrap_value("2024-01-31")}])
    assert read_column(table, "id") == [1, 3]


@pytest.mark.parametrize("is_indexed", [False, True])
def test_empty_string_matches_no_typed_time_literal(table, append_json, is_indexed):
    append_json([{"id": 0, "x": None}])
    assert read_column(table, "id", "x < DATE '2024-01-01'") == []
    append_json([{"id": 1, "x": "2024-01-31"}, {"id": 2, "x": ""}])
    if is_indexed:
        table.create_index(stagedex.ScalarIndex("x")).wait()
    expected_keys = {
        "x < TIMESTAMP '2024-01-01 00:00:00'": [],
        "x < TIMESTAMP '2024-01-31 13:00:00'": [1],
        "x = TIMESTAMP '2024-01-31 00:00:00'": [1],
        "DATE '2024-01-31' >= x": [1],
        "x != DATE '2024-01-01'": [1],
        "NOT (x > DATE '2024-01-01')": [],
        "x NOT IN (DATE '2024-01-01')": [1],
        "x NOT BETWEEN DATE '2024-01-01' AND DATE '2024-02-01'": [],
        "x = '' AND DATE '2024-01-31' = TIMESTAMP '2024-01-31 00:00:00'": [2],
    }
    for condition, keys in expected_keys.items():
        assert read_column(table, "id", condition) == keys, condition
    with pytest.raises(stagedex.InvalidInputError, match='column "x"'):
        read_column(table, "id", "x < DATE 'tomorrow'")


@pytest.mark.parametrize("values", [["N/A"], ["N/A", NOON_TEXT], ["2024-01-31", "N/A"]], ids=str)
def test_text_column_refuses_a_typed_time_literal(table, append_untyped, values):
    for key, value in enumerate(values):
        append_untyped([{"id": key, "x": value}])
    for condition in ["x > TIMESTAMP '2024-01-31 13:00:00'", "x IN (DATE '2024-01-31')"]:
        with pytest.raises(stagedex.InvalidInputError, match='column "x".*plain string literal'):
            read_column(table, "id", condition)
    assert read_column(table, "x", "x > '2025-01-01'") == ["N/A"]


def test_zero_decimals_need_no_nanoseconds(table, append_json):
    values = ["2024-01-31T12:00:00.0000000Z", "0001-01-01T00:00:00.0000000Z"]
    append_json([{"id": key, "x": value} for key, value in enumerate(values)])
    with pytest.raises(stagedex.InvalidInputError, match="round the time"):
        append_json([{"id": 2, "x": "2024-01-31T12:00:00.1234567Z"}])
    assert read_column(table, "x") == [NOON, datetime.datetime(1, 1, 1, tzinfo=NOON.tzinfo)]


@pytest.mark.parametrize(("step", "remedy"), [(1, "round the time"), (-1, "years 1678 to 2261")])
def test_nanoseconds_and_distant_years_exclude_each_other(append_json, step, remedy):
    accepted, refused = ["9999-12-31", "2024-01-31T12:00:00.1234567Z"][::step]
    append_json([{"id": 1, "x": NOON_TEXT}])
    append_json([{"id": 2, "x": accepted}])
    with pytest.raises(stagedex.InvalidInputError, match=remedy):
        append_json([{"id": 3, "x": refused}])


@pytest.mark.parametrize("is_json", [False, True])
def test_omitted_struct_field_is_never_erased(cluster, table, is_json):
    def write_rows(operation, rows):
        if is_json:
            post_body(cluster, table, "application/x-ndjson", encode_json(rows), operation)
        else:
            getattr(table, operation)(rows)

    stored = {"a": 1, "b": {"c": 2, "d": 3}}
    table.add([{"id": key, "x": stored} for key in range(2)])
    complete_row = {"id": 0, "x": stored}
    for value, name in [({"a": 5}, '"x.b"'), ({"a": 5, "b": {"c": 6}}, '"x.b.d"')]:
        with pytest.raises(stagedex.InvalidInputError, match=name):
            write_rows("upsert", [complete_row, {"id": 1, "x": value}])
        with pytest.raises(stagedex.InvalidInputError, match=name):
            write_rows("upsert", [{"id": 1, "x": value}])
    write_rows("update", [{"id": 1, "x": {"a": 1}}])
    write_rows("update", [complete_row, {"id": 1, "x": {"b": {"c": None}}}])
    for value in range(2):
        write_rows("upsert", [complete_row, {"id": 2, "x": {"a": value}}])
    updated = {"a": 1, "b": {"c": None, "d": 3}}
    assert read_column(table, "x") == [stored, updated, {"a": 1, "b": None}]


def test_fraction_after_integers_is_stored_and_indexed(table, append_untyped):
    append_untyped([{"id": key, "price": 80 + key, "size": {"width": 1}} for key in range(100)])
    table.create_index(stagedex.ScalarIndex("price")).wait()
    append_untyped([{"id": 2**63 - 1, "price": 79.99, "size": {"width": 0.5}}])
    assert read_column(table, "price", "price <= 81") == [80, 81, 79.99]
    assert read_column(table, "id", "price BETWEEN 79.5 AND 80.5") == [0, 2**63 - 1]
    assert read_column(table, "size", "price IN (80, 79.99)") == [{"width": 1}, {"width": 0.5}]
    assert table.verify()["ok"]


def test_fraction_is_stored_while_new_rows_are_indexed(connection, table):
    table = connection.create_table(f"{table.name}-indexed")
    table.add([{"id": 1, "price": 80}])
    table.create_index(stagedex.ScalarIndex("price")).wait()
    table.upsert([{"id": 2, "price": 79.99}])
    table.add([{"id": 3, "price": 79}])
    assert read_column(table, "price", "price > 79.5") == [80, 79.99]
    table.restore(2)
    assert read_column(table, "price", "price > 79.5") == [80]


def test_large_integer_after_small_ones_stays_exact(table, append_untyped):
    append_untyped([{"id": 1, "owner": 0}])
    append_untyped([{"id": 2, "owner": 2**53 + 1}])
    for row in [{"id": 3, "owner": 0.5}, {"id": 3.5, "owner": 1}]:
        with pytest.raises(stagedex.InvalidInputError, match=r"row 0.*\.5"):
            append_untyped([row])
    assert read_column(table, "owner") == [0, 2**53 + 1]


def test_parquet_widens_an_inferred_column(table, append_json, append_parquet):
    append_json([{"id": 1, "price": 80}])
    append_parquet(encode_parquet({"id": [2], "price": [79.99]}))
    assert read_column(table, "price") == [80, 79.99]


def test_float32_column_refuses_digits_that_it_lacks(table, append_untyped):
    table.add(pa.table({"id": [1], "score": pa.array([1], pa.float32())}))
    append_untyped([{"id": 2, "score": 0.1}])
    with pytest.raises(stagedex.InvalidInputError, match="1700000000.25"):
        append_untyped([{"id": 3, "score": 1700000000.25}])


def test_command_appends_compressed_files_of_different_number_types(cluster, table, tmp_path):
    contents = [encode_json([{"id": key, "price": p}]) for key, p in enumerate([80, 79.99, 5])]
    (tmp_path / "a.jsonl.gz").write_bytes(gzip.compress(contents[0]))
    (tmp_path / "b.jsonl.zst").write_bytes(pa.compress(contents[1], "zstd", asbytes=True))
    (tmp_path / "c.jsonl").write_bytes(contents[2])
    cluster.run_command("append", table.name, str(tmp_path))
    assert read_column(table, "price") == [80, 79.99, 5]


def test_command_appends_files_that_type_a_column_late(cluster, table, tmp_path):
    notes, times = ["2024-01-31", "Meeting notes", None], [None, "2024-01-31", NOON_TEXT]
    for key in range(3):
        row = {"id": key, "note": notes[key], "time": times[key]}
        (tmp_path / f"{key}.jsonl").write_bytes(encode_json([row]))
    cluster.run_command("append", table.name, str(tmp_path))
    assert read_column(table, "note") == notes
    assert read_column(table, "time") == [None, NOON.replace(hour=0), NOON]


def test_declared_schema_overrides_inference(cluster, connection, table):
    types = {"id": "UInt32", "sku": "string", "xy": "vector[2]", "vec": "List(Float64)"}
    options = [f"--column={name}={type_name}" for name, type_name in types.items()]
    cluster.run_command("table", "create", f"{table.name}-command", *options)
    first = connection.open_table(f"{table.name}-command")
    schema = first.describe()["schema"]
    assert schema[2] == {"name": "xy", "type": "vector", "dimension": 2}
    second = connection.create_table(f"{table.name}-dict", schema=types)
    third = connection.create_table(f"{table.name}-list", schema=schema)
    row = {"id": 1, "sku": "2024-01-31", "xy": [3, 4], "vec": [0.1, 0.2]}
    for declared in [first, second, third]:
        assert declared.describe()["version"] == 1
        post_body(cluster, declared, "application/x-ndjson", encode_json([row]))
        assert declared.describe()["schema"] == schema
        query = declared.search([3, 4]).select(list(row)).consistency("strong")
        assert query.to_list() == [{**row, "_distance": 0}]


@pytest.mark.parametrize(
    ("schema", "message"),
    [
        ({"title": "string"}, "the key is missing"),
        ({"id": "Float64"}, "expected an integer or a string"),
        ({"id": "Int64", "v": "vector"}, "needs a dimension"),
        ({"id": "Int64", "v": "vector[0]"}, "dimension 0"),
        ({"id": "Int64", "v": "number"}, 'column "v": type "number"'),
        ({"id": "Int64", "v": "List(" * 50_000}, 'column "v": type'),
        ({"id": "Int64", "_score": "Int64"}, "reserved"),
        ([{"name": "id", "type": "Int64"}] * 2, "occurs twice"),
    ],
)
def test_invalid_schema_creates_no_table(connection, schema, message):
    with pytest.raises(stagedex.InvalidInputError, match=message):
        connection.create_table("invalid-schema", schema=schema)
    assert "invalid-schema" not in connection.list_tables()


def test_errors_have_no_control_characters(cluster, table, tmp_path, capfd):
    escape = "\x1b[2J\x9b"
    table.add([{"id": 1, "time": NOON}])
    with pytest.raises(stagedex.InvalidInputError) as error:
        table.add(pa.table({"id": [2], "time": [escape]}))
    messages = [str(error.value)]
    # The service refuses the first file, and the command the second.
    for name in [f"{escape}.parquet", f"{escape}.txt"]:
        (tmp_path / name).write_text("invalid")
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run_command("append", table.name, str(tmp_path / name))
        messages.append(capfd.readouterr().err.strip())
    assert all(message.isprintable() and "[2J" in message for message in messages), messages


def test_named_range_index_is_never_dropped(table, append_parquet):
    frame = pd.DataFrame({"id": [10, 25]}, index=pd.RangeIndex(1, 3, name="rank"))
    rows = pa.Table.from_pandas(frame)
    with pytest.raises(stagedex.StagedexError, match="RangeIndex"):
        append_parquet(frame.to_parquet())
    with pytest.raises(stagedex.InvalidInputError, match="RangeIndex"):
        table.add(rows)
    append_parquet(frame.to_parquet(index=True))
    assert read_column(table, "rank") == [1, 2]


def test_directory_never_supplies_a_value_that_a_change_omits(cluster, table, tmp_path):
    table.add([{"id": 1, "status": "live", "price": 10}])
    path = tmp_path / "status=pending" / "prices.jsonl"
    path.parent.mkdir()
    path.write_bytes(encode_json([{"id": 1, "price": 12}]))
    cluster.run_command("update", table.name, str(path))
    operation = "update?file_name=status=pending/run=5/prices.jsonl"
    post_body(cluster, table, "application/x-ndjson", path.read_bytes(), operation)
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("upsert", table.name, str(path))
    assert (read_column(table, "status"), read_column(table, "price")) == (["live"], [12])


@pytest.mark.parametrize("row", [{"id": 2}, {"id": 1, "day": None}])
def test_upsert_never_stores_null_for_a_partition(cluster, table, tmp_path, capfd, row):
    table.add([{"id": 1, "day": 5}])
    path = tmp_path / "day=5" / "rows.jsonl"
    path.parent.mkdir()
    path.write_bytes(encode_json([row]))
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("upsert", table.name, path)
    assert "directory day=5" in capfd.readouterr().err
    path.write_bytes(encode_json([{"id": 2, "day": 6}]))
    cluster.run_command("upsert", table.name, path)
    assert read_column(table, "day") == [5, 6]


@pytest.mark.parametrize("pattern", ["*", "*/*", "*/*/*"])
def test_partition_that_arguments_differ_in_needs_a_column(
    cluster, table, tmp_path, capfd, pattern
):
    table.add([{"id": 0, "hour": 0}])
    source = tmp_path / "run=1"
    for day in (5, 6):
        path = source / f"day={day}" / "hour=1" / "rows.jsonl"
        path.parent.mkdir(parents=True)
        path.write_bytes(encode_json([{"id": day}]))
    arguments = sorted(source.glob(pattern))
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("append", table.name, *arguments)
    assert "directory day=" in capfd.readouterr().err
    table.add_column("day", "Int64")
    cluster.run_command("append", table.name, *arguments)
    assert read_column(table, "day") == [None, 5, 6]


@pytest.mark.parametrize("pattern", ["*/data", "*/data/*.jsonl"])
def test_partition_above_an_ordinary_directory_is_stored(cluster, table, tmp_path, pattern):
    for day in (5, 6):
        path = tmp_path / "sales" / f"day={day}" / "data" / "rows.jsonl"
        path.parent.mkdir(parents=True)
        path.write_bytes(encode_json([{"id": day}]))
    cluster.run_command("append", table.name, *sorted((tmp_path / "sales").glob(pattern)))
    assert read_column(table, "day") == [5, 6]


@pytest.mark.parametrize("day_count", [2**31 - 1, -(2**31) + 1])
def test_infinite_date_keeps_its_column_from_widening(table, day_count):
    table.add([{"id": 0, "day": datetime.date(2024, 1, 31)}])
    table.add(pa.table({"id": [1], "day": pa.array([day_count], pa.date32())}))
    with pytest.raises(stagedex.InvalidInputError):
        table.add([{"id": 2, "day": datetime.datetime(2024, 2, 1, 12)}])
    assert table.search().select("day").to_arrow()["day"][1].value == day_count
    assert table.verify()["ok"]


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize("value", [42, 0.5, True, "text", {"a": 1}, datetime.date(2024, 1, 31)])
def test_null_lists_stay_readable_in_any_later_type(table, value, has_index):
    table.add(pa.table({"id": [0], "size": pa.array([None], pa.list_(pa.null()))}))
    if has_index:
        table.create_index(stagedex.ScalarIndex("size")).wait()
    if has_index and isinstance(value, dict):
        with pytest.raises(stagedex.InvalidInputError):
            table.add([{"id": 1, "size": value}])
        return
    table.add([{"id": 1, "size": value}])
    assert read_column(table, "size") == [None, value]
    assert read_column(table, "id", "size IS NULL") == [0]
    if not isinstance(value, dict):
        assert table.search().where("size = ?", value).to_list() == [{"id": 1}]
    assert table.verify()["ok"]


def test_null_lists_are_compacted_and_indexed_as_vectors(table):
    table.add(pa.table({"id": [0, 1], "embedding": pa.array([None, None], pa.list_(pa.null()))}))
    table.add([{"id": 2, "embedding": [0.5, 1.5]}])
    table.delete("id = 0")
    table.create_index(stagedex.VectorIndex("embedding")).wait()
    table.rebuild_indexes(purge=True).wait()
    assert read_column(table, "embedding") == [None, [0.5, 1.5]]


@pytest.mark.parametrize(
    ("column_type", "valid", "invalid"),
    [
        ("Time32(s)", "09:30", "0930"),
        ("Time64(us)", "09:30:00", "093000"),
        ("Time32(s)", 0, -1),
        ("Time32(s)", 86_399, 100_000),
        ("Time32(s)", 86_399, 86_400),
        ("Time64(ns)", 86_400 * 10**9 - 1, 86_400 * 10**9),
        ("Time64(us)", "12:00:59", "12:00:60"),
        ('Timestamp(us, "UTC")', "2016-12-31T23:59:59.60Z", "2016-12-31T23:59:60Z"),
        ("Timestamp(s)", "1960-12-31 23:59:59", "2016-12-31 23:59:60"),
        ('Timestamp(us, "America/New_York")', "2024-11-03T01:30:00", "2024-03-10T02:30:00"),
        ('Timestamp(us, "America/New_York")', "2024-03-10T02:30:00Z", "2024-03-10T02:00:00"),
        ('Timestamp(s, "UTC")', "2024-03-31 03:30:00 CET", "2024-03-31 02:30:00 CET"),
    ],
)
def test_time_that_would_become_another_is_refused(table, append_json, column_type, valid, invalid):
    append_json([{"id": 0}])
    table.add_column("at", column_type)
    append_json([{"id": 1, "at": valid}])
    for append in (append_json, table.add):
        with pytest.raises(stagedex.InvalidInputError):
            append([{"id": 2, "at": invalid}])


def test_partition_that_a_path_leaves_supplies_nothing(cluster, table):
    table.add([{"id": 0, "city": "Ulm"}])
    for key, path in [(1, "city=Bonn/../rows"), (2, "city=Bonn/city=Hof/../rows")]:
        body, operation = encode_json([{"id": key}]), f"append?file_name={path}"
        post_body(cluster, table, "application/x-ndjson", body, operation)
    assert read_column(table, "city") == ["Ulm", None, "Bonn"]


@pytest.mark.skipif(sys.platform != "linux", reason="other systems require UTF-8 in file names")
def test_partition_that_is_not_utf8_is_refused(cluster, table, tmp_path):
    directory = tmp_path / os.fsdecode("city=München".encode("latin-1"))
    directory.mkdir()
    (directory / "rows.jsonl").write_bytes(encode_json([{"id": 1}]))
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("append", table.name, tmp_path)
    assert table.count_rows() == 0


def write_day_files(root, days):
    for day in days:
        path = root / f"day={day}" / "data" / "rows.jsonl"
        path.parent.mkdir(parents=True)
        path.write_bytes(encode_json([{"id": day}]))


def test_partition_is_stored_although_a_pattern_matches_only_one(cluster, table, tmp_path):
    for day in (5, 6):
        write_day_files(tmp_path, [day])
        cluster.run_command("append", table.name, tmp_path / f"day={day}" / "data")
    assert read_column(table, "day") == [5, 6]


@pytest.mark.parametrize(
    "names", [["day=5/data/.", "day=6/data/."], ["day=5/data", "day=5/../day=6/data"]]
)
def test_dot_segment_hides_no_partition(cluster, table, tmp_path, capfd, names):
    table.add([{"id": 0}])
    write_day_files(tmp_path, [5, 6])
    arguments = [f"{tmp_path}/{name}" for name in names]
    for some_argument in arguments:
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run_command("append", table.name, some_argument, *arguments)
        assert "directory day=" in capfd.readouterr().err
    table.add_column("day", "Int64")
    cluster.run_command("append", table.name, *arguments)
    assert read_column(table, "day") == [None, 5, 6]


@pytest.mark.parametrize("pattern", ["*", "**/*.jsonl"])
def test_uncommitted_spark_files_of_a_pattern_are_refused(cluster, table, tmp_path, capfd, pattern):
    write_day_files(tmp_path, [5])
    write_day_files(tmp_path / "_temporary" / "0", [6])
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("append", table.name, *sorted(tmp_path.glob(pattern)))
    assert "uncommitted" in capfd.readouterr().err
    assert table.count_rows() == 0


def test_named_range_level_of_a_multi_index_is_refused(table, append_parquet):
    levels = [{"kind": "range", "name": "year", "start": 2021, "stop": 2023, "step": 1}, "city"]
    rows = pa.table({"id": [1, 2], "city": ["Ulm", "Hof"]})
    rows = rows.replace_schema_metadata({"pandas": json.dumps({"index_columns": levels})})
    sink = pa.BufferOutputStream()
    pq.write_table(rows, sink)
    with pytest.raises(stagedex.StagedexError, match='"year" is a pandas RangeIndex'):
        append_parquet(sink.getvalue().to_pybytes())


@pytest.mark.parametrize(
    "value",
    [
        pd.Timestamp(np.datetime64("-0043-03-15", "s")),
        pd.Timestamp(np.datetime64("12024-01-01", "s")),
        pd.Timedelta(np.timedelta64(10**15, "s")),
    ],
    ids=["early", "late", "long"],
)
def test_pandas_time_beyond_the_standard_library_is_refused(table, value):
    with pytest.raises(stagedex.InvalidInputError, match="cannot be stored exactly"):
        table.add([{"id": 1, "time": value}])


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("seconds", [86_400, -1])
def test_time_outside_a_day_is_neither_stored_nor_converted(table, seconds, is_nested):
    times = pa.array([0, seconds * 10**6]).view(pa.time64("us"))
    times = pa.ListArray.from_arrays([0, 1, 2], times) if is_nested else times
    rows = pa.table({"id": [1, 2], "at": times})
    with pytest.raises(stagedex.InvalidInputError, match='row 1, column "at"'):
        table.add(rows)
    # Earlier releases stored such rows.
    for convert in (convert_to_list, convert_to_pandas, convert_to_polars):
        with pytest.raises(ValueError, match="to_arrow"):
            convert(rows)


@pytest.mark.parametrize(
    "invalid_days", [list("abcdefgh"), ["2024-02-30", "2024-02-31", "2024-1-2"]]
)
def test_restored_index_with_other_text_filters_widened_dates(table, invalid_days):
    days = [f"2024-0{month}-0{day}" for month in (1, 2, 3) for day in (1, 2)]
    rows = [{"id": key, "day": day} for key, day in enumerate(days)]
    intact_version = table.add(rows)["version"]
    table.add([{"id": 100, "day": day} for day in invalid_days])
    table.create_index(stagedex.ScalarIndex("day")).wait()
    indexed_version = table.describe()["version"]
    table.restore(intact_version)
    table.restore(indexed_version, indexes_only=True)
    table.add([{"id": 6, "day": "2024-04-01T12:00:00"}])
    for key, day in enumerate(days):
        for operator, keys in [("=", [key]), ("<", range(key)), (">", range(key + 1, 7))]:
            rows = table.search().where(f"day {operator} '{day}'").to_list()
            assert [row["id"] for row in rows] == list(keys), (operator, day)


def test_results_keep_the_time_of_a_date64(table):
    days = pa.array([86_400_001, -1, 86_400_000, None]).view(pa.date64())
    lists = pa.ListArray.from_arrays(range(5), days)
    table.add(pa.table({"id": range(4), "day": days, "days": lists}))
    expected = [
        datetime.datetime(1970, 1, 2, 0, 0, 0, 1000),
        datetime.datetime(1969, 12, 31, 23, 59, 59, 999_000),
        datetime.date(1970, 1, 2),
        None,
    ]
    assert read_column(table, "day") == expected
    assert read_column(table, "days") == [[day] for day in expected]
    assert table.search().select("day").to_pandas()["day"].tolist() == expected
