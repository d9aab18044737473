"""Imports of tables that `pyiceberg` wrote.

Its own deletes rewrite data files, so delete files are committed with its manifest writer.
"""

import datetime
import json
import struct
import uuid
import zlib
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import stagedex
from pyiceberg import manifest as manifests
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.catalog.memory import InMemoryCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.transforms import BucketTransform, DayTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, ListType, LongType, StringType
from pyroaring import BitMap64

from inputs.test_delta import BITMAP_MAGIC, create_rows, read_table

POSITION_IDS = [2147483546, 2147483545]


class DeleteManifestWriter(manifests.ManifestWriterV2):
    """Its entries have the fields of format 3, which deletion vectors need."""

    def content(self):
        return manifests.ManifestContent.DELETES

    @property
    def _meta(self):
        return super()._meta | {"content": "deletes"}

    def new_writer(self):
        schema = self._with_partition(3)
        return AvroOutputFile(self._output_file, schema, "manifest_entry", schema, self._meta)


class IcebergSource:
    def __init__(self, cluster, table, directory):
        self.table, self.store = table, cluster.open_store()
        variables = cluster.get_store_environment()
        properties = {
            "uri": f"sqlite:///{directory}/catalog.db",
            "s3.endpoint": variables["AWS_ENDPOINT_URL"],
            "s3.access-key-id": variables["AWS_ACCESS_KEY_ID"],
            "s3.secret-access-key": variables["AWS_SECRET_ACCESS_KEY"],
            "s3.region": "us-east-1",
        }
        self.catalog = InMemoryCatalog("test", f"s3://stagedex/incoming/{table.name}", **properties)
        self.catalog.create_namespace("shop")

    def create(self, schema, partitions=(), **properties):
        self.iceberg = self.catalog.create_table("shop.products", schema, properties=properties)
        with self.iceberg.update_spec() as update:
            for name in partitions:
                update.add_identity(name)
        return self.iceberg

    def create_with_rows(self, rows, partitions=(), **properties):
        self.create(pa.table(rows).schema, partitions, **properties).append(pa.table(rows))
        return self.iceberg

    def write_parquet(self, rows, field_ids=None):
        rows = pa.table(rows)
        if field_ids:
            fields = zip(rows.schema, field_ids, strict=True)
            rows = rows.cast(
                pa.schema(it.with_metadata({"PARQUET:field_id": str(id_)}) for it, id_ in fields)
            )
        url = f"{self.iceberg.location()}/data/{uuid.uuid4()}.parquet"
        pq.write_table(rows, url.removeprefix("s3://"), filesystem=self.store)
        return url

    def commit_file(self, url, content, row_count, partition=(), **fields):
        is_data = content == DataFileContent.DATA
        file = DataFile.from_args(
            2 if is_data else 3,
            content=content,
            file_path=url,
            partition=Record(*partition),
            record_count=row_count,
            file_size_in_bytes=self.store.get_file_info(url.removeprefix("s3://")).size,
            **{"file_format": FileFormat.PARQUET} | fields,
        )
        file.spec_id = self.iceberg.spec().spec_id
        with self.iceberg.transaction() as change, change.update_snapshot().fast_append() as commit:
            if not is_data:
                commit.new_manifest_writer = lambda spec: DeleteManifestWriter(
                    spec,
                    self.iceberg.schema(),
                    commit.new_manifest_output(),
                    commit.snapshot_id,
                    "null",
                )
            commit.append_data_file(file)

    def delete_values(self, rows, partition=()):
        ids = [self.iceberg.schema().find_field(name).field_id for name in rows]
        url, content = self.write_parquet(rows, ids), DataFileContent.EQUALITY_DELETES
        self.commit_file(url, content, len(pa.table(rows)), partition, equality_ids=ids)

    def list_data_paths(self):
        files = [task.file for task in self.iceberg.scan().plan_files()]
        return [file.file_path for file in sorted(files, key=lambda file: file.record_count)]

    def import_rows(self, **options):
        self.table.restore(1)
        self.table.import_parquet(self.iceberg.metadata_location, **options).wait()
        return read_table(self.table) if self.table.count_rows() else []

    def assert_imported(self, snapshot_id=None):
        """Return the rows, which are those that `pyiceberg` reads."""
        expected = self.iceberg.scan(snapshot_id=snapshot_id).to_arrow().sort_by("id").to_pylist()
        assert self.import_rows(source_version=snapshot_id) == expected
        return expected

    def import_keys(self):
        return [row["id"] for row in self.import_rows()]

    def assert_refused(self, expected, **options):
        with pytest.raises(stagedex.BuildError, match=expected):
            self.import_rows(**options)


