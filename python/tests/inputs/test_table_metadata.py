"""Imports whose metadata is malformed, expands, or arrives damaged."""

import base64
import gzip
import json
import struct
import urllib.parse
import uuid
import zlib

import pyarrow as pa
import pytest
from harness import IMPORT_PREFIX, encode_parquet, poll_until
from harness.proxies import Reply, create_store_error
from pyroaring import BitMap64

from inputs.test_delta import BITMAP_MAGIC, Z85_FROM_BASE85

ROWS = encode_parquet(pa.table({"id": [1, 2, 3]}))
ADD = {"path": "rows.parquet", "partitionValues": {}, "size": len(ROWS)}
ADD |= {"modificationTime": 0, "dataChange": True}
VALUE = "private-value"


def encode_long(value):
    value, output = value << 1, bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes([*output, value])


def encode_bytes(content):
    return encode_long(len(content)) + content


def encode_avro(schema, block, codec="null", record_count=1):
    """`codec` has already compressed `block`."""
    entries, marker = ["avro.schema", json.dumps(schema), "avro.codec", codec], bytes(16)
    header = encode_long(2) + b"".join(encode_bytes(it.encode()) for it in entries) + b"\0"
    return b"Obj\1" + header + marker + encode_long(record_count) + encode_bytes(block) + marker


def create_record(name="r", **types):
    fields = [{"name": name, "type": field_type} for name, field_type in types.items()]
    return {"type": "record", "name": name, "fields": fields}


def create_field(name, field_type):
    return {"name": name, "type": field_type, "nullable": True, "metadata": {}}


def nest_value(value, depth, wrap):
    for _ in range(depth):
        value = wrap(value)
    return value


