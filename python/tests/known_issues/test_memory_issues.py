"""Open bugs in the subject of `limits/test_memory.py`."""

from limits import test_memory
from limits.test_memory import assert_within_memory_limit, create_han_row
from stagedex import TextIndex

from . import mark_known_issue

small_node = test_memory.small_node


@mark_known_issue("M24: a query node indexes an appended row without estimating its memory")
def test_append_of_a_long_chinese_row_stays_within_the_limit(small_node):
    small_node.create_table([{"id": 0, "body": "a"}], TextIndex("body", tokenizer="chinese"))
    small_node.send_post("append", create_han_row(28, 3000), timeout=60)
    assert_within_memory_limit(small_node, 5)