@pytest.fixture
def source(cluster, table, tmp_path):
    return IcebergSource(cluster, table, tmp_path)


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_each_snapshot_has_its_own_rows(source, format_version):
    iceberg = source.create(pa.table(create_rows([0])).schema, **{"format-version": format_version})
    assert source.import_rows() == []
    iceberg.append(pa.table(create_rows(range(10))))
    iceberg.append(pa.table(create_rows(range(10, 20))))
    iceberg.delete("id < 3 OR id = 15")
    snapshot_ids = [entry.snapshot_id for entry in iceberg.history()]
    assert [len(source.assert_imported(each)) for each in snapshot_ids] == [10, 20, 16]
    iceberg.overwrite(pa.table(create_rows([50])))
    assert len(source.assert_imported()) == 1
    assert source.table.describe()["schema"][2]["type"] == "vector"
    source.assert_refused("no snapshot 5", source_version=5)


def test_columns_follow_their_ids(source):
    rows = create_rows([1]) | {"brand": ["b"], "stock": [5], "count": pa.array([7], pa.int32())}
    rows["prices"] = pa.array(
        [[("eu", {"net": 1})]], pa.map_(pa.string(), pa.struct({"net": pa.int32()}))
    )
    iceberg = source.create_with_rows(rows)
    first_snapshot_id = iceberg.current_snapshot().snapshot_id
    for old, new in [("title", "old"), ("brand", "title"), ("old", "brand")]:
        iceberg.update_schema().rename_column(old, new).commit()
    iceberg.update_schema().delete_column("stock").commit()
    with iceberg.update_schema() as update:
        update.add_column("stock", LongType())
        update.add_column(("size", "unit"), StringType())
        update.add_column("second_embedding", ListType(1, DoubleType(), False))
        update.rename_column("size.width", "height")
        update.rename_column("size.marks.element.name", "label")
        update.rename_column("prices.value.net", "gross")
        update.update_column("count", LongType())
    (row,) = source.import_rows()
    assert row == {
        "id": 1,
        "brand": "title 1",
        "title": "b",
        "embedding": [1, 0.5],
        "stock": None,
        "size": {"height": 1, "marks": [{"label": "a"}], "unit": None},
        "count": 7,
        "prices": [("eu", {"gross": 1})],
        "second_embedding": None,
    }
    types = {column["name"]: column["type"] for column in source.table.describe()["schema"]}
    assert types["count"] == types["stock"] == "Int64"
    assert source.assert_imported(first_snapshot_id)[0]["stock"] == 5


def test_partitions_of_each_type_and_of_several_specs(source):
    time = datetime.datetime(2024, 1, 31, 12, 30, 1, 5)
    values = {
        "zip": ["007", "a/b=%41 é", None],
        "month": pa.array([1, -2, None], pa.int32()),
        "is_new": [True, False, None],
        "price": [Decimal("1.50"), Decimal("-20.05"), None],
        "day": [time.date(), datetime.date(1969, 1, 1), None],
        "time": pa.array([time, time, None], pa.timestamp("us", "UTC")),
        "code": [b"\xff", b"a", None],
    }
    iceberg = source.create_with_rows({"id": [1, 2, 3], **values}, list(values))
    with iceberg.update_spec() as update:
        for name in values:
            update.remove_field(name)
    with iceberg.update_spec() as update:
        update.add_field("id", BucketTransform(2), "bucket")
        update.add_field("time", DayTransform(), "time_day")
    iceberg.append(pa.table({"id": [4, 5, 6], **values}))
    assert len(source.assert_imported()) == 6


