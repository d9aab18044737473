"""Open bugs in the recall of the vector index."""

import numpy as np
import pyarrow as pa
from search.test_query_recall import measure_recall
from stagedex import VectorIndex

from . import mark_known_issue

DIMENSION = 64


@mark_known_issue("A100: a few built rows of another source are in any partition", strict=True)
def test_queries_find_the_few_built_rows_of_their_source(node):
    random = np.random.default_rng(1)
    scales = (np.arange(DIMENSION) + 10.0) ** -0.5
    scales /= np.linalg.norm(scales)

    def draw_offsets(count):
        return random.standard_normal((count, DIMENSION)) * scales

    def draw_rows(count, offset):
        rows = centers[random.integers(len(centers), size=count)] + draw_offsets(count) + offset
        return (rows / np.linalg.norm(rows, axis=1, keepdims=True)).astype("f4")

    centers, [direction] = draw_offsets(300), draw_offsets(1)
    offset = 1.5 * direction / np.linalg.norm(direction)
    vectors = np.vstack([draw_rows(600_000, 0), draw_rows(15, offset)])
    embeddings = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION)
    rows = pa.table({"id": np.arange(len(vectors)), "embedding": embeddings})
    node.create_table(rows, VectorIndex("embedding", metric="cosine"))
    assert measure_recall(node, vectors, draw_rows(200, offset)) >= 0.95
