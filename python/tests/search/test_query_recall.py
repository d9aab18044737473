"""A rebuild calibrates a vector index for the queries that the query nodes have sampled."""

import numpy as np
import pyarrow as pa
import stagedex
from harness import wait_for
from harness.proxies import create_store_error

DIMENSION = 32
INDEX = stagedex.VectorIndex("embedding")


def create_rows(vectors):
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION)
    return pa.table({"id": np.arange(len(vectors)), "embedding": embeddings})


def draw_vectors(row_count, seed):
    return np.random.default_rng(seed).standard_normal((row_count, DIMENSION), dtype=np.float32)


def search_keys(node, query):
    response = node.send_query(vector=query.tolist(), columns=["id"], consistency="strong")
    return {row["id"] for row in response.require_success()["rows"]}


def measure_recall(node, vectors, queries):
    squared_norms, found_count = (vectors**2).sum(axis=1), 0
    for query in queries:
        expected = np.argpartition(squared_norms - 2 * (vectors @ query), 10)[:10]
        found_count += len(search_keys(node, query) & set(expected.tolist()))
    return found_count / (10 * len(queries))


def count_scanned_rows(node, queries):
    """Return the median over `queries`."""
    counts = []
    for query in queries:
        response = node.send_query(vector=query.tolist(), consistency="strong", profile=True)
        steps = response.require_success()["profile"]["steps"]
        counts.append(sum(step.get("scanned_row_count") or 0 for step in steps))
    return np.median(counts)


def rebuild_index(table):
    table.create_index(INDEX).wait()
    return table.describe()["indexes"][0]


def test_rebuild_calibrates_for_queries_unlike_the_rows(testbed):
    """A row's neighbors are its own family of 20, but a query lies between many families."""
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    node = testbed.start_query_node()
    vectors = np.tile(draw_vectors(15_000, 1), (20, 1)) + 0.5 * draw_vectors(300_000, 2)
    table, queries = node.create_table(create_rows(vectors), INDEX), draw_vectors(500, 3)
    index = table.describe()["indexes"][0]
    assert index["measured_recall"] >= 0.95
    assert index["measured_query_recall"] is None
    plain_count = count_scanned_rows(node, vectors[:20])
    first_recall = measure_recall(node, vectors, queries)

    reported_recall = rebuild_index(table)["measured_query_recall"]
    recall = measure_recall(node, vectors, queries)
    print(f"recall {first_recall}, then {recall}, reported as {reported_recall}")
    # The queries are distant before the rebuild, and calibrated after it.
    assert min(first_recall, recall) >= 0.97
    assert count_scanned_rows(node, vectors[:20]) > 1.5 * plain_count
    assert abs(reported_recall - recall) < 0.035
    assert abs(coordinator.sum_metric("index_measured_query_recall") - reported_recall) < 0.001


def test_rebuild_keeps_the_widening_until_enough_queries_show_that_it_is_needless(testbed):
    testbed.start_coordinator()
    testbed.start_worker()
    node = testbed.start_query_node()
    vectors = np.tile(draw_vectors(15_000, 1), (20, 1)) + 0.5 * draw_vectors(300_000, 2)
    table = node.create_table(create_rows(vectors), INDEX)

    def rebuild_after_queries(queries):
        """Returns the rows that a search then scans. A restart drops the sample."""
        node.restart()
        node.wait_until_ready()
        for query in queries:
            search_keys(node, query)
        if len(queries) == 0:
            assert rebuild_index(table)["measured_query_recall"] is None
        else:
            # The leader collects no sample from a node whose restart it has not seen yet.
            wait_for("a sampled build", lambda: rebuild_index(table)["measured_query_recall"])
        return count_scanned_rows(node, vectors[:20])

    plain_count = rebuild_after_queries([])
    widened_count = rebuild_after_queries(draw_vectors(200, 3))
    assert widened_count > 1.5 * plain_count
    for queries in [[], [], vectors[:3]]:
        assert rebuild_after_queries(queries) > 0.8 * widened_count
    assert rebuild_after_queries(vectors[:200]) < 1.25 * plain_count


def test_sampled_query_reaches_the_store_only_until_cleanup(testbed):
    node = testbed.start_cluster("--cleanup-interval=200ms")
    table = node.create_table(create_rows(draw_vectors(5000, 1)), INDEX)
    [query] = draw_vectors(1, 2)
    search_keys(node, query)
    assert rebuild_index(table)["measured_query_recall"] is not None

    def is_query_absent():
        paths = (testbed.directory / "store/objects").iterdir()
        try:
            return not any(query.tobytes() in path.read_bytes() for path in paths)
        except FileNotFoundError:
            return False

    wait_for("the removal of the sample", is_query_absent)


def test_build_commits_without_a_sample_that_cannot_be_stored_or_read(testbed):
    proxy = testbed.create_proxy(testbed.store)
    testbed.start_coordinator(store_proxy=proxy)
    testbed.start_worker(store_proxy=proxy)
    node = testbed.start_query_node()
    table = node.create_table(create_rows(draw_vectors(5000, 1)), INDEX)
    search_keys(node, draw_vectors(1, 2)[0])
    for method, status, code in [("PUT", 503, "SlowDown"), ("GET", 404, "NoSuchKey")]:
        reply = create_store_error(status, code)
        proxy.intercept_requests(method, "query-sample", lambda _, reply=reply: reply)
        index = rebuild_index(table)
        assert index["measured_recall"] is not None
        assert index["measured_query_recall"] is None
    proxy.clear_fault()
    assert rebuild_index(table)["measured_query_recall"] is not None


def test_queries_find_the_few_built_rows_of_their_source(node):
    random, dimension = np.random.default_rng(1), 64
    scales = (np.arange(dimension) + 10.0) ** -0.5
    scales /= np.linalg.norm(scales)

    def draw_offsets(count):
        return random.standard_normal((count, dimension)) * scales

    def draw_rows(count, offset):
        rows = centers[random.integers(len(centers), size=count)] + draw_offsets(count) + offset
        return (rows / np.linalg.norm(rows, axis=1, keepdims=True)).astype("f4")

    centers, [direction] = draw_offsets(300), draw_offsets(1)
    offset = 1.5 * direction / np.linalg.norm(direction)
    vectors = np.vstack([draw_rows(600_000, 0), draw_rows(15, offset)])
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), dimension)
    rows = pa.table({"id": np.arange(len(vectors)), "embedding": embeddings})
    node.create_table(rows, stagedex.VectorIndex("embedding", metric="cosine"))
    assert measure_recall(node, vectors, draw_rows(200, offset)) >= 0.95
