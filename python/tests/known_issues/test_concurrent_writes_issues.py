"""Open bugs in which other requests delay a write."""

import itertools
import time

from harness import TABLE, poll_until

from . import mark_known_issue


@mark_known_issue("H100: each write that would widen a column commits alone, not only the first")
def test_concurrent_upserts_of_the_first_fractions_share_commits(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": key, "price": 20} for key in range(40)])

    def start_upsert(key):
        return testbed.start_thread(coordinator.send_post, "upsert", [{"id": key, "price": 19.5}])

    # All upserts arrive before the first one has widened `price`.
    with coordinator.store_proxy.hold_first_response("PUT", f"/heads/{TABLE}"):
        upserts = [start_upsert(key) for key in range(40)]
        time.sleep(2)
    responses = [upsert.result() for upsert in upserts]
    assert {response.status for response in responses} == {200}
    assert len({response.body["version"] for response in responses}) <= 10


@mark_known_issue("H105: each pin of an old version swaps the head, and the leader has no priority")
def test_append_commits_while_queries_pin_old_versions(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    coordinator.create_table([{"id": 1}])
    for _ in range(40):
        coordinator.send_post("restore", {"version": 2}).require_success()
    node, versions, statuses = testbed.start_query_node(), itertools.count(2), []

    def forward_after_query(request):
        """A pin needs fewer round trips than a commit, so under load one precedes each swap."""
        node.send_query(version=next(versions), timeout_ms=2000)
        reply = request.forward()
        statuses.append(reply.status)
        return reply

    coordinator.store_proxy.intercept_requests("PUT", f"/heads/{TABLE}", forward_after_query)
    append = testbed.start_thread(coordinator.send_post, "append", [{"id": 2}])
    poll_until(lambda: append.done() or statuses.count(412) >= 20, 45)
    assert statuses.count(412) < 20
    assert append.result().status == 200
