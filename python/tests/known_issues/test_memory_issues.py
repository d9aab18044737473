"""Open bugs in the subject of `limits/test_memory.py`."""

import numpy as np
import pyarrow as pa
from limits import test_memory
from limits.test_memory import (
    assert_job_ends_within_memory_limit,
    assert_within_memory_limit,
    create_table_with_long_words,
)
from stagedex import TextIndex

from . import mark_known_issue

small_node = test_memory.small_node
small_worker = test_memory.small_worker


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
