"""Open bugs in the subject of `search/test_vector_search.py`."""

import numpy as np
from search.test_vector_search import (
    create_correlated_vectors,
    create_rows,
    list_hits,
)
from stagedex import VectorIndex

from . import mark_known_issue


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


@mark_known_issue("A4: up to five rows with equal codes tie if the query is far from them")
def test_rows_with_equal_codes_are_ordered_by_distance(node):
    row_count, originals = 5000, create_correlated_vectors(5000, 1)
    vectors = np.vstack([originals, originals + 1e-5 * create_correlated_vectors(row_count, 2)])
    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric="l2"))
    for query in create_correlated_vectors(50, 3):
        keys = list_hits(table, query, 10)
        distances = ((vectors[keys].astype("f8") - query) ** 2).sum(axis=1)
        assert (np.diff(distances) > -1e-6 * distances[1:]).all(), (keys, distances)