def encode_nested_parquet(depth):
    """Return a file without rows, whose only column is in `depth` groups."""
    count = encode_long((depth + 1) // 2)
    assert depth % 2 == 1
    group, leaf = b"\x35\x00\x18\x01a\x15\x02\x00", b"\x15\x04\x25\x00\x18\x01a\x00"
    footer = b"\x15\x02\x19\xfc" + count + group * depth + leaf + b"\x16\x00\x19\x0c\x00"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"


class Importer:
    """A cluster whose only worker is killed if it exceeds its memory limit."""

    def __init__(self, testbed, memory_limit_mib=256, **worker_options):
        self.testbed, self.url = testbed, IMPORT_PREFIX.rstrip("/")
        testbed.start_coordinator("--lease-timeout=2s")
        self.worker = testbed.start_worker(1, memory_limit_mib, **worker_options)
        self.node = testbed.start_query_node()
        self.table = self.node.create_table(auto_index=False)
        testbed.write_object("incoming/rows.parquet", ROWS)

    def write_commit(self, version, *actions):
        content = "\n".join(it if isinstance(it, str) else json.dumps(it) for it in actions)
        self.testbed.write_object(f"incoming/_delta_log/{version:020}.json", content.encode())

    def write_delta(self, *fields, partitions=(), **add_fields):
        """Return the actions that define the table."""
        features = {name: ["deletionVectors"] for name in ["readerFeatures", "writerFeatures"]}
        schema = {"type": "struct", "fields": [create_field("id", "long"), *fields]}
        metadata = {"id": "t", "format": {"provider": "parquet", "options": {}}}
        metadata |= {"schemaString": json.dumps(schema), "partitionColumns": list(partitions)}
        protocol = {"minReaderVersion": 3, "minWriterVersion": 7} | features
        actions = [{"protocol": protocol}, {"metaData": metadata | {"configuration": {}}}]
        self.write_commit(0, *actions, {"add": ADD | add_fields})
        return actions

    def write_checkpoint(self, content):
        self.testbed.write_object(f"incoming/_delta_log/{0:020}.checkpoint.parquet", content)

    def write_iceberg(self, manifest_list, encode=bytes, other_snapshot_count=0):
        snapshot = {"snapshot-id": 1, "sequence-number": 1, "timestamp-ms": 1, "schema-id": 0}
        snapshot |= {"summary": {"operation": "append"}, "manifest-list": f"{self.url}/list.avro"}
        summary = {"operation": "append"} | {f"count-{index}": "1000" for index in range(20)}
        others = [
            snapshot | {"snapshot-id": 2 + it, "summary": summary}
            for it in range(other_snapshot_count)
        ]
        fields = [{"id": 1, "name": "id", "required": False, "type": "long"}]
        metadata = {
            "format-version": 2,
            "table-uuid": "00000000-0000-4000-8000-000000000000",
            "location": self.url,
            "last-sequence-number": 1,
            "last-updated-ms": 1,
            "last-column-id": 1,
            "current-schema-id": 0,
            "schemas": [{"type": "struct", "schema-id": 0, "fields": fields}],
            "default-spec-id": 0,
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "last-partition-id": 999,
            "default-sort-order-id": 0,
            "sort-orders": [{"order-id": 0, "fields": []}],
            "properties": {"schema.name-mapping.default": '[{"field-id": 1, "names": ["id"]}]'},
            "current-snapshot-id": 1,
            "snapshots": [snapshot, *others],
        }
        self.testbed.write_object("incoming/list.avro", manifest_list)
        self.testbed.write_object("incoming/1.metadata.json", encode(json.dumps(metadata).encode()))
        self.url += "/1.metadata.json"

    def run_import(self):
        """Return the import's error, or None."""
        job = self.table.import_parquet(self.url)
        # An import computes for up to 20 s on an idle machine, and its speed is not under test.
        poll_until(lambda: job.status()["state"] != "running" or not self.worker.is_running(), 600)
        assert not self.worker.exceeds_memory_limit()
        assert self.worker.is_running()
        status = job.status()
        assert status["state"] in ("committed", "failed")
        return status["error"]

    def read_logs(self):
        return "".join(process.log_path.read_text() for process in self.testbed.processes)


@pytest.fixture
def importer(testbed):
    return Importer(testbed)


def create_deflate_bomb():
    compressor = zlib.compressobj(wbits=-15)
    block = b"".join(compressor.compress(bytes(1 << 24)) for _ in range(32)) + compressor.flush()
    return encode_avro(create_record(a="long"), block, "deflate")


def create_null_array():
    schema = create_record(a={"type": "array", "items": "null"})
    return encode_avro(schema, encode_long(50_000_000) + b"\0")


def create_deep_schema():
    array_type = nest_value("long", 100, lambda items: {"type": "array", "items": items})
    return encode_avro(create_record(a=array_type), b"\0")


@pytest.mark.parametrize(
    ("create_list", "expected"),
    [
        (lambda: encode_avro(create_record(a="r"), b"\0"), 'refers to "r"'),
        (create_deep_schema, "levels deep"),
        (create_null_array, "values for each byte"),
        (create_deflate_bomb, "--memory-limit"),
        (lambda: encode_avro("long", b"\xff\xff\xff\xff\x0f0000", "snappy"), "--memory-limit"),
    ],
)
def test_manifest_list_that_expands_fails_its_import(importer, create_list, expected):
    importer.write_iceberg(create_list())
    assert expected in importer.run_import()


def test_iceberg_table_with_many_snapshots_and_statistics_is_listed_in_little_memory(importer):
    counts = {"type": "array", "items": create_record("count", key="int", value="long")}
    file_type = create_record(
        "file",
        file_path="string",
        file_format="string",
        partition=create_record("partition"),
        record_count="long",
        file_size_in_bytes="long",
        value_counts=counts,
    )
    file = b"".join(encode_bytes(it.encode()) for it in [f"{importer.url}/rows.parquet", "PARQUET"])
    file += encode_long(3) + encode_long(len(ROWS)) + encode_long(5000)
    file += b"".join(encode_long(index) + b"\2" for index in range(5000)) + b"\0"
    # The manifest is of format 1, and its only live entry is the last.
    block = (b"\4" + file) * 999 + b"\2" + file
    block = pa.compress(block, "snappy", asbytes=True) + struct.pack(">I", zlib.crc32(block))
    manifest = encode_avro(create_record(status="int", data_file=file_type), block, "snappy", 1000)
    importer.testbed.write_object("incoming/manifest.avro", manifest)
    list_type = create_record(manifest_path="string", partition_spec_id="int")
    manifest_list = encode_avro(
        list_type, encode_bytes(f"{importer.url}/manifest.avro".encode()) + b"\0"
    )
    importer.write_iceberg(manifest_list, gzip.compress, other_snapshot_count=50_000)
    assert importer.run_import() is None
    assert importer.table.count_rows() == 3


def test_checkpoint_with_a_deep_schema_fails_its_import(importer):
    importer.write_delta()
    importer.write_checkpoint(encode_nested_parquet(15_999))
    assert "levels deep" in importer.run_import()


def test_commit_with_a_deep_value_fails_its_import(importer):
    importer.write_delta()
    importer.write_commit(1, '{"add": {"path": ' + "[" * 100_000 + "]" * 100_000 + "}}")
    assert "levels deep" in importer.run_import()


@pytest.mark.parametrize("depth", [120, 500])
def test_delta_schema_that_is_deep_fails_its_import(importer, depth):
    def create_array(element_type):
        return {"type": "array", "elementType": element_type, "containsNull": True}

    importer.write_delta(create_field("deep", nest_value("long", depth, create_array)))
    assert importer.run_import()


def test_checkpoint_whose_listing_expands_fails_its_import(testbed):
    importer = Importer(testbed, memory_limit_mib=1024)
    actions = importer.write_delta(create_field("region", "string"), partitions=["region"])
    strings, names = pa.map_(pa.string(), pa.string()), pa.list_(pa.string())
    protocol_type = {"minReaderVersion": pa.int32(), "minWriterVersion": pa.int32()}
    protocol_type |= {"readerFeatures": names, "writerFeatures": names}
    metadata_type = {"id": pa.string(), "schemaString": pa.string(), "partitionColumns": names}
    metadata_type["format"] = pa.struct({"provider": pa.string(), "options": strings})
    add_type = {"path": pa.string(), "partitionValues": strings, "size": pa.int64()}
    add_type |= {"modificationTime": pa.int64(), "dataChange": pa.bool_()}
    types = {"protocol": protocol_type, "add": add_type}
    types["metaData"] = metadata_type | {"configuration": strings}
    schema = pa.schema({name: pa.struct(fields) for name, fields in types.items()})
    add = ADD | {"partitionValues": {"region": "x" * 10_000}}
    actions += [{"add": add | {"path": f"{index}.parquet"}} for index in range(15_000)]
    rows = pa.Table.from_pylist(actions, schema)
    importer.write_checkpoint(encode_parquet(rows, compression="zstd"))
    assert "128 MiB of paths and partition values" in importer.run_import()


def write_removals(importer, commit_count):
    """Each commit has 2 MB, in which it removes 1,000 files."""
    for version in range(1, commit_count + 1):
        paths = (f"{'x' * 2000}/{version}-{index}.parquet" for index in range(1000))
        importer.write_commit(
            version, *({"remove": {"path": path, "dataChange": True}} for path in paths)
        )


def test_commits_whose_paths_exceed_the_memory_limit_fail_their_import(importer):
    # With the schema in the last commit, the log is read only once.
    importer.write_commit(151, *importer.write_delta())
    write_removals(importer, 150)
    assert "--memory-limit" in importer.run_import()


def test_commits_whose_paths_fit_the_memory_limit_are_imported(importer):
    importer.write_delta()
    write_removals(importer, 20)
    assert importer.run_import() is None
    assert importer.table.count_rows() == 3


def add_listed_keys(importer, prefix, page_count, name_length, extension):
    """Extend each whole listing of `prefix` by pages of 1,000 keys without an object."""

    def list_page(request):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(request.path).query))
        if query.get("prefix") != prefix or "max-keys" in query:
            return request.forward()
        page_index = int(query.get("continuation-token", 0))
        if page_index == 0:
            body = request.forward().body.decode()
            entries = body[body.index("<Contents>") : body.rindex("</Contents>")] + "</Contents>"
        else:
            entries = "".join(
                f"<Contents><Key>{prefix}x{1000 * page_index + index:0{name_length}}.{extension}"
                "</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                for index in range(1000)
            )
        if page_index < page_count:
            entries += f"<NextContinuationToken>{page_index + 1}</NextContinuationToken>"
        return Reply(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())

    importer.worker.store_proxy.intercept_requests("GET", "list-type", list_page)


