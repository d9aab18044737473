"""Open bugs of the Python client."""

from decimal import Decimal

import stagedex
from harness import TABLE, poll_until

from . import mark_known_issue


@mark_known_issue("H106: behind a load balancer, another node answers the liveness checks")
def test_verify_leaves_a_silent_node_behind_a_load_balancer(testbed, node):
    node.create_table([{"id": 1}])
    proxy = testbed.create_proxy(node)
    table = stagedex.connect(proxy.url, request_timeout=1).open_table(TABLE)
    with proxy.hold_first_response("POST", "/verify"):
        call = testbed.start_thread(table.verify)
        has_returned = poll_until(call.done, 10)
    call.result()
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
