"""The hits of vector queries."""

import time

import numpy as np
import pyarrow as pa
import pytest
from harness import run_concurrently
from stagedex import ScalarIndex, VectorIndex


def create_correlated_vectors(row_count, seed):
    """Return vectors of 64 dimensions that lie in one subspace of 16."""
    basis = np.random.default_rng(0).standard_normal((16, 64))
    return (np.random.default_rng(seed).standard_normal((row_count, 16)) @ basis).astype("f4")


def create_rows(first_key, vectors):
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    return pa.table({"id": range(first_key, first_key + len(vectors)), "embedding": embeddings})


def list_hits(table, vector, limit):
    return table.search(vector).limit(limit).to_arrow()["id"].to_pylist()


def assert_same_hits_on_a_cold_node(testbed, node, **options):
    def list_all_hits(node):
        for vector in create_correlated_vectors(300, 2):
            response = node.send_query(vector=vector.tolist(), limit=100, **options)
            yield [row["id"] for row in response.require_success()["rows"]]

    rows = create_rows(0, create_correlated_vectors(100_000, 1))
    rows = rows.append_column("category", pa.array(np.arange(len(rows)) % 7))
    node.create_table(rows, VectorIndex("embedding"))
    time.sleep(2)
    loaded_hits = list(list_all_hits(node))
    node.stop()
    cold_node = testbed.start_query_node(cache_size="1MiB")
    for cold_hits, hits in zip(list_all_hits(cold_node), loaded_hits, strict=True):
        assert cold_hits == hits


@pytest.mark.slow
def test_loaded_and_cold_nodes_return_the_same_hits(testbed, node):
    assert_same_hits_on_a_cold_node(testbed, node)


@pytest.mark.slow
def test_loaded_and_cold_nodes_return_the_same_filtered_hits(testbed, node):
    assert_same_hits_on_a_cold_node(testbed, node, filter="category < 3")


def measure_recall(table, vectors, queries, metric="l2"):
    """Return the mean recall@10 under `l2` or `dot`. A tie with the tenth row counts as a hit."""
    vectors, hit_count = vectors.astype("f8"), 0
    all_distances = -2 * queries @ vectors.T
    if metric == "l2":
        all_distances += (vectors**2).sum(axis=1)
    for query, distances in zip(queries, all_distances, strict=True):
        max_distance = np.partition(distances, 9)[9] + 1e-6
        hit_count += (distances[list_hits(table, query, 10)] <= max_distance).sum()
    return hit_count / (10 * len(queries))


def test_tfidf_vectors_reach_the_target_recall(node):
    random, dimension, word_count = np.random.default_rng(0), 768, 20
    probabilities = 1 / np.arange(1, dimension + 1)
    probabilities /= probabilities.sum()
    weights = 1 - np.log(1 - (1 - probabilities) ** word_count)
    vectors = random.multinomial(word_count, probabilities, 20_200) * weights
    # Unit vectors have the same order under `l2` and `cosine`.
    vectors = (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype("f4")
    vectors, queries = vectors[:20_000], vectors[20_000:]
    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric="cosine"))
    assert measure_recall(table, vectors, queries) >= 0.95


def test_small_appended_topics_reach_the_target_recall(node):
    random, dimension, rank = np.random.default_rng(2), 384, 24
    basis = random.normal(size=(rank, dimension)) / rank**0.5
    centers, topics = random.normal(size=(60, rank)), 0.3 * random.normal(size=(30, dimension))
    latent = centers[random.integers(0, 60, 20_000)] + 0.7 * random.normal(size=(20_000, rank))
    indexed = (latent @ basis + 0.05 * random.normal(size=(20_000, dimension))).astype("f4")
    topic_rows = topics[np.arange(600) % 30] + 0.8 * random.normal(size=(600, dimension))
    appended, queries = np.split(topic_rows.astype("f4"), 2)
    table = node.create_table(create_rows(0, indexed), VectorIndex("embedding", metric="l2"))
    table.add(create_rows(len(indexed), appended))
    assert measure_recall(table, np.vstack([indexed, appended]), queries) >= 0.95


