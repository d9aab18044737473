"""Imports that replace or upsert rows."""

import itertools
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from stagedex import BuildError, InvalidInputError, ScalarIndex, TextIndex, VectorIndex


def create_rows(keys, revision):
    return pa.table(
        {
            "id": pa.array(keys, pa.int64()),
            "title": pa.array([f"item revision{revision}"] * len(keys), pa.string()),
            "revision": pa.array([revision] * len(keys), pa.int64()),
            "embedding": pa.array([[key, 1] for key in keys], pa.list_(pa.float32(), 2)),
        }
    )


def read_revisions(query):
    return [(row["id"], row["revision"]) for row in query.select("revision").limit(10**5).to_list()]


def fill_table(table):
    table.add(create_rows(range(1000), 0))
    table.create_index(VectorIndex("embedding"), TextIndex("title"), ScalarIndex("revision")).wait()


def replace_rows(table, source, **options):
    since_version = table.describe()["version"]
    return table.import_parquet(source, mode="replace", since_version=since_version, **options)


def test_readers_see_the_old_or_the_new_rows_and_never_a_mixture(table, write_source):
    fill_table(table)
    source = write_source(create_rows(range(500, 1200), 1), create_rows(range(1200, 2000), 1))
    old, new = [(key, 0) for key in range(1000)], [(key, 1) for key in range(500, 2000)]
    queries = [table.search(), table.search("item"), table.search().where("revision >= 0")]
    queries.append(table.search([0, 1]).nprobes(10_000))
    with ThreadPoolExecutor(1) as executor:
        job = replace_rows(table, source)
        result = executor.submit(job.wait)
        while not result.done():
            for query in queries:
                assert sorted(read_revisions(query)) in (old, new)
    assert (result.result()["committed_version"], result.result()["row_count"]) == (4, 1500)
    for query in queries:
        assert sorted(read_revisions(query)) == new
        assert query.execute().flat_scan_row_count == 0
    assert set(table.search().execute().indexes.values()) == {job.build_id}
    assert table.list_versions()[-1]["operation"] == "replace"
    assert table.verify()["ok"]

    table.upsert(create_rows([500], 2))
    assert read_revisions(table.search().where("id = 500")) == [(500, 2)]
    table.restore(3, indexes_only=True)
    assert len(read_revisions(table.search("item"))) == 1500
    table.restore(3)
    assert read_revisions(table.search()) == old


def test_replace_never_undoes_a_later_write(table, write_source):
    fill_table(table)
    source = write_source(create_rows(range(10), 1))
    version = table.update([{"id": 1, "revision": 7}])["version"]
    job = table.import_parquet(source, mode="replace", since_version=version - 1)
    for attempt in (lambda: job, job.retry):
        with pytest.raises(BuildError, match=f"version {version} wrote rows") as failure:
            attempt().wait()
        assert failure.value.status["state"] == "conflict"
    # A compaction, a delete of no rows and a skipped upsert are not writes.
    table.rebuild_indexes(purge=True).wait()
    table.delete("id < 0")
    assert table.upsert(create_rows([1], 6), if_greater="revision")["row_count"] == 0
    table.import_parquet(source, mode="replace", since_version=version).wait()
    assert table.count_rows() == 10


@pytest.mark.parametrize("if_greater", [None, "revision"])
def test_replace_needs_since_version_after_a_write(table, write_source, if_greater):
    source, options = write_source(create_rows([1, 2], 1)), {"if_greater": if_greater}
    writes = [
        lambda: table.add(create_rows([3], 2)),
        lambda: table.delete("id = 1"),
        lambda: table.restore(2),
    ]
    for write in writes:
        # Neither a build, a restore of indexes nor a delete of no rows is a write.
        table.import_parquet(source, mode="replace").wait()
        version = table.create_index(TextIndex("title")).wait()["committed_version"]
        table.restore(version, indexes_only=True)
        table.delete("id < 0")
        table.import_parquet(source, mode="replace", **options).wait()
        replace_rows(table, source).wait()
        write()
        version = table.describe()["version"]
        with pytest.raises(InvalidInputError, match=f"version {version} .*stagedex table show"):
            table.import_parquet(source, mode="replace", **options)
        assert table.describe()["version"] == version
        replace_rows(table, source, **options).wait()
        replace_rows(table, source).wait()


def test_replace_refuses_a_source_without_rows_or_without_a_stored_column(table, write_source):
    fill_table(table)
    table.add_column("stock", "Int64")
    rows = create_rows(range(10), 1)
    with pytest.raises(BuildError, match="has no row"):
        replace_rows(table, write_source(rows.slice(0, 0))).wait()
    with pytest.raises(BuildError, match="title"):
        replace_rows(table, write_source(rows.drop_columns("title"))).wait()
    table.update([{"id": 999, "stock": 5}])
    with pytest.raises(BuildError, match='lacks column "stock"'):
        replace_rows(table, write_source(rows)).wait()
    assert table.count_rows() == 1000

    cleared = rows.append_column("stock", pa.nulls(10, pa.int64()))
    replace_rows(table, write_source(cleared)).wait()
    table.update([{"id": 1, "stock": 5}])
    table.update([{"id": 1, "stock": None}])
    assert replace_rows(table, write_source(rows)).wait()["row_count"] == 10


