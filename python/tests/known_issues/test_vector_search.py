"""The hits of vector queries."""

import time

import numpy as np
import pyarrow as pa
from stagedex import VectorIndex

from . import mark_known_issue


def create_correlated_vectors(row_count, seed):
    """Return vectors of 64 dimensions that lie in one subspace of 16."""
    basis = np.random.default_rng(0).standard_normal((16, 64))
    return (np.random.default_rng(seed).standard_normal((row_count, 16)) @ basis).astype("f4")


def create_rows(first_key, vectors):
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), 64)
    return pa.table({"id": range(first_key, first_key + len(vectors)), "embedding": embeddings})


def list_hits(table, vector, limit):
    return table.search(vector).limit(limit).to_arrow()["id"].to_pylist()


@mark_known_issue("A4: each shard probes its own partitions")
def test_copy_in_another_shard_does_not_displace_the_row_with_the_smaller_key(node):
    row_count, table = 20_000, node.create_table()
    for first_key in (0, row_count):
        vectors = create_correlated_vectors(row_count, 1)
        # The second shard has 5,000 copies among shorter vectors, so it is searched differently.
        if first_key:
            vectors[5000:] = create_correlated_vectors(row_count - 5000, 2) / 2
        table.add(create_rows(first_key, vectors))
    table.create_index(VectorIndex("embedding", metric="dot"), shard_count=2).wait()
    for vector in create_correlated_vectors(1000, 3):
        keys = set(list_hits(table, vector, 300))
        assert {key - row_count for key in keys if 0 <= key - row_count < 5000} <= keys


@mark_known_issue("A8: without candidate_count, a search's batches depend on what is loaded")
def test_loaded_and_cold_nodes_return_the_same_hits(testbed, node):
    rows = create_rows(0, create_correlated_vectors(100_000, 1))
    table = node.create_table(rows, VectorIndex("embedding"))
    vectors = create_correlated_vectors(300, 2)
    time.sleep(2)
    loaded_hits = [list_hits(table, vector, 100) for vector in vectors]
    node.stop()
    cold_table = testbed.start_query_node(cache_size="1MiB").connect().open_table(table.name)
    for vector, hits in zip(vectors, loaded_hits, strict=True):
        assert list_hits(cold_table, vector, 100) == hits
