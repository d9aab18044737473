"""Imports of Parquet objects that pyarrow wrote."""

import json
import subprocess
from functools import partial

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex
from harness import fetch_text, start_cluster


@pytest.fixture
def write_object(cluster, table):
    """Return a function that writes rows below the table's own prefix, and returns their URL."""
    store = cluster.open_store()

    def write(name, rows, **options):
        path = f"stagedex/incoming/{table.name}/{name}"
        pq.write_table(rows, path, filesystem=store, **options)
        return f"s3://{path}"

    return write


def create_rows(keys):
    return pa.table(
        {
            "id": list(keys),
            "title": [f"title {key % 7}" for key in keys],
            "vector": [[float(key), 0.5] for key in keys],
        }
    )


def write_with_duckdb(rows, options, path):
    duckdb.from_arrow(rows).query("rows", f"COPY rows TO '{path}' (FORMAT parquet, {options})")


def test_objects_of_any_codec_and_name_are_one_version(table, write_object):
    codecs = ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]
    for index, codec in enumerate(codecs):
        rows = create_rows(range(index * 1000, (index + 1) * 1000))
        write_object(f"day={index}/a b%2F+é.parquet", rows, compression=codec, row_group_size=300)
    source = f"s3://stagedex/incoming/{table.name}/"

    job = table.import_parquet(source, idempotency_key="nightly")
    status = job.wait()
    assert (status["committed_version"], status["row_count"]) == (2, 6000)
    rows = table.search().select("title", "vector").limit(10_000).to_list()
    assert rows == create_rows(range(6000)).to_pylist()
    rows = table.search().where("day = ?", 4).limit(10_000).to_list()
    assert [row["id"] for row in rows] == list(range(4000, 5000))

    assert table.import_parquet(source, idempotency_key="nightly").build_id == job.build_id
    with pytest.raises(stagedex.ConflictError):
        table.import_parquet(source + "day=0", idempotency_key="nightly")
    assert table.count_rows() == 6000


def test_files_of_each_writer_load_alike(cluster, table, tmp_path):
    rows = create_rows(range(3000))
    titles = rows["title"].dictionary_encode()
    delta_options = {"use_dictionary": False, "column_encoding": {"title": "DELTA_BYTE_ARRAY"}}
    writers = [
        lambda path: pq.write_table(rows.set_column(1, "title", titles), path),
        lambda path: pq.write_table(rows, path, data_page_version="2.0", data_page_size=999),
        lambda path: pq.write_table(rows, path, data_page_size=999, **delta_options),
        lambda path: rows.to_pandas().sample(frac=1, random_state=1).to_parquet(path),
    ]
    for codec in ["uncompressed", "snappy", "gzip", "brotli", "lz4", "zstd"]:
        writers.append(partial(pl.DataFrame(rows).write_parquet, compression=codec))
        for version in ["V1", "V2"]:
            options = f"COMPRESSION {codec}, PARQUET_VERSION {version}"
            writers.append(partial(write_with_duckdb, rows, options))
    for index, write_file in enumerate(writers):
        write_file(tmp_path / f"{index}.parquet")
    pq.write_table(rows.slice(0, 0), tmp_path / "no-rows.parquet")
    (tmp_path / "_SUCCESS").touch()
    for path in tmp_path.iterdir():
        key = f"stagedex/incoming/{table.name}/{path.name}"
        with cluster.open_store().open_output_stream(key) as stream:
            stream.write(path.read_bytes())

    expected = [row for row in rows.to_pylist() for _ in writers]
    for source in [str(tmp_path), f"s3://stagedex/incoming/{table.name}/"]:
        table.restore(1)
        cluster.run_command("append", table.name, source)
        query = table.search().select("title", "vector").consistency("strong")
        assert query.limit(100_000).to_list() == expected


def test_one_object_without_an_extension_extends_a_table(table, write_object):
    table.add(create_rows([0]))
    source = write_object("000000_0", create_rows([1, 2]).select(["vector", "title", "id"]))
    with pytest.raises(stagedex.BuildError, match="ignore_extensions"):
        table.import_parquet(source).wait()
    table.import_parquet(source, ignore_extensions=True).wait()
    rows = table.search().select("title", "vector").to_list()
    assert rows == create_rows(range(3)).to_pylist()


def test_delta_table_is_refused(table, write_object):
    source = write_object("replaced.parquet", create_rows([1])).removesuffix("replaced.parquet")
    write_object("_delta_log/0.checkpoint.parquet", create_rows([2]))
    with pytest.raises(stagedex.BuildError, match="Delta Lake"):
        table.import_parquet(source).wait()
    assert table.describe()["version"] == 1


