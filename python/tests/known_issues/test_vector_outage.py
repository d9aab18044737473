"""Vector queries whose ranking would read the table's own vectors, while the store is paused."""

import numpy as np
import pyarrow as pa
import pytest
from stagedex import VectorIndex

from .harness import poll_until, run_concurrently

DIMENSION, GROUP_COUNT, GROUP_LENGTH = 64, 1500, 10


@pytest.mark.parametrize("shard_count", [1, 2])
def test_near_duplicates_are_ranked_by_their_codes_only_during_a_store_outage(
    testbed, node, shard_count
):
    random = np.random.default_rng(0)
    groups = np.arange(GROUP_COUNT * GROUP_LENGTH) % GROUP_COUNT
    vectors = random.standard_normal((GROUP_COUNT, DIMENSION))[groups]
    vectors = (vectors + 1e-4 * random.standard_normal(vectors.shape)).astype("f4")
    table = node.create_table()
    for keys in np.array_split(np.arange(len(vectors)), 2):
        embeddings = pa.FixedSizeListArray.from_arrays(vectors[keys].ravel(), DIMENSION)
        table.add(pa.table({"id": keys, "embedding": embeddings}))
    table.create_index(VectorIndex("embedding"), shard_count=shard_count).wait()
    # A restarted node is ready once it has loaded the index, and has cached no original vector.
    node.restart()
    node.send_query(vector=[100.0] * DIMENSION, limit=1, consistency="strong").require_success()
    query_keys = range(len(vectors) - 1, len(vectors) - GROUP_COUNT, -50)

    def list_hits(key):
        response = node.send_query(vector=vectors[key].tolist(), timeout_ms=20_000)
        assert response.status == 200, response
        return [row["id"] for row in response.body["rows"]]

    testbed.store.pause()
    try:
        for key, hits in zip(query_keys, run_concurrently(list_hits, query_keys, 6), strict=True):
            assert sorted(hits) == list(range(key % GROUP_COUNT, len(vectors), GROUP_COUNT))
        repeatable_query = {"candidate_count": 10, "timeout_ms": 3000}
        assert node.send_query(vector=vectors[-1].tolist(), **repeatable_query).status == 503
    finally:
        testbed.store.resume()
    assert poll_until(lambda: all(list_hits(key)[0] == key for key in query_keys), 30)
