"""Open bugs in the limits on the memory and the CPU time of one request."""

import random

import pyarrow as pa
import pytest
from harness import MIN_NODE_MEMORY_MIB
from limits.test_memory import assert_within_memory_limit
from limits.test_near_limits import KNOWN_ISSUE_REQUESTS, list_violations, prepare_requests

from . import mark_known_issue


def start_small_node(testbed, rows, *indexes):
    """Return a query node of the lowest memory limit. The coordinator appends `rows`."""
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    coordinator.create_table(rows, *indexes)
    return testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB)


@mark_known_issue("M102: an update merges all rows of a key as one batch, outside the memory pool")
def test_update_of_a_repeated_key_stays_within_the_memory_limit(testbed):
    keys = [0] * 800
    node = start_small_node(testbed, pa.table({"id": keys, "source": ["old"] * 800}))
    node.send_post("update", [{"id": 0, "source": random.Random(0).randbytes(1 << 19).hex()}])
    assert_within_memory_limit(node)


@pytest.mark.slow
@mark_known_issue("M102, M103: a write has neither a memory account nor a cancellation")
def test_writes_near_their_limits_stay_within_memory_and_end_with_their_client(testbed):
    nodes, requests = prepare_requests(testbed)
    assert list_violations(nodes, [it for it in requests if it[0] in KNOWN_ISSUE_REQUESTS]) == []