@pytest.mark.parametrize(("name_length", "is_imported"), [(20, True), (990, False)])
def test_listing_of_a_long_log_stays_within_the_memory_limit(testbed, name_length, is_imported):
    importer = Importer(testbed, store_proxy=True)
    importer.write_delta()
    add_listed_keys(importer, "incoming/_delta_log/", 130, name_length, "crc")
    error = importer.run_import()
    assert error is None if is_imported else "--memory-limit" in error


def test_listing_of_long_keys_of_parquet_files_fails_its_import(testbed):
    importer = Importer(testbed, store_proxy=True)
    add_listed_keys(importer, "incoming/", 99, 990, "parquet")
    assert "--memory-limit" in importer.run_import()


def create_expanding_field():
    """Return a field whose JSON has 4 MB, and takes over 300 MiB once it is parsed."""
    return create_field("note", "string") | {"metadata": {"items": [{"": 0}] * 500_000}}


def test_delta_schema_that_expands_fails_its_import(importer):
    importer.write_delta(create_expanding_field())
    assert "--memory-limit" in importer.run_import()


def test_checkpoint_hint_that_expands_fails_its_import(importer):
    importer.write_delta()
    schema = {"type": "struct", "fields": [create_expanding_field()]}
    hint = json.dumps({"version": 0, "size": 3, "checkpointSchema": schema})
    importer.testbed.write_object("incoming/_delta_log/_last_checkpoint", hint.encode())
    assert "--memory-limit" in importer.run_import()


