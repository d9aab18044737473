"""Open bugs of the Python client."""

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
