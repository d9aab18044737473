"""Queries, builds and table management."""

import datetime
import decimal
import math

import numpy as np
import pytest
import stagedex
from harness import READ_API_KEY, pause_processes
from stagedex import ScalarIndex, TextIndex, VectorIndex

TEXTS = [
    "it's",
    "' OR 1 = 1 --",
    "''",
    "\\",
    "\\' OR id > 0 --",
    'a "quoted" ? /* word */',
    "%_",
    "line\nbreak\x00",
    "<b>é🙂</b>",
    "",
]


def list_ids(query):
    return query.to_arrow()["id"].to_pylist()


@pytest.mark.parametrize("is_indexed", [False, True])
def test_query_kinds(products, is_indexed):
    if is_indexed:
        indexes = [VectorIndex("embedding"), TextIndex("title"), ScalarIndex("category")]
        products.create_index(*indexes).wait()
    nearest = products.search(np.array([10.1, 1], "f4")).exhaustive().limit(3)
    assert list_ids(nearest) == [10, 11, 9]
    assert nearest.to_list()[1]["_distance"] == pytest.approx(0.81, rel=1e-4)
    assert list_ids(nearest.where("category = ? OR id = ?", 0, 10).where("id > 9")) == [10, 12, 15]
    assert list_ids(products.search([50, 1]).limit(1)) == [50]
    assert list_ids(products.search("hat").where("id < 10")) == [2, 6]
    assert list_ids(products.search().phrase("red shoes").where("id < 8")) == [0, 4]
    assert list_ids(products.search([2, 1]).text("hat").where("id < 6").limit(1)) == [2]
    rows = products.search().select("title", "category").limit(1).to_list()
    assert rows == [{"id": 0, "title": "red shoes", "category": 0}]
    result = products.search("hat").execute()
    assert result.flat_scan_row_count == (0 if is_indexed else 200)
    assert len(result.indexes) == (3 if is_indexed else 0)


def test_offset_and_profile_work_in_the_client_and_the_command_line(cluster, products):
    products.create_index(VectorIndex("embedding", name="vectors")).wait()
    query = products.search([10.1, 1]).candidate_count(20).offset(1).limit(2)
    assert list_ids(query) == [11, 9]
    assert query.execute().profile is None
    profile = query.profile().execute().profile
    assert (profile["plan"]["vector_index"], profile["plan"]["candidate_count"]) == ("vectors", 20)
    assert "vector_index" in [step["name"] for step in profile["steps"]]
    flags = ["--vector=10.1,1", "--candidate-count=20", "--offset=1", "--limit=1", "--profile"]
    output = cluster.run_command("query", products.name, *flags)
    assert output.splitlines()[1].split()[0] == "11"
    assert 'candidate count 20, shard count 1, indexes ["vectors"]' in output


@pytest.mark.parametrize("is_indexed", [False, True])
def test_filters_on_lists(table, is_indexed):
    table.add([{"id": 0, "tags": ["new", "sale"]}, {"id": 1, "tags": ["sale"]}, {"id": 2}])
    if is_indexed:
        table.create_index(ScalarIndex("tags")).wait()
    table.add([{"id": 3, "tags": []}, {"id": 4, "tags": ["it's", "new"]}])
    query = table.search()
    assert list_ids(query.where("array_has(tags, ?)", "new")) == [0, 4]
    assert list_ids(query.where("NOT array_has(tags, ?)", "new")) == [1, 3]
    assert list_ids(query.where("array_has_any(tags, ?)", ["it's", "sale"])) == [0, 1, 4]
    assert list_ids(query.where("array_has_any(tags, ?)", ["sale"])) == [0, 1]
    assert list_ids(query.where("array_has_any(tags, ?)", [])) == []
    assert list_ids(query.where("array_has_all(tags, ['new', 'sale'])")) == [0]
    assert table.delete("array_has(tags, 'sale')")["row_count"] == 2


def test_coordinator_forwards_queries(cluster, products):
    table = cluster.connect(cluster.list_urls("coordinator")).open_table(products.name)
    expected = products.search("hat").select("title").to_arrow()
    assert table.search("hat").select("title").to_arrow() == expected


def test_build_shows_progress_and_replaces_the_command_lines_indexes(cluster, products, capsys):
    cluster.run_command("build", products.name, "--vector=embedding", "--text=title")
    job = products.create_index(
        VectorIndex("embedding", metric="dot", quantizer="pq"), TextIndex(["title"])
    )
    status = job.wait(progress=True)
    assert "100%" in capsys.readouterr().err
    assert status["committed_version"] == 4
    assert job.status()["state"] == job.cancel()["state"] == "committed"
    expected = {"embedding_vector": job.build_id, "title_text": job.build_id}
    assert products.search("hat").execute().indexes == expected
    assert products.verify() == {"ok": True, "version": 4, "errors": []}


def test_build_times_out_and_is_cancelled_and_retried(cluster, products):
    with pause_processes(cluster.list_processes("worker")):
        job = products.create_index(TextIndex("title"))
        with pytest.raises(TimeoutError):
            job.wait(timeout=0.1)
        assert products.get_build(job.build_id).status()["state"] == "running"
        assert job.cancel()["state"] == "aborted"
    with pytest.raises(stagedex.BuildError, match="aborted") as error:
        job.wait()
    assert error.value.status["build_id"] == job.build_id
    assert job.retry().wait()["committed_version"] == 3