def test_checksum_file_that_expands_is_not_read(importer):
    protocol, metadata = importer.write_delta()
    schema = json.dumps({"type": "struct", "fields": [create_expanding_field()]})
    checksum = {"tableSizeBytes": len(ROWS), "numFiles": 1, "numMetadata": 1, "numProtocol": 1}
    checksum |= protocol | {"metadata": metadata["metaData"] | {"schemaString": schema}}
    importer.testbed.write_object(f"incoming/_delta_log/{0:020}.crc", json.dumps(checksum).encode())
    assert importer.run_import() is None
    assert importer.table.count_rows() == 3


def test_checkpoint_whose_sidecars_expand_fails_its_import(importer):
    importer.write_commit(1, *importer.write_delta())
    sidecar = {"path": "x" * 500, "sizeInBytes": 1, "modificationTime": 0}
    rows = pa.concat_tables([pa.table({"sidecar": [sidecar] * 1000})] * 500)
    importer.write_checkpoint(encode_parquet(rows, compression="zstd"))
    assert "--memory-limit" in importer.run_import()


@pytest.mark.parametrize(("cardinality", "expected"), [(1, "lists 1"), (1 << 28, None)])
def test_deletion_vector_stays_compressed(importer, cardinality, expected):
    bitmap = BitMap64()
    bitmap.add_range(2, 2 + (1 << 28))
    bitmap.run_optimize()
    content = struct.pack("<I", BITMAP_MAGIC) + bitmap.serialize()
    text = base64.b85encode(content, pad=True).translate(Z85_FROM_BASE85).decode()
    vector = {"storageType": "i", "pathOrInlineDv": text, "sizeInBytes": len(content)}
    importer.write_delta(deletionVector=vector | {"cardinality": cardinality})
    if expected:
        assert expected in importer.run_import()
    else:
        assert importer.run_import() is None
        assert [row["id"] for row in importer.table.search().consistency("strong").to_list()] == [
            1,
            2,
        ]


