"""Open bugs in the subject of `storage/test_repair.py`."""

from storage.test_repair import HEAD_KEY, list_ids

from . import mark_known_issue


@mark_known_issue("L87: a repair creates a missing head with If-None-Match, which fences nothing")
def test_delayed_request_of_a_repair_does_not_hide_later_commits(testbed, node):
    table = node.create_table([{"id": 1}])
    testbed.open_bucket().delete_file(HEAD_KEY)
    testbed.coordinator.send_post("repair", {}).require_success()
    repaired_head = testbed.read_object(HEAD_KEY)
    table.add([{"id": 2}])

    testbed.open_bucket().delete_file(HEAD_KEY)
    # A delayed copy of the repair's request has this effect, since its condition holds again.
    testbed.write_object(HEAD_KEY, repaired_head)
    testbed.coordinator.send_post("repair", {})
    response = node.send_query(consistency="strong")
    assert response.status != 200 or list_ids(node, consistency="strong") == [1, 2]
