"""Open bugs of the Python client."""

from decimal import Decimal

import stagedex
from harness import TABLE, poll_until

from . import mark_known_issue


@mark_known_issue("H106: `delete` ignores `request_timeout`, and waits an hour for a paused node")
def test_delete_leaves_a_paused_node_for_the_next_url(testbed):
    coordinator, node = testbed.start_coordinator(), testbed.start_query_node()
    coordinator.create_table([{"id": 1}, {"id": 2}])
    table = stagedex.connect([node.url, coordinator.url], request_timeout=2).open_table(TABLE)
    node.pause()
    delete = testbed.start_thread(table.delete, "id = 1")
    has_returned = poll_until(delete.done, 20)
    node.resume()
    delete.result()
    assert has_returned


@mark_known_issue(
    "P103: the first Python decimals fix the precision of their column",
    strict=True,
    raises=stagedex.InvalidInputError,
)
def test_column_of_python_decimals_accepts_a_later_value_with_more_digits(table):
    prices = [Decimal("9.99"), Decimal("19.99")]
    for key, price in enumerate(prices):
        table.add([{"id": key, "price": price}])
    assert [row["price"] for row in table.search().select("price").to_list()] == prices