def test_versions_are_read_and_restored(products):
    assert products.delete("category IN ?", [0, 1]) == {
        "version": 3,
        "row_count": 134,
        "sequence": 0,
    }
    assert list_ids(products.search().limit(2)) == [2, 5]
    assert list_ids(products.search().version(2).limit(2)) == [0, 1]
    assert products.restore(2) == 4
    assert products.count_rows() == 200
    operations = [version["operation"] for version in products.list_versions()]
    assert operations == ["create", "append", "delete", "restore"]


def test_values_stay_text_in_filters(table):
    table.add({"id": index, "it's ?": text} for index, text in enumerate(TEXTS))
    for index, text in enumerate(TEXTS):
        query = table.search().where('"it\'s ?" = ? -- why?', text).where("id >= ?", -1)
        assert query.select("it's ?").to_list() == [{"id": index, "it's ?": text}]
    assert table.delete('"it\'s ?" IN ?', TEXTS[1:3])["row_count"] == 2
    assert list_ids(table.search('"quoted" AND -word:*')) == [5]


def test_lists_of_strings_are_searched_with_and_without_an_index(table):
    table.add([{"id": 1, "tags": ["dark red", "shoes"]}, {"id": 2, "tags": ["red shoes"]}])
    assert list_ids(table.search().phrase("red shoes", columns="tags")) == [2]
    table.create_index(TextIndex("tags")).wait()
    table.add([{"id": 3, "tags": [None, "old red shoes"]}, {"id": 4}, {"id": 5, "tags": []}])
    assert list_ids(table.search().phrase("red shoes")) == [2, 3]
    assert sorted(list_ids(table.search("shoes"))) == [1, 2, 3]


def test_values_of_other_types_are_bound(table):
    time = datetime.datetime(2026, 1, 2, 3, 4, 5, 6, datetime.UTC)
    values = [np.int64(-1), 1e-7, True, time, time.date(), decimal.Decimal("1.10")]
    row = {f"column{index}": value for index, value in enumerate(values)}
    table.add([{"id": 1, **row}, {"id": 2}])
    for name, value in row.items():
        assert list_ids(table.search().where(f"{name} = ?", value)) == [1], name
    assert list_ids(table.search().where("id IN ?", np.array([2, 3]))) == [2]


@pytest.mark.parametrize("name", ["a/b?c=d#e", "../cluster", "100%25 é🙂", "<b>", " "])
def test_table_name_stays_text(connection, name):
    connection.create_table(name).add([{"id": 1}])
    assert name in connection.list_tables()
    assert connection.open_table(name).search().to_list() == [{"id": 1}]
    connection.drop_table(name)
    with pytest.raises(stagedex.NotFoundError):
        connection.open_table(name)


def test_existing_table_is_opened_only_on_request(connection, products):
    assert connection.create_table(products.name, exist_ok=True).count_rows() == 200
    for options in [{}, {"exist_ok": True, "key": "title"}]:
        with pytest.raises(stagedex.ConflictError):
            connection.create_table(products.name, **options)


@pytest.mark.parametrize(
    ("create_query", "message"),
    [
        (lambda table: table.search([1, math.nan]), "vector"),
        (lambda table: table.search(np.zeros((1, 2))), "vector"),
        (lambda table: table.search([1, 2, 3]), "vector"),
        (lambda table: table.search().limit(0), "limit"),
        (lambda table: table.search().select("color"), "color"),
        (lambda table: table.search().where("id = ?"), "1 placeholders"),
        (lambda table: table.search().where("id = ?", math.nan), "nan"),
        (lambda table: table.search().where("id = ?", b"1"), "b'1'"),
    ],
)
def test_invalid_query_names_the_parameter(products, create_query, message):
    with pytest.raises(stagedex.InvalidInputError, match=message):
        create_query(products).to_arrow()


def test_keys_are_checked(cluster, products):
    table = cluster.connect(api_key=READ_API_KEY).open_table(products.name)
    assert list_ids(table.search().limit(1)) == [0]
    with pytest.raises(stagedex.AuthenticationError, match="read-only"):
        table.add([{"id": 1000}])
    with pytest.raises(stagedex.AuthenticationError):
        cluster.connect(api_key="wrong").list_tables()
    with pytest.raises(stagedex.InvalidInputError, match="api_key") as error:
        cluster.connect(api_key="secret\r\nHost: a")
    assert "secret" not in str(error.value)


@pytest.mark.parametrize(
    ("index", "cause"),
    [
        (stagedex.VectorIndex("embeding"), "does not exist"),
        (stagedex.VectorIndex("title"), "not a vector column"),
        (stagedex.TextIndex("embedding"), "not a string column"),
        (stagedex.ScalarIndex("embedding"), "does not support"),
    ],
)
def test_first_rows_must_fit_the_indexes_of_an_empty_table(table, index, cause):
    table.create_index(index).wait()
    for write_rows in (table.add, table.upsert):
        with pytest.raises(stagedex.InvalidInputError, match=f"first rows do not fit.*{cause}"):
            write_rows([{"id": 1, "title": "red", "embedding": [1.0, 0.5]}])
    assert (table.describe()["version"], table.describe()["schema"]) == (2, [])


def test_indexes_of_a_table_without_rows_serve_later_rows(table):
    indexes = [
        stagedex.VectorIndex("embedding", partition_count=4),
        stagedex.TextIndex("title"),
        stagedex.ScalarIndex("id"),
    ]
    for key in (1, 2):
        table.create_index(*indexes).wait()
        table.add([{"id": key, "title": "red", "embedding": [1.0, 0.5]}])
        rows = table.search([1, 0]).text("red").where("id > 0").to_list()
        assert [row["id"] for row in rows] == [key]
        table.delete("id > 0")