def test_added_file_needs_the_name_mapping_and_takes_its_partition(source):
    schema = pa.schema({"id": pa.int64(), "title": pa.string(), "region": pa.string()})
    iceberg = source.create(schema, ["region"])
    url = source.write_parquet({"title": ["a"], "id": [1]})
    source.commit_file(url, DataFileContent.DATA, 1, ["eu"])
    source.assert_refused("no field ids")
    iceberg.add_files([source.write_parquet({"id": [2], "title": ["b"], "region": ["us"]})])
    iceberg.update_schema().rename_column("title", "name").commit()
    assert source.assert_imported()[0] == {"id": 1, "name": "a", "region": "eu"}


def test_column_of_format_3_has_its_default_in_earlier_files(source, table):
    iceberg = source.create_with_rows({"id": [1]})
    metadata = json.loads(iceberg.metadata.model_dump_json())
    defaults = {"string": "new", "int": 5, "date": "2024-01-31", "decimal(4, 2)": "-1.50"}
    fields = metadata["schemas"][-1]["fields"]
    for field_id, (name, value) in enumerate(defaults.items(), 2):
        field = {"id": field_id, "name": f"column_{field_id}", "type": name, "required": True}
        fields.append(field | {"initial-default": value})
    metadata |= {"format-version": 3, "next-row-id": 0, "last-column-id": len(fields)}
    url = f"{iceberg.location()}/metadata/v9.gz.metadata.json"
    with source.store.open_output_stream(url.removeprefix("s3://"), compression="gzip") as stream:
        stream.write(json.dumps(metadata).encode())
    table.import_parquet(url).wait()
    (row,) = read_table(table)
    assert list(row.values()) == [1, "new", 5, datetime.date(2024, 1, 31), Decimal("-1.50")]


def test_uuid_is_a_string_key(source):
    key = uuid.UUID(int=2**127 + 5)
    source.create_with_rows({"id": pa.array([key.bytes], pa.uuid()), "title": ["a"]})
    assert source.import_keys() == [str(key)]


def test_position_deletes_apply_to_their_own_files(source):
    properties = {"write.parquet.row-group-limit": "1000"}
    iceberg = source.create_with_rows(create_rows(range(5000)), **properties)
    iceberg.append(pa.table(create_rows(range(5000, 5010))))
    small, large = source.list_data_paths()
    for paths, positions in [([large, large, small], [0, 4999, 3]), ([large, large], [0, 1500])]:
        url = source.write_parquet({"file_path": paths, "pos": positions}, POSITION_IDS)
        source.commit_file(url, DataFileContent.POSITION_DELETES, len(paths))
    assert set(range(5010)) - {row["id"] for row in source.assert_imported()} == {
        0,
        1500,
        4999,
        5003,
    }
    source.store.delete_file(url.removeprefix("s3://"))
    source.assert_refused("does not exist")


def test_deletion_vector_applies(source):
    iceberg = source.create_with_rows(create_rows(range(5)))
    content = struct.pack("<I", BITMAP_MAGIC) + BitMap64([1, 3]).serialize()
    blob = struct.pack(f">I{len(content)}sI", len(content), content, zlib.crc32(content))
    url = f"{iceberg.location()}/data/deletes.puffin"
    with source.store.open_output_stream(url.removeprefix("s3://")) as stream:
        stream.write(b"PFA1" + blob)
    fields = {"referenced_data_file": source.list_data_paths()[0], "file_format": FileFormat.PUFFIN}
    fields |= {"content_offset": 4, "content_size_in_bytes": len(blob)}
    source.commit_file(url, DataFileContent.POSITION_DELETES, 2, **fields)
    assert source.import_keys() == [0, 2, 4]


