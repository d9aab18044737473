"""Open bugs in the subject of `search/test_vector_search.py`."""

import numpy as np
from search.test_vector_search import (
    create_correlated_vectors,
    create_rows,
    list_hits,
)
from stagedex import VectorIndex

from . import mark_known_issue


@mark_known_issue("A4: up to five rows with equal codes tie if the query is far from them")
def test_rows_with_equal_codes_are_ordered_by_distance(node):
    row_count, originals = 5000, create_correlated_vectors(5000, 1)
    vectors = np.vstack([originals, originals + 1e-5 * create_correlated_vectors(row_count, 2)])
    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric="l2"))
    for query in create_correlated_vectors(50, 3):
        keys = list_hits(table, query, 10)
        distances = ((vectors[keys].astype("f8") - query) ** 2).sum(axis=1)
        assert (np.diff(distances) > -1e-6 * distances[1:]).all(), (keys, distances)
