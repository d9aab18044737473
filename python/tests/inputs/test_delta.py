"""Imports of tables that `deltalake` wrote.

It writes no deletion vectors and renames no column, so such commits are added to its logs, and it
then reads the expected rows.
"""

import base64
import datetime
import json
import struct
import subprocess
import uuid
import zlib
from decimal import Decimal

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex
from pyroaring import BitMap64

BITMAP_MAGIC = 1681511377
Z85_FROM_BASE85 = bytes.maketrans(
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
    b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
)
WITH_VECTORS = {"delta.enableDeletionVectors": "true"}


def read_table(table):
    names = [column["name"] for column in table.describe()["schema"]]
    return table.search().select(*names[1:]).consistency("strong").limit(100_000).to_list()


class DeltaSource:
    """A local table, which each import first copies to the store."""

    def __init__(self, cluster, table, directory):
        self.cluster, self.table, self.directory = cluster, table, directory
        self.url = f"s3://stagedex/incoming/{table.name}/a b%41"

    def write_rows(self, rows, **options):
        deltalake.write_deltalake(self.directory, pa.table(rows), **{"mode": "append"} | options)

    def open(self, version=None):
        return deltalake.DeltaTable(self.directory, version=version)

    def find_actions(self, kind):
        commits = sorted(self.directory.glob("_delta_log/*.json"))
        lines = (line for commit in commits for line in commit.read_text().splitlines())
        return [action[kind] for action in map(json.loads, lines) if kind in action]

    def commit_actions(self, *actions):
        path = self.directory / f"_delta_log/{self.open().version() + 1:020}.json"
        path.write_text("\n".join(map(json.dumps, actions)))

    def change_fields(self, change, *actions):
        metadata = self.find_actions("metaData")[-1]
        schema = json.loads(metadata["schemaString"])
        change(schema["fields"])
        self.commit_actions({"metaData": metadata | {"schemaString": json.dumps(schema)}}, *actions)

    def delete_positions(self, file, positions, storage_type):
        content = struct.pack("<I", BITMAP_MAGIC) + BitMap64(positions).serialize()
        vector = {"sizeInBytes": len(content), "cardinality": len(positions)}
        if storage_type == "i":
            reference = content.ljust(-(-len(content) // 4) * 4, b"\0")
        else:
            name, vector["offset"] = uuid.uuid4(), 1
            framed = struct.pack(
                f">bI{len(content)}sI", 1, len(content), content, zlib.crc32(content)
            )
            (self.directory / f"deletion_vector_{name}.bin").write_bytes(framed)
            reference = name.bytes
        text = base64.b85encode(reference).translate(Z85_FROM_BASE85).decode()
        vector |= {"storageType": storage_type, "pathOrInlineDv": text}
        self.commit_actions(
            {"remove": {"path": file["path"], "dataChange": True, "deletionTimestamp": 1}},
            {"add": file | {"deletionVector": vector}},
        )

    def upload(self):
        store = self.cluster.open_store()
        for path in filter(lambda path: path.is_file(), self.directory.rglob("*")):
            key = f"{self.url.removeprefix('s3://')}/{path.relative_to(self.directory)}"
            with store.open_output_stream(key, compression=None) as stream:
                stream.write(path.read_bytes())

    def import_rows(self, **options):
        self.upload()
        return self.table.import_parquet(self.url, **options).wait()

    def assert_imported(self, version=None):
        """Return the rows, which are those that `deltalake` reads."""
        self.table.restore(1)
        self.import_rows(source_version=version)
        query = deltalake.QueryBuilder().register("source", self.open(version))
        expected = pa.table(query.execute("SELECT * FROM source ORDER BY id")).to_pylist()
        assert read_table(self.table) == expected
        return expected

    def assert_refused(self, expected, **options):
        with pytest.raises(stagedex.BuildError, match=expected):
            self.import_rows(**options)
        assert self.table.count_rows() == 0


@pytest.fixture
def source(cluster, table, tmp_path):
    return DeltaSource(cluster, table, tmp_path / "table")


def create_rows(keys):
    return {
        "id": list(keys),
        "title": [f"title {key}" for key in keys],
        "embedding": pa.array([[key, 0.5] for key in keys], pa.list_(pa.float32())),
        "size": [{"width": key, "marks": [{"name": "a"}]} for key in keys],
    }


@pytest.mark.parametrize("mapping_mode", ["none", "name", "id"])
def test_each_version_has_its_own_rows(source, mapping_mode):
    options = {"configuration": {"delta.columnMapping.mode": mapping_mode}}
    source.write_rows(create_rows(range(10)), **options if mapping_mode != "none" else {})
    source.write_rows(create_rows(range(10, 20)))
    source.open().delete("id % 3 = 0")
    source.open().create_checkpoint()
    source.open().update(new_values={"title": "changed"}, predicate="id > 15")
    source.write_rows(create_rows([50]), mode="overwrite")
    assert [len(source.assert_imported(each)) for each in range(4)] == [10, 20, 13, 13]
    assert len(source.assert_imported()) == 1
    assert source.table.describe()["schema"][2]["type"] == "vector"


def test_checkpoint_replaces_expired_commits(source):
    for key in range(3):
        source.write_rows(create_rows([key]))
    source.open().create_checkpoint()
    source.write_rows(create_rows([3]))
    for version in range(2):
        (source.directory / f"_delta_log/{version:020}.json").unlink()
    source.assert_refused("Delta Lake", source_version=1)
    source.assert_refused("Delta Lake", source_version=9)
    assert len(source.assert_imported()) == 4


def test_v2_checkpoint_lists_the_files_of_its_sidecar(source):
    source.write_rows(create_rows([1, 2]))
    features = {"readerFeatures": ["v2Checkpoint"], "writerFeatures": ["v2Checkpoint"]}
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}
    source.open().create_checkpoint()
    metadata, log = source.find_actions("metaData")[0], source.directory / "_delta_log"
    (checkpoint,) = log.glob("*.checkpoint.parquet")
    sidecar = log / "_sidecars/files.parquet"
    sidecar.parent.mkdir()
    pq.write_table(pq.read_table(checkpoint, columns=["add", "remove"]), sidecar)
    for path in [checkpoint, log / "_last_checkpoint"]:
        path.unlink()
    source.commit_actions(protocol)
    reference = {"path": sidecar.name, "sizeInBytes": sidecar.stat().st_size, "modificationTime": 1}
    actions = [{"checkpointMetadata": {"version": 1}}, protocol, {"metaData": metadata}]
    content = "\n".join(map(json.dumps, [*actions, {"sidecar": reference}]))
    (log / f"{1:020}.checkpoint.{uuid.uuid4()}.json").write_text(content)
    (log / f"{0:020}.json").unlink()
    assert source.import_rows()["row_count"] == 2


@pytest.mark.parametrize("options", [{}, {"configuration": {"delta.columnMapping.mode": "name"}}])
def test_partition_values_have_the_types_of_the_table(source, options):
    time = datetime.datetime(2024, 1, 31, 12, 30, 1, 5)
    values = {
        "zip": ["007", "a/b=%41 é", None],
        "month": pa.array([1, -2, None], pa.int16()),
        "is_new": [True, False, None],
        "price": [Decimal("1.50"), Decimal("20.05"), None],
        "day": [time.date(), datetime.date(1969, 1, 1), None],
        "time": pa.array([time, time, None], pa.timestamp("us", "UTC")),
    }
    rows = {"id": [1, 2, 3], **values}
    source.write_rows(rows, partition_by=list(values), **options)
    assert source.assert_imported() == pa.table(rows).to_pylist()


@pytest.mark.parametrize("storage_type", ["u", "i"])
def test_deletion_vector_applies_across_row_groups(source, storage_type):
    rows = create_rows(range(9000))
    # A deleted row is not validated.
    rows["embedding"] = [[1.0] * (3 if key == 4500 else 2) for key in rows["id"]]
    properties = deltalake.WriterProperties(max_row_group_size=1000)
    source.write_rows(rows, configuration=WITH_VECTORS, writer_properties=properties)
    source.write_rows(create_rows([9000]) | {"embedding": [[1.0, 2.0]]})
    large, small = source.find_actions("add")
    source.delete_positions(small, [0], storage_type)
    source.delete_positions(large, [0, *range(1000, 2500), 4500, 8999], storage_type)
    assert len(source.assert_imported()) == 9000 - 1503
    source.open().create_checkpoint()
    assert len(source.assert_imported()) == 9000 - 1503


def test_deletion_vector_applies_to_each_task_of_a_large_file(source):
    keys = range(50_000)
    rows = {"id": keys, "text": [f"{key:02000}" for key in keys]}
    properties = deltalake.WriterProperties(max_row_group_size=5000, compression="UNCOMPRESSED")
    options = {"writer_properties": properties, "target_file_size": 1 << 30}
    source.write_rows(rows, configuration=WITH_VECTORS, **options)
    (file,) = source.find_actions("add")
    source.delete_positions(file, keys[::7], "u")
    stages = {stage["name"]: stage for stage in source.import_rows()["stages"]}
    assert stages["import"]["task_count"] > 1
    actual = source.table.search().consistency("strong").limit(len(keys)).to_list()
    assert [row["id"] for row in actual] == [key for key in keys if key % 7]


def test_skipped_row_between_deleted_rows_widens_no_column(source):
    source.table.add([{"id": key, "revision": 5, "price": 2} for key in (4, 14)])
    for keys in (range(10), range(10, 20)):
        prices = [1.5 if key % 10 in (2, 4) else float(key) for key in keys]
        rows = {"id": keys, "revision": [1] * 10, "price": prices}
        source.write_rows(rows, configuration=WITH_VECTORS)
    for file in source.find_actions("add"):
        source.delete_positions(file, [0, 2, 9], "i")
    source.import_rows(mode="upsert", if_greater="revision")
    expected = [2 if key % 10 == 4 else key for key in range(20) if key % 10 not in (0, 2, 9)]
    assert repr([row["price"] for row in read_table(source.table)]) == repr(expected)


def test_skipped_rows_in_each_task_of_a_large_file_widen_no_column(source):
    keys = range(50_000)
    source.table.add([{"id": key, "revision": 5, "price": -1, "text": "a"} for key in keys[::11]])
    rows = {"id": keys, "revision": [1] * len(keys), "text": [f"{key:02000}" for key in keys]}
    rows["price"] = [float(key) if key % 11 and key % 7 else 0.5 for key in keys]
    properties = deltalake.WriterProperties(max_row_group_size=5000, compression="UNCOMPRESSED")
    options = {"writer_properties": properties, "target_file_size": 1 << 30}
    source.write_rows(rows, configuration=WITH_VECTORS, **options)
    source.delete_positions(source.find_actions("add")[0], keys[::7], "u")
    status = source.import_rows(mode="upsert", if_greater="revision")
    assert {stage["name"]: stage["task_count"] for stage in status["stages"]}["rewrite"] > 1
    actual = source.table.search().select("price").consistency("strong").limit(len(keys)).to_list()
    expected = [key if key % 11 else -1 for key in keys if key % 7 or key % 11 == 0]
    assert repr([row["price"] for row in actual]) == repr(expected)


def test_invalid_row_is_located_by_its_position_in_the_file(source):
    rows = {"id": range(9), "embedding": [[1.0] * (3 if key == 7 else 2) for key in range(9)]}
    source.write_rows(rows, configuration=WITH_VECTORS)
    source.delete_positions(source.find_actions("add")[0], [1, 2], "i")
    source.assert_refused('row 7, column "embedding"')


def test_damaged_deletion_vector_is_refused(source):
    source.write_rows(create_rows(range(9)), configuration=WITH_VECTORS)
    source.delete_positions(source.find_actions("add")[0], [1], "u")
    (path,) = source.directory.glob("*.bin")
    path.write_bytes(path.read_bytes()[:-6] + b"\2" + path.read_bytes()[-5:])
    source.assert_refused("deletion vector")


@pytest.mark.parametrize("mapping_mode", ["name", "id"])
def test_renamed_and_dropped_columns_follow_their_mapping(source, mapping_mode):
    rows = create_rows([1]) | {"brand": ["b"], "dropped": [1]}
    source.write_rows(rows, configuration={"delta.columnMapping.mode": mapping_mode})

    def change_fields(fields):
        fields[1]["name"], fields[4]["name"] = "brand", "title"
        fields[3]["type"]["fields"][0]["name"] = "height"
        fields.pop()

    source.change_fields(change_fields)
    (row,) = source.assert_imported()
    assert (row["brand"], row["title"], row["size"]["height"]) == ("title 1", "b", 1)


def test_added_columns_are_null_in_earlier_files(source):
    for key in range(12):
        source.write_rows({"id": [key]})
    source.write_rows(create_rows([12]), schema_mode="merge")
    assert source.assert_imported()[0] == {"id": 0, "title": None, "embedding": None, "size": None}
    assert source.table.describe()["schema"][2]["type"] == "vector"


@pytest.mark.parametrize("old_file_count", [0, 7, 8])
def test_added_embedding_column_whose_first_file_has_only_nulls_is_a_vector(source, old_file_count):
    days = range(19 - old_file_count, 19)
    if days:
        source.write_rows({"id": days, "day": days}, partition_by=["day"])
    embeddings = pa.array([None, [0.5, 1.5]], pa.list_(pa.float32()))
    rows = {"id": [19, 20], "day": [19, 20], "embedding": embeddings}
    source.write_rows(rows, schema_mode="merge", partition_by=["day"])
    assert source.assert_imported()[-1] == {"id": 20, "day": 20, "embedding": [0.5, 1.5]}
    assert source.table.describe()["schema"][2]["type"] == "vector"


@pytest.mark.parametrize("empty_count", [1, 9])
@pytest.mark.parametrize("mode", [None, "append", "upsert", "replace"])
def test_import_accepts_an_embedding_column_whose_first_file_has_only_empty_lists(
    source, empty_count, mode
):
    if mode:
        source.table.add([{"id": 0, "day": 0, "embedding": None}])
    keys = range(empty_count + 1)
    embeddings = pa.array([[]] * empty_count + [[0.5, 1.5]], pa.list_(pa.float32()))
    source.write_rows({"id": keys, "day": keys, "embedding": embeddings}, partition_by=["day"])
    options = {"since_version": source.table.describe()["version"]} if mode == "replace" else {}
    source.import_rows(mode=mode or "append", **options)
    expected = [None] * (empty_count + (mode == "append")) + [[0.5, 1.5]]
    assert [row["embedding"] for row in read_table(source.table)] == expected


def test_embedding_column_of_only_empty_lists_is_refused(source):
    source.write_rows({"id": [1], "embedding": pa.array([[]], pa.list_(pa.float32()))})
    source.assert_refused('column "embedding": every vector is null or empty')


def test_embedding_column_without_values_becomes_a_vector_in_a_later_import(source):
    source.write_rows({"id": [1], "embedding": pa.array([None], pa.list_(pa.float32()))})
    assert source.assert_imported() == [{"id": 1, "embedding": None}]
    source.write_rows({"id": [2], "embedding": pa.array([[0.5, 1.5]], pa.list_(pa.float32()))})
    source.import_rows(mode="upsert")
    assert [row["embedding"] for row in read_table(source.table)] == [None, [0.5, 1.5]]
    assert source.table.describe()["schema"][1]["type"] == "vector"


@pytest.mark.parametrize("has_earlier_import", [False, True])
def test_list_of_floats_that_was_added_to_a_struct_keeps_its_type(source, has_earlier_import):
    source.write_rows({"id": [1], "day": [1], "details": [{"weight": 5}]}, partition_by=["day"])
    rows = {"id": [2], "day": [2], "details": [{"weight": 6, "sizes": [1.5, 2.5]}]}
    source.write_rows(rows, schema_mode="merge")
    if has_earlier_import:
        source.open().delete("day = 2")
        source.import_rows()
    source.import_rows(source_version=1, mode="upsert")
    assert [row["details"]["sizes"] for row in read_table(source.table)] == [None, [1.5, 2.5]]


@pytest.mark.parametrize("mode", ["upsert", "replace"])
def test_column_that_no_file_has_erases_no_stored_values(source, table, mode):
    def import_rows():
        options = {"since_version": table.describe()["version"]} if mode == "replace" else {}
        source.import_rows(mode=mode, **options)

    rows = pa.table({"id": [1], "region": pa.array([None], pa.string())})
    source.write_rows(rows, partition_by=["region"])
    source.open().alter.add_columns(deltalake.Field("title", "string"))
    table.add([{"id": 1, "region": "eu", "title": "kept"}])
    with pytest.raises(stagedex.BuildError, match="title"):
        import_rows()
    assert read_table(table) == [{"id": 1, "region": "eu", "title": "kept"}]
    # A null partition is a value of the source.
    table.update([{"id": 1, "title": None}])
    import_rows()
    assert read_table(table) == [{"id": 1, "region": None, "title": None}]


def create_scores(keys, lists):
    return {"id": list(keys), "scores": pa.array(lists, pa.list_(pa.float32()))}


def test_empty_list_after_many_short_ones_is_kept(source):
    source.write_rows(create_scores(range(202), [[1.5, 2.5]] * 200 + [[], None]))
    assert [row["scores"] for row in source.assert_imported()[-2:]] == [[], None]


@pytest.mark.parametrize("length", [2, 20])
def test_empty_list_is_refused_if_another_file_made_its_column_a_vector(source, length):
    rows = create_scores(range(3), [[1.5] * length, [1.5] * length, []])
    source.write_rows(rows | {"part": ["a", "b", "b"]}, partition_by=["part"])
    source.assert_refused('row 1, column "scores": the list is empty')


@pytest.mark.parametrize("later", [[[1.5], [1.5, 2.5]], [[1.5] * 20] * 2], ids=["list", "vector"])
def test_empty_list_of_the_first_file_is_kept_or_refused(source, later):
    rows = create_scores(range(3), [[], *later])
    source.write_rows(rows | {"part": ["a", "b", "b"]}, partition_by=["part"])
    if later[0] == later[1]:
        source.assert_refused('row 0, column "scores": the list is empty')
    else:
        assert [row["scores"] for row in source.assert_imported()] == [[], *later]


def test_widened_type_applies_to_earlier_files(source):
    source.write_rows({"id": [1], "count": pa.array([7], pa.int32())})
    features = {"readerFeatures": ["typeWidening"], "writerFeatures": ["typeWidening"]}
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}
    source.change_fields(lambda fields: fields[1].update(type="long"), protocol)
    source.import_rows()
    assert source.table.search().select("count").to_arrow()["count"] == pa.chunked_array([[7]])