def test_equality_deletes_apply_only_to_earlier_rows(source):
    rows = {"id": range(6), "brand": ["a", "a", None, None, "b", "b"]}
    rows["size"] = pa.array([1, 2, 1, 2, 1, 2], pa.int32())
    iceberg = source.create_with_rows(rows)
    source.delete_values({"id": [4, 99]})
    source.delete_values({"size": pa.array([1, 2], pa.int32()), "brand": ["a", None]})
    assert source.import_keys() == [1, 2, 5]
    iceberg.append(pa.table(rows).slice(3, 2))
    assert source.import_keys() == [1, 2, 3, 4, 5]
    iceberg.update_schema().update_column("size", LongType()).commit()
    iceberg.update_schema().delete_column("brand").commit()
    iceberg.update_schema().add_column("brand", StringType()).commit()
    assert source.import_keys() == [1, 2, 3, 4, 5]


def test_upsert_takes_only_the_live_rows(source, table):
    iceberg = source.create_with_rows({"id": [1, 2, 3], "price": [10, 20, 30]})
    source.delete_values({"id": [2]})
    table.add(pa.table({"id": [1, 2], "price": [1, 2]}))
    table.import_parquet(iceberg.metadata_location, mode="upsert").wait()
    assert [row["price"] for row in read_table(table)] == [10, 2, 30]


def test_equality_deletes_apply_only_to_their_partition(source):
    rows = {"id": range(4), "region": ["eu", "eu", "us", "us"], "size": [1, 2, 1, 2]}
    source.create_with_rows(rows, ["region"])
    source.delete_values({"size": [1]}, ["us"])
    source.delete_values({"region": ["eu"], "size": [2]}, ["eu"])
    assert source.import_keys() == [0, 3]


@pytest.mark.parametrize("name", ["sales region", "sales-region", "2024_region", "région"])
def test_partition_whose_name_avro_escapes_has_its_values_and_its_own_deletes(source, name):
    rows = {"id": range(4), name: ["eu", "eu", "us", "us"], "size": [1, 2, 1, 2]}
    source.create_with_rows(rows, [name])
    assert source.import_rows() == pa.table(rows).to_pylist()
    source.delete_values({"size": [1]}, ["us"])
    source.delete_values({name: ["eu"], "size": [2]}, ["eu"])
    assert source.import_keys() == [0, 3]


def test_partition_value_does_not_replace_the_value_of_the_data_file(source):
    # The delete rewrites the manifest, with the other partition's value rounded to 32 bits.
    source.create_with_rows({"id": [1, 2], "rate": [19.99, 0.1]}, ["rate"]).delete("id = 2")
    assert source.import_rows() == [{"id": 1, "rate": 19.99}]


def test_nested_partition_field_that_the_file_lacks_has_the_partition_value(source):
    expected = [{"id": 1, "address": {"city": "lyon", "country": "fr"}}]
    iceberg = source.create(pa.Table.from_pylist(expected).schema, ["address.country"])
    schema = iceberg.schema().as_arrow()
    address = schema.field("address")
    schema = schema.set(1, address.with_type(pa.struct([address.type.field("city")])))
    url = source.write_parquet(pa.Table.from_pylist(expected, schema))
    source.commit_file(url, DataFileContent.DATA, 1, ["fr"])
    assert source.import_rows() == expected
    source.commit_file(source.write_parquet({"id": [2]}, [1]), DataFileContent.DATA, 1, ["de"])
    source.assert_refused("address.*the file lacks it")


def test_deletes_apply_to_the_older_files_of_a_widened_partition(source):
    rows = {"id": [1, 2, 3], "month": pa.array([1, 1, 2], pa.int32())}
    source.create_with_rows(rows, ["month"]).update_schema().update_column(
        "month", LongType()
    ).commit()
    assert source.import_keys() == [1, 2, 3]
    source.delete_values({"id": [1, 3]}, [1])
    assert source.import_keys() == [2, 3]


def test_position_deletes_apply_by_partition_or_by_the_bounds_of_their_paths(source):
    source.create_with_rows({"id": range(5), "region": ["eu"] * 2 + ["us"] * 3}, ["region"])
    eu_path, us_path = source.list_data_paths()
    content = DataFileContent.POSITION_DELETES
    url = source.write_parquet({"file_path": [eu_path, us_path], "pos": [0, 0]}, POSITION_IDS)
    source.commit_file(url, content, 2, ["eu"])
    assert source.import_keys() == [1, 2, 3, 4]
    url = source.write_parquet({"file_path": [eu_path, us_path], "pos": [1, 1]}, POSITION_IDS)
    bounds = {POSITION_IDS[0]: us_path.encode()}
    source.commit_file(url, content, 2, ["eu"], lower_bounds=bounds, upper_bounds=bounds)
    assert source.import_keys() == [1, 2, 4]