def test_wide_struct_that_a_file_lacks_is_filled_within_the_memory_limit(importer):
    rows = encode_parquet(pa.table({"id": range(30_000)}))
    importer.testbed.write_object("incoming/rows.parquet", rows)
    fields = [create_field(f"attribute_{index}", "string") for index in range(3000)]
    field = create_field("attributes", {"type": "struct", "fields": fields})
    importer.write_delta(field, size=len(rows))
    assert importer.run_import() is None
    assert importer.table.count_rows() == 30_000


@pytest.mark.parametrize("untyped_count", [0, 8])
def test_object_whose_vectors_are_all_null_leaves_their_type_to_a_later_one(
    importer, untyped_count
):
    vectors = pa.array([None, [0.5, 1.5]], pa.list_(pa.float32()))
    for key, embeddings in enumerate([*[[None]] * untyped_count, vectors[:1], vectors[1:]]):
        rows = encode_parquet(pa.table({"id": [key], "embedding": embeddings}))
        importer.testbed.write_object(f"incoming/plain/{key}.parquet", rows)
    importer.url += "/plain/"
    assert importer.run_import() is None
    assert importer.table.describe()["schema"][1]["type"] == "vector"


@pytest.mark.parametrize("value", [VALUE, [VALUE]])
def test_invalid_partition_value_is_in_no_error_and_no_log(importer, value):
    field = create_field("customer", "long")
    importer.write_delta(field, partitions=["customer"], partitionValues={"customer": value})
    error = importer.run_import()
    assert "partition" in error
    assert VALUE not in error + importer.read_logs()


def test_text_that_a_library_logs_is_escaped(testbed):
    importer = Importer(testbed, RUST_LOG="info")
    importer.write_delta(create_field("size", "x\x1b[2J\nforged"))
    assert importer.run_import()
    lines = [line for line in importer.read_logs().splitlines() if "forged" in line]
    assert any("delta_kernel" in line for line in lines)
    assert not any(line.startswith("forged") or "\x1b" in line for line in lines)


@pytest.mark.parametrize("request_index", range(2))
def test_one_head_response_without_a_length_hides_no_commit(testbed, request_index):
    importer, replies = Importer(testbed, store_proxy=True), []

    def damage_length(request):
        replies.append(request.forward())
        if len(replies) == request_index + 1:
            replies[-1].headers["content-length"] = 0
        return replies[-1]

    importer.write_delta()
    importer.write_commit(1, {"remove": {"path": "rows.parquet", "dataChange": True}})
    importer.worker.store_proxy.intercept_requests("HEAD", f"{1:020}.json", damage_length)
    assert importer.run_import() is None
    assert len(replies) > request_index
    assert importer.table.count_rows() == 0


def test_failed_search_for_a_marker_fails_the_import(testbed):
    importer, error = (
        Importer(testbed, store_proxy=True),
        create_store_error(400, "InvalidArgument"),
    )
    testbed.write_object("incoming/_temporary/0/rows.parquet", ROWS)
    testbed.write_object("incoming/day=1/rows.parquet", ROWS)
    importer.worker.store_proxy.intercept_requests("GET", "_temporary", lambda _: error)
    importer.url += "/day=1"
    assert "InvalidArgument" in importer.run_import()


@pytest.mark.parametrize("has_marker", [True, False])
def test_marker_of_iceberg_is_found_behind_a_page_of_other_keys(importer, has_marker):
    bucket = importer.testbed.open_bucket()
    for index in range(1000):
        bucket.open_output_stream(f"incoming/metadata/.v{index}.metadata.json.crc").close()
    if has_marker:
        importer.testbed.write_object(f"incoming/metadata/snap-1-1-{uuid.uuid4()}.avro", b"list")
    importer.testbed.write_object("incoming/data/rows.parquet", ROWS)
    importer.url += "/data"
    error = importer.run_import()
    assert "a table of Iceberg" in error if has_marker else error is None