@pytest.fixture(params=["append", "import"])
def source_root(request, table, tmp_path):
    """Return a local directory or a prefix, to which `write_file` writes."""
    return tmp_path if request.param == "append" else f"s3://stagedex/incoming/{table.name}"


@pytest.fixture
def write_file(tmp_path, write_object):
    def write(name, rows):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(rows, tmp_path / name)
        write_object(name, rows)

    return write


@pytest.mark.parametrize("log_name", ["_delta_log", ".hoodie"])
def test_part_of_a_delta_table_is_refused(cluster, table, source_root, write_file, capfd, log_name):
    write_file("sales/year=1/01/replaced.parquet", create_rows([1]))
    write_file(f"sales/{log_name}/0.checkpoint.parquet", create_rows([2]))
    for path in ["year=1", "year=1/01/", "year=1/01/replaced.parquet"]:
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run_command("append", table.name, f"{source_root}/sales/{path}")
        assert f"{log_name} marks" in capfd.readouterr().err


def test_partitions_are_below_the_source(cluster, table, source_root, write_file, capfd):
    def append_path(path):
        cluster.run_command("append", table.name, f"{source_root}/run=5/{path}")

    write_file("first/day=1/a.parquet", pa.table({"id": [1]}))
    write_file("run=5/later/day=2/region=eu/a.parquet", pa.table({"id": [2]}))
    cluster.run_command("append", table.name, f"{source_root}/first")
    assert [column["name"] for column in table.describe()["schema"]] == ["id", "day"]
    with pytest.raises(subprocess.CalledProcessError):
        append_path("later")
    assert "directory region=eu" in capfd.readouterr().err
    append_path("later/day=2/region=eu/")
    append_path("later/day=2/region=eu/a.parquet")
    rows = table.search().select("day").consistency("strong").to_list()
    assert rows == [{"id": 1, "day": 1}, {"id": 2, "day": 2}, {"id": 2, "day": 2}]


def test_first_append_of_a_partition_creates_its_column(cluster, table, source_root, write_file):
    write_file("run=5/sales/day=1/a.parquet", pa.table({"id": [1]}))
    cluster.run_command("append", table.name, f"{source_root}/run=5/sales/day=1/")
    assert [column["name"] for column in table.describe()["schema"]] == ["id", "day", "run"]
    rows = table.search().select("day", "run").consistency("strong").to_list()
    assert rows == [{"id": 1, "day": 1, "run": 5}]


def test_source_that_is_an_object_and_a_prefix_is_refused(table, write_object):
    write_object("products.parquet/part-0.parquet", create_rows([1]))
    source = write_object("products.parquet", create_rows([2]))
    with pytest.raises(stagedex.BuildError, match="both an object and a prefix"):
        table.import_parquet(source).wait()


def test_invalid_vector_is_located_by_its_row_in_the_object(cluster, table, write_object):
    vectors = [[1.0, float("nan") if row == 750 else 2.0] for row in range(1000)]
    rows = pa.table({"id": range(1000), "vector": vectors})
    source = write_object("rows.parquet", rows, row_group_size=100)
    job = table.import_parquet(source)
    with pytest.raises(stagedex.BuildError, match=r'rows\.parquet: row 750, column "vector"'):
        job.wait()
    assert table.describe()["version"] == 1
    url = f"{cluster.list_urls()[0]}/v1/tables/{table.name}/builds/{job.build_id}/timeline"
    outcomes = [attempt["outcome"] for attempt in json.loads(fetch_text(url))["attempts"]]
    assert outcomes.count("failed") == 1


def test_large_pages_are_imported_or_refused_within_the_memory_limit(tmp_path):
    sizes = ["--workers=1", "--worker-threads=2", "--memory-limit=256MiB", "--cache-size=256MiB"]
    with start_cluster(tmp_path, "--import-prefixes=s3://stagedex/in", sizes=sizes) as cluster:
        table = cluster.connect().create_table("large", auto_index=False)
        elements = np.random.default_rng(1).random(20_000 * 2048, np.float32)
        vectors = pa.FixedSizeListArray.from_arrays(elements, 2048)
        rows = pa.table({"id": range(len(vectors)), "vector": vectors})

        def import_rows(page_mib):
            options = {"data_page_size": page_mib << 20, "use_dictionary": False}
            pq.write_table(
                rows, "stagedex/in/a.parquet", filesystem=cluster.open_store(), **options
            )
            return table.import_parquet("s3://stagedex/in/").wait()

        assert import_rows(20)["row_count"] == len(rows)
        with pytest.raises(stagedex.BuildError, match=r"a\.parquet: its pages .* --memory-limit"):
            import_rows(120)
        usage = fetch_text(cluster.list_processes("worker")[0]["metrics_url"] + "/metrics.json")
        assert json.loads(usage)["peak_memory_bytes"] <= 256 << 20
