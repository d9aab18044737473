"""Open bugs in the subject of `limits/test_memory.py`."""

import contextlib

import numpy as np
import pyarrow as pa
from harness import (
    MIN_NODE_MEMORY_MIB,
    create_vectors,
)
from limits import test_memory
from limits.test_memory import (
    assert_job_ends_within_memory_limit,
    assert_within_memory_limit,
    create_long_keys,
    create_long_rows,
    create_strings,
    create_table_with_long_words,
)
from stagedex import TextIndex

from . import mark_known_issue

small_node = test_memory.small_node
small_worker = test_memory.small_worker


@mark_known_issue("M25: a node indexes uncovered text without reserving the build's memory")
def test_text_that_no_index_covers_loads_within_the_limit(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker()
    index = TextIndex("body", tokenizer="ngram5")
    table = coordinator.create_table([{"id": -1, "body": "a"}], index, auto_index=False)
    worker.stop()
    for first_key in range(0, 7 * 800_000, 800_000):
        keys = range(first_key, first_key + 800_000)
        table.add(pa.table({"id": keys, "body": create_strings(len(keys), 30, first_key)}))
    node = testbed.start_query_node(thread_count=8, must_be_ready=False)
    assert_within_memory_limit(node, 60)


@mark_known_issue("M21: a search holds the keys of its candidates before they are reserved")
def test_search_of_long_keys_stays_within_the_limit(testbed, small_node):
    create_long_keys(testbed, 70_000, 8000)
    query = {"text": "item", "limit": 100_000, "columns": [], "timeout_ms": 60_000}
    response = small_node.send_query(**query, consistency="strong")
    assert_within_memory_limit(small_node)
    assert response.status == 413


@mark_known_issue("M21: a vector search holds the keys of its candidates before they are reserved")
def test_vector_search_of_long_keys_stays_within_the_limit(testbed, small_node):
    create_long_keys(testbed, 70_000, 8000, embedding=create_vectors(5000, 8))
    query = {"vector": [0.0] * 8, "limit": 100_000, "columns": [], "timeout_ms": 60_000}
    response = small_node.send_query(**query, consistency="strong")
    assert_within_memory_limit(small_node)
    assert response.status == 413


@mark_known_issue("M21: a node holds the keys of all shards before they are reserved")
def test_list_of_long_keys_of_several_shards_stays_within_the_limit(testbed):
    testbed.start_coordinator()
    testbed.start_worker()
    create_long_keys(testbed, 70_000, 8000).create_index(TextIndex("title"), shard_count=7).wait()
    node, *_ = [
        testbed.start_query_node(memory_limit_mib=limit)
        for limit in [MIN_NODE_MEMORY_MIB, 1280, 1280, 1280]
    ]
    query = {"columns": [], "consistency": "strong", "timeout_ms": 60_000}
    node.send_query(**query).require_success()
    response = node.send_query(**query, limit=100_000)
    assert_within_memory_limit(node)
    assert response.status == 413, response


@mark_known_issue("M21: a JSON response that barely fits leaves too little room for the process")
def test_json_response_that_barely_fits_stays_within_the_limit(testbed):
    testbed.start_coordinator()
    create_long_rows(testbed, 100_000, 4600)
    node = testbed.start_query_node()
    query = {"limit": 100_000, "columns": ["body"], "consistency": "strong", "timeout_ms": 60_000}
    # A kill by the watchdog closes the connection.
    with contextlib.suppress(ConnectionError), node.start_post("query", query) as connection:
        assert connection.getresponse().status in (200, 413)
    assert_within_memory_limit(node)


@mark_known_issue("M21: a response that barely fits leaves too little room for the process")
def test_response_that_barely_fits_stays_within_the_limit(testbed, small_node):
    create_long_keys(testbed, 100_000, 2000)
    query = {"limit": 100_000, "columns": [], "consistency": "strong", "timeout_ms": 60_000}
    response = small_node.send_query(**query)
    assert_within_memory_limit(small_node)
    assert response.status in (200, 413)


@mark_known_issue("M11: the memory of a very long text row is only estimated")
def test_text_row_whose_vocabulary_has_just_doubled_stays_within_the_limit(testbed):
    testbed.start_coordinator()
    worker = testbed.start_worker(memory_limit_mib=435)
    job = create_table_with_long_words(testbed).create_index(TextIndex("body", tokenizer="ngram5"))
    assert_job_ends_within_memory_limit(job, worker, may_fail=True)


def create_han_row(text_mib, alphabet_size):
    generator, character_count = np.random.default_rng(0), (text_mib << 20) // 3
    code_points = generator.integers(0x4E00, 0x4E00 + alphabet_size, character_count, "<u4")
    return pa.table({"id": [1], "body": [code_points.tobytes().decode("utf-32-le")]})


@mark_known_issue("H54: the memory estimate of a long row is too high", strict=True)
def test_chinese_row_that_fits_its_worker_is_indexed(testbed, small_worker):
    table = testbed.coordinator.create_table(create_han_row(14, 30))
    job = table.create_index(TextIndex("body", tokenizer="chinese"))
    assert_job_ends_within_memory_limit(job, small_worker)


@mark_known_issue("M24: a query node indexes an appended row without estimating its memory")
def test_append_of_a_long_chinese_row_stays_within_the_limit(small_node):
    small_node.create_table([{"id": 0, "body": "a"}], TextIndex("body", tokenizer="chinese"))
    small_node.send_post("append", create_han_row(28, 3000), timeout=60)
    assert_within_memory_limit(small_node, 5)