def write_retyped_partition(source, values, new_type):
    source.write_rows({"id": [1], "value": values}, partition_by=["value"])
    features = dict.fromkeys(["readerFeatures", "writerFeatures"], ("typeWidening", "timestampNtz"))
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}
    source.change_fields(lambda fields: fields[1].update(type=new_type), protocol)


@pytest.mark.parametrize(
    ("values", "new_type", "expected"),
    [
        (pa.array([Decimal("1.50")], pa.decimal128(5, 2)), "decimal(12,4)", Decimal("1.5")),
        (pa.array([-7], pa.int32()), "decimal(12,2)", Decimal(-7)),
        (pa.array([datetime.date(1969, 1, 31)]), "timestamp_ntz", datetime.datetime(1969, 1, 31)),
    ],
)
def test_widened_type_applies_to_earlier_partition_values(source, values, new_type, expected):
    write_retyped_partition(source, values, new_type)
    source.import_rows()
    assert read_table(source.table) == [{"id": 1, "value": expected}]


@pytest.mark.parametrize("new_type", ["decimal(12,1)", "decimal(5,4)", "decimal(38,38)"])
def test_partition_value_that_its_decimal_type_cannot_hold_is_refused(source, new_type):
    write_retyped_partition(source, pa.array([Decimal("91.25")], pa.decimal128(5, 2)), new_type)
    source.assert_refused("a value is not of type decimal")


