"""Which files of a directory appends and imports load, and the types of its partitions."""

import json
import subprocess

import duckdb
import pyarrow as pa
import pytest
from harness import IMPORT_PREFIX, encode_parquet
from harness.proxies import create_store_error

from inputs.test_input_types import read_column

NULL = "__HIVE_DEFAULT_PARTITION__"
UUID = "b83340f3-b98a-4207-a257-a6225a19cd02"
TABLE_MARKERS = {
    "_delta_log/0.json": "Delta Lake",
    ".hoodie/hoodie.properties": "Hudi",
    ".hoodie_partition_metadata": "Hudi",
    "_spark_metadata/0": "Structured Streaming",
    f"metadata/00002-{UUID}.metadata.json": "Iceberg",
    "metadata/v3.gz.metadata.json": "Iceberg",
    f"metadata/{UUID}-m0.avro": "Iceberg",
}
JOB_MARKERS = {
    "_temporary/0/_temporary/attempt_1/part-1.parquet": "job of Spark or Hadoop",
    f".spark-staging-{UUID}/day=1/part-1.parquet": "job of Spark",
    "__magic/job-1/task_1.pendingset": "magic committer",
    f"__magic_job-{UUID}/task_1.pendingset": "magic committer",
    ".hive-staging_hive_2024-01-31_12-00-00_1-1/-ext-10000/000001_0": "job of Hive",
    "_SCRATCH0.5127/day=1/part-m-00001": "HCatalog",
    ".distcp.tmp.attempt_1_0001_m_000001_0": "DistCp",
}


