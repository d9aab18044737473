"""Vector queries whose ranking would read the table's own vectors, while the store is slow or paused."""

import threading

import numpy as np
import pyarrow as pa
import pytest
from harness import poll_until, run_concurrently, wait_for
from stagedex import ScalarIndex, TextIndex, VectorIndex

DIMENSION, GROUP_COUNT, GROUP_LENGTH = 64, 1500, 10


@pytest.mark.parametrize("shard_count", [1, 2])
def test_near_duplicates_are_found_during_a_store_outage(testbed, node, shard_count):
    random = np.random.default_rng(0)
    groups = np.arange(GROUP_COUNT * GROUP_LENGTH) % GROUP_COUNT
    vectors = random.standard_normal((GROUP_COUNT, DIMENSION))[groups]
    vectors = (vectors + 1e-4 * random.standard_normal(vectors.shape)).astype("f4")
    table = node.create_table()
    for keys in np.array_split(np.arange(len(vectors)), 2):
        embeddings = pa.FixedSizeListArray.from_arrays(vectors[keys].ravel(), DIMENSION)
        table.add(pa.table({"id": keys, "embedding": embeddings}))
    table.create_index(VectorIndex("embedding"), shard_count=shard_count).wait()
    # A restarted node is ready once it has loaded its share, and no query has cached a vector.
    node.restart()
    node.send_query(vector=[100.0] * DIMENSION, limit=1, consistency="strong").require_success()
    query_keys = range(len(vectors) - 1, len(vectors) - GROUP_COUNT, -50)

    def list_hits(key):
        response = node.send_query(vector=vectors[key].tolist(), timeout_ms=5_000)
        assert response.status == 200, response
        return [row["id"] for row in response.body["rows"]]

    testbed.store.pause()
    try:
        for key, hits in zip(query_keys, run_concurrently(list_hits, query_keys, 6), strict=True):
            assert sorted(hits) == list(range(key % GROUP_COUNT, len(vectors), GROUP_COUNT))
    finally:
        testbed.store.resume()


def test_slow_store_does_not_lower_the_recall_near_distant_rows(testbed):
    node = testbed.start_cluster(store_proxy=True)
    random = np.random.default_rng(0)
    center = 100 * random.standard_normal(32)
    distant_vectors = (center + random.standard_normal((6000, 32))).astype("f4")
    queries = (center + random.standard_normal((10, 32))).astype("f4")
    table = testbed.coordinator.create_table()

    def append_vectors(keys, vectors):
        embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), 32)
        table.add(pa.table({"id": keys, "embedding": embeddings}))

    append_vectors(np.arange(100_000, 120_000), random.standard_normal((20_000, 32), "f4"))
    table.create_index(VectorIndex("embedding", metric="l2")).wait()
    for keys in np.array_split(np.arange(len(distant_vectors)), 3):
        append_vectors(keys, distant_vectors[keys])
    options = {"columns": ["id"], "consistency": "strong", "timeout_ms": 120_000}
    node.send_query(vector=[0.0] * 32, filter="id >= 100000", **options).require_success()
    node.store_proxy.delay_requests(1.5, "GET", "/files/")

    def measure_recall(query):
        body = {"vector": query.tolist()} | options
        rows = node.send_post("query", body, timeout=130).require_success()["rows"]
        expected_keys = np.argsort(((distant_vectors - query) ** 2).sum(axis=1))[:10]
        return len({row["id"] for row in rows} & set(expected_keys.tolist())) / 10

    assert np.mean(run_concurrently(measure_recall, queries, 2)) >= 0.95


def list_outage_statuses(testbed, node, queries):
    """Restart `node`, and return the statuses of `queries` while the store is paused."""
    node.restart()
    node.send_query(filter="id = 0", columns=["id"], consistency="strong").require_success()
    testbed.store.pause()
    try:
        return list(run_concurrently(lambda query: node.send_query(**query).status, queries, 6))
    finally:
        testbed.store.resume()