def test_replace_fills_an_empty_table_and_its_indexes(table, write_source):
    table.create_index(VectorIndex("embedding"), TextIndex("title")).wait()
    table.import_parquet(write_source(create_rows(range(100), 1)), mode="replace").wait()
    result = table.search([7, 1]).text("item").limit(1).execute()
    assert result.flat_scan_row_count == 0
    assert table.verify()["ok"]


def test_invalid_options_are_refused(table, write_source):
    source = write_source(create_rows([1], 1))
    for options, message in [
        ({"mode": "merge"}, "unknown variant"),
        ({"if_greater": "revision"}, "if_greater is supported only"),
        ({"mode": "upsert", "publish": "manual"}, "cannot be staged"),
        ({"since_version": 1}, "since_version requires"),
        ({"mode": "replace", "since_version": 2}, "latest version 1"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            table.import_parquet(source, **options)


def test_night_on_the_command_line(cluster, table, write_source, tmp_path):
    fill_table(table)
    source, path = write_source(create_rows(range(900), 1)), tmp_path / "queries.jsonl"
    command = ["import", table.name, source, "--mode=replace"]
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_command(*command, "--since-version=1")
    assert failure.value.returncode == 3
    flags = ["--since-version=3", "--publish=manual", "--json"]
    build_id = json.loads(cluster.run_command(*command, *flags))["build_id"]
    assert read_revisions(table.search().staged_build(build_id)) == [(key, 1) for key in range(900)]
    path.write_text('{"vector": [5.25, 1]}\n{"vector": [990, 1]}\n')
    output = cluster.run_command("build", "compare", table.name, build_id, str(path), "--json")
    assert json.loads(output)["lowest_overlaps"] == [{"line": 2, "overlap": 0.0}]
    assert table.count_rows() == 1000
    cluster.run_command("build", "publish", table.name, build_id)
    assert table.search("revision1").consistency("strong").execute().rows.num_rows == 10
    assert "Imported 900 rows" in cluster.run_command(*command)


@pytest.mark.parametrize("if_greater", [None, "revision"])
@pytest.mark.parametrize("key_type", [pa.int64(), pa.string()])
def test_upsert_equals_a_series_of_upserts(table, write_source, if_greater, key_type):
    generator, expected = random.Random(1), {}

    def create_part(keys, is_stored=False):
        revisions = [generator.randrange(4) for _ in keys]
        part = create_rows(keys, 0).set_column(2, "revision", [revisions])
        part = part.set_column(1, "title", [[f"item {generator.random()}" for _ in keys]])
        part = part.set_column(0, "id", part["id"].cast(key_type))
        for row in part.select(["id", "title", "revision"]).to_pylist():
            old = expected.get(row["id"])
            if is_stored or not (if_greater and old and old["revision"] >= row["revision"]):
                expected[row["id"]] = row
        return part

    for start in (0, 500, 5000):
        table.add(create_part(range(start, start + 500), is_stored=True))
    table.create_index(VectorIndex("embedding"), TextIndex("title")).wait()
    stored = dict(expected)
    parts = [create_part(generator.choices(range(300, 1500), k=700)) for _ in range(3)]
    status = table.import_parquet(write_source(*parts), mode="upsert", if_greater=if_greater).wait()
    assert status["row_count"] == sum(stored.get(key) != row for key, row in expected.items())
    for query in (table.search(), table.search("item")):
        rows = query.select("title", "revision").limit(10**4).to_arrow()
        rows = rows.select(["id", "title", "revision"]).sort_by("id").to_pylist()
        assert rows == [expected[key] for key in sorted(expected)]
    assert table.list_versions()[-1]["operation"] == "upsert"
    assert table.verify()["ok"]


def test_upsert_keeps_the_greater_rows_of_concurrent_writers(cluster, connection, write_source):
    table = connection.create_table("upserted-during-writes")
    fill_table(table)
    source, expected = write_source(create_rows(range(2000), 1)), dict.fromkeys(range(2000), 1)
    flags = ["--mode=upsert", "--if-greater=revision"]
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(cluster.run_command, "import", table.name, source, *flags)
        for revision in itertools.count(2):
            keys = [revision * 7 % 2000, revision * 13 % 2000]
            table.upsert(create_rows(sorted(set(keys)), revision))
            expected |= dict.fromkeys(keys, revision)
            if result.done():
                break
    assert "Imported" in result.result()
    assert read_revisions(table.search().consistency("strong")) == sorted(expected.items())
    assert table.verify()["ok"]


def test_upsert_refuses_to_erase_a_value_or_to_compare_a_null(table, write_source):
    assert table.import_parquet(write_source(create_rows([1, 2], 1)), mode="upsert").wait()
    table.add_column("stock", "Int64")
    table.update([{"id": 2, "stock": 5}])
    table.import_parquet(write_source(create_rows([1, 3], 2)), mode="upsert").wait()
    for options, message in [
        ({}, 'lacks column "stock"'),
        ({"if_greater": "stock"}, "null, NaN or omitted"),
        ({"if_greater": "embedding"}, "numbers, times or strings"),
        ({"if_greater": "unknown"}, "unknown"),
    ]:
        job = table.import_parquet(write_source(create_rows([2], 3)), mode="upsert", **options)
        with pytest.raises(BuildError, match=message):
            job.wait()
    with_stock = create_rows([3], 3).append_column("stock", [[7]])
    job = table.import_parquet(write_source(with_stock, create_rows([2], 3)), mode="upsert")
    with pytest.raises(BuildError, match='lacks column "stock"'):
        job.wait()
    assert read_revisions(table.search()) == [(1, 2), (2, 1), (3, 2)]
