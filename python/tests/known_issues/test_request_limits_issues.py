"""Open bugs in the limits on the memory and the CPU time of one request."""

import random

import pyarrow as pa
from harness import MIN_NODE_MEMORY_MIB, poll_until
from limits.test_memory import assert_within_memory_limit
from stagedex import TextIndex

from . import mark_known_issue
from .measurements import get_cpu_seconds


def start_small_node(testbed, rows, *indexes):
    """Return a query node of the lowest memory limit. The coordinator appends `rows`."""
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(rows, *indexes)
    return testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB)


@mark_known_issue("M101: the highlights of a row are collected outside the memory pool")
def test_highlights_of_a_row_with_millions_of_matches_stay_within_the_memory_limit(testbed):
    rows = pa.table({"id": [1], "body": ["matrix " + "0 " * 7_000_000]})
    node = start_small_node(testbed, rows, TextIndex("body"))
    node.send_query(text="matrix 0", highlight=["body"], timeout_ms=45_000)
    assert_within_memory_limit(node)


@mark_known_issue("M102: an update merges all rows of a key as one batch, outside the memory pool")
def test_update_of_a_repeated_key_stays_within_the_memory_limit(testbed):
    keys = [0] * 800
    node = start_small_node(testbed, pa.table({"id": keys, "source": ["old"] * 800}))
    node.send_post("update", [{"id": 0, "source": random.Random(0).randbytes(1 << 19).hex()}])
    assert_within_memory_limit(node)


@mark_known_issue("M103: the scan of one row for a phrase does not check the timeout")
def test_phrase_scan_of_a_long_row_stops_at_its_timeout(testbed):
    rows = pa.table({"id": [1], "body": ["a " * 4_000_000 + "b"]})
    testbed.start_coordinator().create_table(rows)
    node = testbed.start_query_node()
    node.send_query(text="b")
    node.send_query(phrase="a " * 1023 + "b", timeout_ms=3000)
    start_seconds = get_cpu_seconds(node)
    poll_until(lambda: get_cpu_seconds(node) - start_seconds >= 2, 15)
    assert get_cpu_seconds(node) - start_seconds < 2