def test_replace_follows_the_deletes_of_the_source(source, table):
    source.write_rows(create_rows(range(5)), configuration=WITH_VECTORS)
    source.import_rows()
    table.create_index(stagedex.TextIndex("title")).wait()
    source.delete_positions(source.find_actions("add")[0], [1, 3], "u")
    source.import_rows(mode="replace", since_version=table.describe()["version"])
    assert [row["id"] for row in table.search("title").to_list()] == [0, 2, 4]


def test_empty_table_appends_no_rows(source):
    source.write_rows(create_rows([1]))
    source.open().delete()
    assert source.import_rows()["row_count"] == 0


def test_int96_of_spark_has_the_zone_of_its_column(source):
    times = pa.array([datetime.datetime(2024, 1, 31, 12), datetime.datetime(9999, 1, 1)])
    rows = pa.table({"id": [1, 2], "time": times.cast(pa.timestamp("us", "UTC"))})
    source.write_rows(rows.slice(0, 0))
    path = source.directory / "spark.parquet"
    pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    file = {"path": path.name, "size": path.stat().st_size, "partitionValues": {}}
    source.commit_actions({"add": file | {"modificationTime": 1, "dataChange": True}})
    source.import_rows()
    assert read_table(source.table) == rows.to_pylist()


def test_variant_column_is_refused(source):
    source.write_rows(create_rows([1]))
    features = {"readerFeatures": ["variantType"], "writerFeatures": ["variantType"]}
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}
    source.change_fields(lambda fields: fields[1].update(type="variant"), protocol)
    source.assert_refused('column "title": type variant')