def test_vector_column_does_not_displace_a_returned_column(testbed):
    # The cache holds the indexes and `body`, but not also the vectors.
    node = testbed.start_cluster(cache_size="80MiB")
    random, row_count = np.random.default_rng(0), 40_000
    vectors = random.standard_normal((row_count, 128), "f4")
    vectors[-4000:] = np.repeat(vectors[:200], 20, axis=0)
    columns = {
        "id": np.arange(row_count),
        "embedding": pa.FixedSizeListArray.from_arrays(vectors.ravel(), 128),
        "title": [f"w{key}" for key in range(row_count)],
        "body": [random.bytes(700).hex() for _ in range(row_count)],
    }
    node.create_table(pa.table(columns), VectorIndex("embedding"), TextIndex("title"))
    options = {"columns": ["body"], "timeout_ms": 10_000}
    queries = [{"text": f"w{key}"} | options for key in range(7, row_count, 7000)]
    assert set(list_outage_statuses(testbed, node, queries)) == {200}


@pytest.mark.parametrize(
    "row_norm",
    [20],
)
def test_filtered_dot_query_is_answered_during_a_store_outage(testbed, node, row_norm):
    row_count, query_count = 15_000, 12
    vectors = np.random.default_rng(0).standard_normal((row_count + query_count, DIMENSION), "f4")
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    vectors, queries = row_norm * vectors[:row_count], 400 / row_norm * vectors[row_count:]
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION)
    keys = np.arange(row_count)
    rows = pa.table({"id": keys, "embedding": embeddings, "shop": keys % 750})
    node.create_table(rows, VectorIndex("embedding", metric="dot"), ScalarIndex("shop"))
    options = {"columns": ["id"], "timeout_ms": 10_000 if row_norm > 1 else 2_000}
    queries = [
        {"vector": query.tolist(), "filter": f"shop = {shop}"} | options
        for shop, query in enumerate(queries)
    ]
    assert set(list_outage_statuses(testbed, node, queries)) == {200}


def create_shop_rows(vectors):
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION)
    keys = np.arange(len(vectors))
    return pa.table({"id": keys, "embedding": embeddings, "shop": keys % (len(keys) // 20)})


@pytest.mark.parametrize(
    ("copy_count", "cache_size"),
    [(20_000, "256MiB")],
)
def test_indexed_copies_are_found_during_a_store_outage(testbed, copy_count, cache_size):
    node = testbed.start_cluster(cache_size=cache_size)
    vectors = np.random.default_rng(0).standard_normal((100_000, DIMENSION), "f4")
    vectors[-copy_count:] = np.repeat(vectors[: copy_count // 4], 4, axis=0)
    node.create_table(create_shop_rows(vectors), VectorIndex("embedding"))
    options = {"columns": ["id"], "timeout_ms": 10_000}
    queries = [{"vector": vector.tolist()} | options for vector in vectors[:6]]
    assert set(list_outage_statuses(testbed, node, queries)) == {200}


@pytest.mark.parametrize("norm", [1])
def test_filtered_dot_query_is_answered_from_a_small_cache_during_a_store_outage(testbed, norm):
    node = testbed.start_cluster(cache_size="24MiB")
    vectors = np.random.default_rng(0).standard_normal((100_006, DIMENSION), "f4")
    vectors *= norm / np.linalg.norm(vectors, axis=1, keepdims=True)
    vectors, queries = np.split(vectors, [100_000])
    indexes = VectorIndex("embedding", metric="dot"), ScalarIndex("shop")
    node.create_table(create_shop_rows(vectors), *indexes)
    options = {"columns": ["id"], "filter": "shop = 0", "limit": 20, "timeout_ms": 10_000}
    queries = [{"vector": query.tolist()} | options for query in queries]
    assert set(list_outage_statuses(testbed, node, queries)) == {200}


@pytest.mark.parametrize("is_assigned", [True, False])
def test_restarted_node_is_not_ready_before_its_columns_have_loaded(testbed, is_assigned):
    node = testbed.start_cluster(store_proxy=True)
    if not is_assigned:
        node.stop()
    vectors = 20 * np.random.default_rng(0).standard_normal((15_000, DIMENSION), "f4")
    testbed.coordinator.create_table(
        create_shop_rows(vectors), VectorIndex("embedding", metric="dot")
    )
    if is_assigned:
        node.stop()
    has_stalled, is_released = threading.Event(), threading.Event()

    def hold_column_read(request):
        reply = request.forward()
        if len(reply.body) > 512 << 10:
            has_stalled.set()
            is_released.wait()
        return reply

    node.store_proxy.intercept_requests("GET", ".parquet", hold_column_read)
    try:
        node.start()
        wait_for("a read of the vector column", has_stalled.is_set)
        assert not poll_until(node.is_ready, 2)
    finally:
        is_released.set()
    node.wait_until_ready()
