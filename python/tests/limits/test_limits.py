"""Each limit of docs/security.md refuses its request, and the node's memory stays small."""

import contextlib
import http.client
import json
import select
import time
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import API_KEY, fetch_text, start_cluster, wait_until

MEMORY_CAP_BYTES = 192 << 20
MAX_UPLOAD_COUNT = 64
JSON_LINES = "application/x-ndjson"


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("limits")) as cluster:
        cluster.connect().create_table("limited").add([{"id": 1, "title": "red"}])
        url = cluster.list_urls()[0]
        yield url
        assert cluster.connect().open_table("limited").count_rows() == 1
        peak_bytes = json.loads(fetch_text(url + "/metrics.json"))["peak_memory_bytes"]
        print(f"peak resident size: {peak_bytes >> 20} MiB")
        assert peak_bytes <= MEMORY_CAP_BYTES


def start_request(url, route, body, media_type="application/json", size_bytes=None):
    """Send `body`, which may be shorter than the declared `size_bytes`."""
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=30)
    headers = {"Authorization": f"Bearer {API_KEY}", "Content-Type": media_type}
    headers["Content-Length"] = str(size_bytes or len(body))
    connection.request("POST", f"/v1/tables/limited/{route}", body, headers)
    return contextlib.closing(connection)


def get_status(*arguments, **options):
    with start_request(*arguments, **options) as connection:
        return connection.getresponse().status


@pytest.mark.parametrize(
    ("field", "value", "expected_status"),
    [
        ("text", "x" * (1 << 20), 413),
        ("text", "x" * 20_000, 400),
        ("phrase", "x " * 1025, 400),
        ("filter", "id IN (" + "1," * 300_000 + "1)", 400),
        ("filter", "(" * 200_000 + "id = 1" + ")" * 200_000, 400),
        ("filter", "NOT " * 100_000 + "id = 1", 400),
        ("filter", "id = 1" + " OR id = 1" * 5000, 400),
        ("filter", f"title LIKE '{'%x' * 513}'", 400),
    ],
    ids=lambda value: str(value)[:12],
)
def test_oversized_query_is_refused(url, field, value, expected_status):
    assert get_status(url, "query", json.dumps({field: value})) == expected_status


def test_oversized_rows_are_refused(url):
    assert get_status(url, "append", b"", JSON_LINES, size_bytes=5 << 30) == 413
    line = json.dumps({"id": 2, "title": "x" * (17 << 20)})
    assert get_status(url, "append", line, JSON_LINES) == 413


def test_rows_that_decompress_beyond_the_limit_are_refused(url):
    rows = pa.table({"id": [2], "title": ["x" * (300 << 20)]})
    parquet, stream = pa.BufferOutputStream(), pa.BufferOutputStream()
    pq.write_table(rows, parquet, compression="zstd", write_statistics=False)
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_stream(stream, rows.schema, options=options) as writer:
        writer.write_table(rows)
    for sink, name in [(parquet, "parquet"), (stream, "arrow.stream")]:
        body = sink.getvalue().to_pybytes()
        assert get_status(url, "append", body, f"application/vnd.apache.{name}") == 413


def test_uploads_beyond_the_limit_are_refused_while_queries_are_served(url):
    with contextlib.ExitStack() as stack:
        uploads = [
            stack.enter_context(start_request(url, "append", b"{", JSON_LINES, size_bytes=2 << 20))
            for _ in range(MAX_UPLOAD_COUNT + 1)
        ]
        # The node may read them in any order. The admitted ones wait for the rest of their bodies.
        answered, _, _ = select.select([upload.sock for upload in uploads], [], [], 30)
        refused = [upload for upload in uploads if upload.sock in answered]
        assert [upload.getresponse().status for upload in refused] == [429]
        assert get_status(url, "query", "{}") == 200
    wait_until(lambda: get_status(url, "append", b"{", JSON_LINES) == 400)


def test_stalled_uploads_yield_to_a_new_one(url):
    with contextlib.ExitStack() as stack:
        for _ in range(500):
            stack.enter_context(start_request(url, "append", b"{", JSON_LINES, size_bytes=2 << 20))
        start_time = time.monotonic()
        wait_until(lambda: get_status(url, "append", b"{", JSON_LINES) == 400)
        assert time.monotonic() - start_time < 30, "the idle timeout freed the room"