@pytest.mark.parametrize(
    ("feature", "expected"),
    [("rowFilters", "rowFilters"), ("catalogManaged", "(?i)catalog.?managed")],
)
def test_unsupported_feature_is_refused_by_name(source, feature, expected):
    source.write_rows(create_rows([1]))
    features = {"readerFeatures": [feature], "writerFeatures": [feature, "inCommitTimestamp"]}
    source.commit_actions({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features})
    source.assert_refused(expected)


def test_missing_commit_is_refused(source):
    for key in range(3):
        source.write_rows(create_rows([key]))
    (source.directory / f"_delta_log/{1:020}.json").unlink()
    source.assert_refused("Delta Lake")


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({"path": "s3://stagedex/private/a.parquet"}, "not within .* --import-prefixes"),
        ({"path": "../../../private/a.parquet"}, "not within .* --import-prefixes"),
        ({"path": "%2E%2E%2F%2E%2E%2F%2E%2E%2Fprivate/a.parquet"}, "a segment is"),
        ({"path": "file:///a.parquet"}, "expected s3://"),
        ({"path": "vacuumed.parquet"}, "does not exist"),
        ({"size": 1}, "but its table lists 1"),
    ],
)
def test_data_file_is_read_only_as_allowed_and_listed(source, change, expected):
    source.write_rows(create_rows([1]))
    source.commit_actions({"add": source.find_actions("add")[0] | change})
    source.assert_refused(expected)


def test_command_line_selects_the_format_and_the_version(cluster, source, table, capfd):
    for key in range(2):
        source.write_rows(create_rows([key]))
    source.upload()
    for flag, expected in [("parquet", "marks a table of Delta"), ("iceberg", "*.metadata.json")]:
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run_command("append", table.name, source.url, f"--format={flag}")
        assert expected in capfd.readouterr().err
    cluster.run_command(
        "append", table.name, f"{source.url}/", "--format=delta", "--source-version=0"
    )
    assert table.count_rows() == 1


@pytest.mark.parametrize("stored_keys", [[], [1]])
def test_upsert_of_a_repeated_key_needs_if_greater(source, table, stored_keys):
    for key in stored_keys:
        table.add([{"id": key, "price": -1}])
    for price in range(3):
        source.write_rows({"id": [1], "price": [price]})
    with pytest.raises(stagedex.StagedexError, match="repeats a key"):
        source.import_rows(mode="upsert")
    assert table.count_rows() == len(stored_keys)
    source.import_rows(mode="upsert", if_greater="price")
    assert read_table(table) == [{"id": 1, "price": 2}]