class Source:
    """A local directory or a prefix of the store."""

    def __init__(self, cluster, table, directory, capfd):
        self.cluster, self.table, self.directory, self.capfd = cluster, table, directory, capfd
        self.root = directory or f"s3://stagedex/incoming/{table.name}"

    def write_file(self, name, content=b"{}"):
        if self.directory:
            (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
            (self.directory / name).write_bytes(content)
            return
        path = f"{self.root.removeprefix('s3://')}/{name}"
        with self.cluster.open_store().open_output_stream(path, compression=None) as stream:
            stream.write(content)

    def write_row(self, name, key):
        self.write_file(name, encode_parquet(pa.table({"id": [key]})))

    def append_path(self, path):
        """Return the keys of the table afterwards."""
        self.cluster.run_command("append", self.table.name, f"{self.root}/{path}")
        return [row["id"] for row in self.table.search().consistency("strong").limit(99).to_list()]

    def assert_refused(self, path, expected):
        with pytest.raises(subprocess.CalledProcessError):
            self.append_path(path)
        assert expected in self.capfd.readouterr().err


@pytest.fixture(params=["append", "import"])
def source(request, cluster, table, tmp_path, capfd):
    return Source(cluster, table, tmp_path if request.param == "append" else None, capfd)


@pytest.mark.parametrize(("marker", "writer"), (TABLE_MARKERS | JOB_MARKERS).items())
def test_marker_below_or_above_the_argument_is_refused(source, table, marker, writer):
    source.write_row("sales/day=1/part-0.parquet", 1)
    source.write_file("sales/_SUCCESS", b"")
    source.write_file(f"sales/{marker}")
    for path in ["", "sales", "sales/day=1/", "sales/day=1/part-0.parquet"]:
        source.assert_refused(path, writer)
    assert table.count_rows() == 0


def test_data_directory_of_an_iceberg_table_is_refused(source):
    source.write_row(f"sales/data/00000-0-{UUID}.parquet", 1)
    source.write_file(f"sales/metadata/00002-{UUID}.metadata.json")
    source.assert_refused("sales/data", "sales/metadata marks a table of Iceberg")


@pytest.mark.parametrize("name", ["base_0000005_v0000009", "delta_0000006_0000006_0000"])
def test_hive_acid_directory_is_refused(source, name):
    source.write_row(f"sales/{name}/000000_0.parquet", 1)
    for path in ["sales", f"sales/{name}", f"sales/{name}/000000_0.parquet"]:
        source.assert_refused(path, "Hive ACID")


def test_ordinary_directory_beside_similar_names_loads(source):
    for name in [*JOB_MARKERS, "metadata/report.pdf.metadata.json", "other/_delta_log/0.json"]:
        source.write_file(name)
    names = ["base_20240131", "delta_20240101_20240131", "metadata", "data"]
    for key, name in enumerate(names):
        source.write_row(f"export/_source=web/{name}/rows.parquet", key)
    source.write_file("export/_temporary_notes/_delta_log/0.json")
    assert source.append_path("export") == [0, 1, 2, 3]


def test_import_needs_no_permission_to_list_a_parent(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(store_proxy=True)
    testbed.write_object("incoming/export/rows.parquet", encode_parquet(pa.table({"id": [1]})))
    denied_paths = []

    def deny_parents(request):
        if "prefix=incoming%2Fexport%2F" in request.path:
            return request.forward()
        denied_paths.append(request.path)
        return create_store_error(403, "AccessDenied")

    worker.store_proxy.intercept_requests("GET", "list-type=2", deny_parents)
    job = coordinator.create_table().import_parquet(f"{IMPORT_PREFIX}/export")
    assert job.wait()["row_count"] == 1
    assert denied_paths


def test_symbolic_link_and_upsert_into_a_table_are_refused(cluster, table, tmp_path, capfd):
    source = Source(cluster, table, tmp_path, capfd)
    source.write_row("sales/data/a.parquet", 1)
    source.write_file("sales/metadata/v1.metadata.json")
    (tmp_path / "links").mkdir()
    (tmp_path / "links/current").symlink_to(tmp_path / "sales/data")
    source.assert_refused("links", "Iceberg")
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("upsert", table.name, tmp_path / "sales/data/a.parquet")
    assert "Iceberg" in capfd.readouterr().err


def write_databricks_task(source, directory, transaction_id, key):
    name = f"part-00000-tid-{transaction_id}-{UUID}-{key}-1-c000.snappy.parquet"
    source.write_file(f"{directory}/_started_{transaction_id}", b"")
    source.write_row(f"{directory}/{name}", key)
    return name


def write_databricks_commit(source, directory, transaction_id, added, removed=()):
    content = json.dumps({"added": added, "removed": removed}).encode()
    source.write_file(f"{directory}/_committed_{transaction_id}", content)


def test_only_the_committed_files_of_databricks_load(source):
    source.write_row(f"sales/part-00000-tid-10-{UUID}-1-c000.snappy.parquet", 0)
    overwritten = write_databricks_task(source, "sales", 11, 1)
    write_databricks_commit(source, "sales", 11, [overwritten])
    failed, retried = (write_databricks_task(source, "sales", 12, key) for key in (2, 3))
    write_databricks_commit(source, "sales", 12, [retried], [overwritten])
    running = write_databricks_task(source, "sales", 13, 4)
    write_databricks_commit(source, "sales", "vacuum14", [], ["_committed_10"])
    assert source.append_path("sales") == [0, 3]
    for name in (overwritten, failed, running):
        source.assert_refused(f"sales/{name}", "Databricks")
    assert source.append_path(f"sales/{retried}") == [0, 3, 3]


def test_partial_or_truncated_commit_of_databricks_is_refused(source):
    first, second = (write_databricks_task(source, f"sales/day={day}", 11, day) for day in (1, 2))
    write_databricks_commit(source, "sales/day=1", 11, [first])
    source.assert_refused("sales", "day=2/_started_11 marks a job of Databricks")
    source.write_file("sales/day=2/_committed_11", b"")
    source.assert_refused("sales", "not a valid commit marker")
    write_databricks_commit(source, "sales/day=2", 11, [second])
    assert source.append_path("sales") == [1, 2]


def write_partitions(source, name, values):
    for key, value in enumerate(values):
        source.write_row(f"sales/{key:02}/{name}={value}/rows.parquet", key)


@pytest.mark.parametrize(
    "values",
    [
        ["2", "9", "10"],
        ["-5", "0", "9223372036854775807"],
        ["1", "9223372036854775808"],
        ["10", "01"],
        ["1", "+5"],
        ["1.0"],
        [*"123456789", "a"],
        [NULL, "3"],
        [NULL],
        ["3", ""],
        ["2024-01-31", NULL, "0001-01-01"],
        ["2024-01-31", "2024-02-30"],
        ["2024-01-31", "5"],
        ["2024-01-31 12%3A00%3A00"],
    ],
    ids=",".join,
)
def test_partition_has_the_values_that_duckdb_reads(source, table, tmp_path_factory, values):
    local = Source(None, table, tmp_path_factory.mktemp("duckdb"), None)
    for destination in (source, local):
        write_partitions(destination, "code", values)
    source.append_path("sales")
    rows = duckdb.sql(f"SELECT code FROM '{local.root}/**/*.parquet' ORDER BY id").fetchall()
    assert read_column(table, "code") == [value for (value,) in rows]


@pytest.mark.parametrize("value", ["-0", "0x10", "2024-1-3", "NULL"])
def test_partition_that_duckdb_would_change_stays_text(source, table, value):
    write_partitions(source, "code", [value])
    source.append_path("sales")
    assert read_column(table, "code") == [value]


def test_integer_partition_is_compared_as_a_number(source, table):
    write_partitions(source, "month", ["2", "9", "10"])
    source.append_path("sales")
    assert read_column(table, "month", "month >= 9") == [9, 10]


@pytest.mark.parametrize("name", ["m", "hr", "eventHour", "event-day"])
def test_later_calendar_partition_may_be_padded(source, table, name):
    for key, value in enumerate(["10", "09"]):
        source.write_row(f"{key}/{name}={value}/part-0.parquet", key)
        source.append_path(f"{key}/")
    assert read_column(table, name) == [10, 9]


@pytest.mark.parametrize("name", ["base_10000002", "delete_delta_10000001_10000001_0000"])
def test_directory_of_a_converted_hive_acid_table_is_refused(source, name):
    source.write_row(f"sales/{name}/part-0.parquet", 1)
    source.assert_refused("sales/", "Hive ACID")


def test_later_partition_loses_no_leading_zero(source, table):
    source.write_row("first/zip=94107/month=12/rows.parquet", 1)
    source.write_row("second/zip=94107/month=01/rows.parquet", 2)
    source.write_row("third/zip=02134/month=1/rows.parquet", 3)
    source.append_path("first")
    source.append_path("second")
    source.assert_refused("third", 'cannot hold "02134" unchanged')
    assert read_column(table, "month") == [12, 1]
