"""Sample rows, and request bodies."""

import io
import json

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet

ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream"


def create_vectors(row_count: int, dimension: int, seed: int = 0) -> pa.Array:
    values = np.random.default_rng(seed).standard_normal(row_count * dimension, np.float32)
    return pa.FixedSizeListArray.from_arrays(values, dimension)


def create_products(first_key: int, row_count: int, dimension: int = 8) -> pa.Table:
    keys = range(first_key, first_key + row_count)
    titles = [f"word{key % 100} item{key}" for key in keys]
    vectors = create_vectors(row_count, dimension, first_key)
    return pa.table({"id": keys, "title": titles, "embedding": vectors})


def encode_parquet(rows, **options):
    body = io.BytesIO()
    pyarrow.parquet.write_table(rows, body, **options)
    return body.getvalue()


def encode_body(body):
    """Encode a dict as JSON, a list as JSON Lines and a table as Arrow. Bytes are Parquet."""
    if isinstance(body, bytes):
        return body, "application/vnd.apache.parquet"
    if isinstance(body, list):
        return "\n".join(map(json.dumps, body)).encode(), "application/x-ndjson"
    if isinstance(body, pa.Table):
        stream = io.BytesIO()
        with pa.ipc.new_stream(stream, body.schema) as writer:
            writer.write_table(body)
        return stream.getvalue(), ARROW_MEDIA_TYPE
    return None if body is None else json.dumps(body).encode(), "application/json"


def list_paths(table, kind, version=None):
    return [file["path"] for file in table.list_files(version) if file["kind"] == kind]