def test_row_is_returned_once_if_another_query_caches_the_positions_of_its_segment(testbed):
    node, row_count, case_count = testbed.start_cluster(store_proxy=True), 12_000, 8
    vectors = create_correlated_vectors(row_count, 1)
    centers = create_correlated_vectors(case_count, 2)
    # Each shop has 12 rows that are close enough together for a second pass of the search.
    for shop, center in enumerate(centers):
        vectors[shop:1200:100] = center + 0.08 * create_correlated_vectors(12, 10 + shop)
    rows = create_rows(0, vectors).append_column("shop", pa.array(np.arange(row_count) % 100))
    table, queries = node.create_table(rows, VectorIndex("embedding"), ScalarIndex("shop")), []
    # A node has not loaded the appended segment of an old version.
    for shop, center in enumerate(centers):
        rows = create_rows(row_count, center + 0.07 * create_correlated_vectors(2, 30 + shop))
        version = table.add(rows.append_column("shop", pa.array([shop, shop])))["version"]
        queries.append({"version": version, "filter": f"shop = {shop}", "vector": center.tolist()})
        table.delete(f"id >= {row_count}")
    node.restart()
    node.store_proxy.delay_requests(0.6, "GET", ".parquet")

    def list_keys(options):
        if "candidate_count" in options:
            time.sleep(0.3)
        response = node.send_query(timeout_ms=60_000, **options)
        return [row["id"] for row in response.require_success()["rows"]]

    for query in queries:
        for keys in run_concurrently(list_keys, [query, query | {"candidate_count": 10}], 2):
            assert len(set(keys)) == 10, keys


def test_small_dense_families_reach_the_target_recall(node):
    random, row_count, dimension = np.random.default_rng(0), 100_000, 384
    families = random.standard_normal((row_count // 10, dimension), "f4") * 1.8 / dimension**0.5
    vectors = families[random.integers(len(families), size=row_count + 100)]
    vectors[:, :128] += random.standard_normal((len(vectors), 128)) / np.arange(1, 129) ** 0.5
    vectors, queries = vectors[:row_count], vectors[row_count:]
    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric="l2"))
    assert measure_recall(table, vectors, queries) >= 0.94


def test_small_topics_reach_the_target_recall_under_dot(node):
    random, dimension, rank = np.random.default_rng(2), 384, 24
    basis = random.normal(size=(rank, dimension)) / rank**0.5
    centers, topics = random.normal(size=(200, rank)), random.normal(size=(300, dimension))
    latent = centers[random.integers(200, size=20_000)] + 0.5 * random.normal(size=(20_000, rank))
    vectors = latent @ basis + 0.05 * random.normal(size=(20_000, dimension))
    topic_rows = 0.5 * (topics[np.arange(1700) % 300] + 0.4 * random.normal(size=(1700, dimension)))
    vectors, queries = np.split(np.vstack([vectors, topic_rows]).astype("f4"), [21_500])
    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric="dot"))
    assert measure_recall(table, vectors, queries, "dot") >= 0.94


@pytest.mark.parametrize(("metric", "topic_scale"), [("dot", 1.1), ("cosine", 1.1), ("l2", 1.5)])
def test_topics_spread_over_clusters_reach_the_target_recall(node, metric, topic_scale):
    random, dimension, rank = np.random.default_rng(0), 128, 24
    basis = random.normal(size=(rank, dimension)) / rank**0.5
    centers = random.normal(size=(200, rank))
    latent = centers[random.integers(200, size=50_500)] + 0.5 * random.normal(size=(50_500, rank))
    vectors = latent @ basis + 0.05 * random.normal(size=(50_500, dimension))
    vectors[50_000:] += topic_scale * random.normal(size=(30, dimension))[np.arange(500) % 30]
    if metric == "cosine":
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    vectors, queries = np.split(vectors.astype("f4"), [50_300])
    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric=metric))
    assert measure_recall(table, vectors, queries, metric) >= 0.95