def test_position_beyond_the_rows_of_any_file_is_refused(source):
    source.create_with_rows(create_rows([1, 2]))
    rows = {"file_path": source.list_data_paths(), "pos": [1 << 32]}
    url = source.write_parquet(rows, POSITION_IDS)
    source.commit_file(url, DataFileContent.POSITION_DELETES, 1)
    source.assert_refused("a deleted position")


@pytest.mark.parametrize("codec", ["null", "gzip", "zstd"])
def test_manifest_of_each_codec_is_read(source, codec):
    source.create_with_rows(create_rows([1]), **{"write.avro.compression-codec": codec})
    assert source.import_keys() == [1]


def test_table_whose_former_partition_column_was_dropped_is_read(source):
    iceberg = source.create_with_rows({"id": [1], "region": ["eu"], "size": [5]}, ["region"])
    iceberg.update_spec().remove_field("region").commit()
    iceberg.update_schema().delete_column("region").commit()
    iceberg.append(pa.table({"id": [2], "size": [6]}))
    assert source.import_rows() == [{"id": 1, "size": 5}, {"id": 2, "size": 6}]


@pytest.mark.parametrize("mode", ["upsert", "replace"])
def test_column_that_no_file_has_erases_no_stored_values(source, table, mode):
    iceberg = source.create_with_rows({"id": [1]})
    iceberg.update_schema().add_column("title", StringType()).commit()
    table.add([{"id": 1, "title": "kept"}])
    options = {"since_version": table.describe()["version"]} if mode == "replace" else {}
    with pytest.raises(stagedex.BuildError, match="title"):
        table.import_parquet(iceberg.metadata_location, mode=mode, **options).wait()
    assert read_table(table) == [{"id": 1, "title": "kept"}]


def test_equality_deletes_beyond_their_memory_take_several_passes(source):
    source.create_with_rows({"id": range(-2, 3_000_000, 1000), "title": ["a"] * 3001})
    source.delete_values({"id": range(2_999_000)})
    assert source.import_keys() == [-2, 2_999_998]


def test_equality_delete_that_cannot_be_compared_is_refused(source):
    iceberg = source.create_with_rows(create_rows([1]))
    content, url = DataFileContent.EQUALITY_DELETES, source.write_parquet({"id": [1]}, [1])
    source.commit_file(
        url, content, 1, equality_ids=[iceberg.schema().find_field("title").field_id]
    )
    source.assert_refused("the file lacks it")
    field_id = iceberg.schema().find_field("size.width").field_id
    source.commit_file(source.write_parquet({"id": [1]}, [1]), content, 1, equality_ids=[field_id])
    source.assert_refused("nested or unknown field")


def test_other_file_format_is_refused(source):
    source.create_with_rows(create_rows([1]))
    url = source.write_parquet({"id": [2]})
    source.commit_file(url, DataFileContent.DATA, 1, file_format=FileFormat.ORC)
    source.assert_refused("(?i)format orc")


def test_data_outside_the_allowed_prefixes_is_refused(source):
    source.create_with_rows(create_rows([1]), **{"write.data.path": "s3://stagedex/private"})
    source.assert_refused("not within .* --import-prefixes")


def test_root_of_a_table_is_refused_with_the_remedy(source, table):
    location = source.create_with_rows(create_rows([1])).location()
    with pytest.raises(stagedex.BuildError, match=r"current \*\.metadata\.json"):
        table.import_parquet(location).wait()
    with pytest.raises(stagedex.InvalidInputError, match="metadata location"):
        table.import_parquet(location, format="iceberg")
    with pytest.raises(stagedex.InvalidInputError, match="source_version needs"):
        table.import_parquet(location, format="parquet", source_version=1)
