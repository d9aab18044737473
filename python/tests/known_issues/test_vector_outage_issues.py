"""Open bugs in the subject of `query_tier/test_vector_outage.py`."""

import numpy as np
import pyarrow as pa
import pytest
from query_tier import test_vector_outage
from query_tier.test_vector_outage import DIMENSION, create_shop_rows, list_outage_statuses
from stagedex import VectorIndex

from . import mark_known_issue


@mark_known_issue("H31: a node loads no vectors for copies that the build did not measure")
def test_appended_copies_are_found_during_a_store_outage(testbed, node):
    vectors = np.random.default_rng(0).standard_normal((15_000, DIMENSION), "f4")

    def create_rows(first_key, vectors):
        embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION)
        return pa.table({"id": first_key + np.arange(len(vectors)), "embedding": embeddings})

    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding"))
    table.add(create_rows(len(vectors), vectors[:10]))
    node.restart()
    node.send_query(vector=[100.0] * DIMENSION, limit=1, consistency="strong").require_success()
    testbed.store.pause()
    try:
        response = node.send_query(vector=vectors[0].tolist(), limit=2, timeout_ms=3_000)
    finally:
        testbed.store.resume()
    assert response.status == 200, response


@pytest.mark.parametrize(
    "row_norm",
    [pytest.param(1, marks=mark_known_issue("H46: a build does not know the queries' norm"))],
)
def test_filtered_dot_query_is_answered_during_a_store_outage(testbed, node, row_norm):
    test_vector_outage.test_filtered_dot_query_is_answered_during_a_store_outage(
        testbed, node, row_norm
    )


@pytest.mark.parametrize(
    ("copy_count", "cache_size"),
    [
        pytest.param(24, "256MiB", marks=mark_known_issue("H31: a build misses rare copies")),
        pytest.param(20_000, "24MiB", marks=mark_known_issue("H31: only the index fits the cache")),
    ],
)
def test_indexed_copies_are_found_during_a_store_outage(testbed, copy_count, cache_size):
    test_vector_outage.test_indexed_copies_are_found_during_a_store_outage(
        testbed, copy_count, cache_size
    )


@mark_known_issue("H31: hits that nearly tie by chance are ranked by vectors that no node loads")
def test_independent_vectors_are_searched_during_a_store_outage(testbed, node):
    vectors = np.random.default_rng(0).standard_normal((17_000, DIMENSION), "f4")
    vectors, queries = np.split(vectors, [15_000])
    node.create_table(create_shop_rows(vectors), VectorIndex("embedding"))
    options = {"columns": ["id"], "timeout_ms": 3_000}
    queries = [{"vector": query.tolist()} | options for query in queries]
    assert list_outage_statuses(testbed, node, queries).count(200) == len(queries)


@pytest.mark.parametrize(
    "norm", [pytest.param(20, marks=mark_known_issue("H46: only the index fits the cache"))]
)
def test_filtered_dot_query_is_answered_from_a_small_cache_during_a_store_outage(testbed, norm):
    test_vector_outage.test_filtered_dot_query_is_answered_from_a_small_cache_during_a_store_outage(
        testbed, norm
    )