def measure_family_recall(node, metric, family_row_count, built_count, append_count=1):
    random, row_count, dimension = np.random.default_rng(0), 40_000, 768
    families = random.standard_normal((family_row_count // 6, dimension), "f4")
    others = random.standard_normal((row_count - family_row_count, dimension), "f4")
    members = families[random.integers(len(families), size=family_row_count + 200)]
    vectors = np.vstack([others, members]) * (1.8 / dimension**0.5)
    vectors[:, :128] += random.standard_normal((len(vectors), 128)) / np.arange(1, 129) ** 0.5
    vectors, queries = np.split(vectors, [row_count])
    index = VectorIndex("embedding", metric=metric)
    table = node.create_table(create_rows(0, vectors[:built_count]), index)
    if built_count < row_count:
        for keys in np.split(np.arange(built_count, row_count), append_count):
            table.add(create_rows(keys[0], vectors[keys]))
    return measure_recall(table, vectors, queries, metric)


@pytest.mark.parametrize(
    ("metric", "family_row_count", "built_count"),
    [("l2", 2000, 40_000), ("dot", 2000, 40_000), ("l2", 8000, 32_000), ("dot", 8000, 32_000)],
)
def test_minority_families_reach_the_target_recall(node, metric, family_row_count, built_count):
    assert measure_family_recall(node, metric, family_row_count, built_count) >= 0.95


@pytest.mark.parametrize(("metric", "append_count"), [("l2", 1), ("dot", 1), ("l2", 20)])
def test_families_of_small_appends_reach_the_target_recall(node, metric, append_count):
    assert measure_family_recall(node, metric, 600, 39_400, append_count) >= 0.95


def test_rare_families_reach_the_target_recall(node):
    assert measure_family_recall(node, "dot", 300, 40_000) >= 0.95


@pytest.mark.parametrize(
    ("metric", "family_count"),
    [("l2", 1100), ("dot", 1100), ("l2", 4200)],
)
def test_families_that_span_appends_reach_the_target_recall(node, metric, family_count):
    random, built_count, dimension = np.random.default_rng(0), 20_000, 768
    others = random.standard_normal((built_count, dimension), "f4")
    families = random.standard_normal((family_count, dimension), "f4")
    vectors = np.vstack([others, *[families] * 3, families[:200]]) * (1.8 / dimension**0.5)
    vectors[:, :128] += random.standard_normal((len(vectors), 128)) / np.arange(1, 129) ** 0.5
    vectors, queries = np.split(vectors, [-200])
    index = VectorIndex("embedding", metric=metric)
    table = node.create_table(create_rows(0, vectors[:built_count]), index)
    for keys in np.split(np.arange(built_count, len(vectors)), 3):
        table.add(create_rows(keys[0], vectors[keys]))
    assert measure_recall(table, vectors, queries, metric) >= 0.95


def test_small_product_beside_larger_ones_is_within_five_percent(node):
    vectors = np.random.default_rng(0).standard_normal((15_500, 64), "f4")
    vectors, queries = np.split(vectors, [15_000])
    node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric="dot"))
    errors = []
    for query in queries:
        response = node.send_query(vector=query.tolist(), filter="id < 100", limit=100)
        for row in response.require_success()["rows"]:
            product = float(vectors[row["id"]] @ query)
            magnitude = max(abs(product), abs(1 - product))
            errors.append(abs(row["_distance"] - (1 - product)) / magnitude)
    assert max(errors) <= 0.05, f"{sum(error > 0.05 for error in errors)} of {len(errors)} hits"


def test_copy_in_another_shard_does_not_displace_the_row_with_the_smaller_key(node):
    row_count, table = 20_000, node.create_table()
    for first_key in (0, row_count):
        vectors = create_correlated_vectors(row_count, 1)
        # The second shard has 500 copies among distant vectors, so it needs more partitions.
        if first_key:
            vectors[500:] = 1000 + create_correlated_vectors(row_count - 500, 2)
        table.add(create_rows(first_key, vectors))
    table.create_index(VectorIndex("embedding", metric="l2"), shard_count=2).wait()
    copy_count = 0
    for vector in create_correlated_vectors(100, 3):
        response = node.send_query(vector=vector.tolist(), limit=50, nprobes=1)
        keys = [row["id"] for row in response.require_success()["rows"]]
        for index, key in enumerate(keys):
            assert key < row_count or key - row_count in keys[:index], keys
            copy_count += key >= row_count
    assert copy_count > 100


def test_scanned_copy_follows_the_indexed_row_with_the_smaller_key(testbed, node):
    row_count, vectors = 5000, create_correlated_vectors(5000, 1)
    table = node.create_table(create_rows(0, vectors), VectorIndex("embedding", metric="l2"))
    job = table.rebuild_indexes(publish="manual")
    job.wait()
    # A worker would add the new rows to the staged index.
    testbed.worker.stop()
    table.add(create_rows(row_count, vectors[:1000]))
    options = {"staged_build": job.status()["build_id"], "consistency": "strong"}
    for query in create_correlated_vectors(50, 3):
        body = node.send_query(vector=query.tolist(), **options).require_success()
        assert body["flat_scan_row_count"] == 1000
        keys = [row["id"] for row in body["rows"]]
        for index, key in enumerate(keys):
            assert key < row_count or key - row_count in keys[:index], keys
