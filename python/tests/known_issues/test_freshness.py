"""The version that a query reads."""

from . import mark_known_issue
from .harness import TABLE, wait_for

NODE_RECORDS = "data/query-tier/v2/nodes"


@mark_known_issue("A10: a new process does not know a cut-off node whose record was deleted")
def test_dropped_table_is_not_served_by_a_node_that_the_creator_never_knew(testbed):
    node = testbed.start_cluster("--lease-timeout=2s", store_proxy=True, has_peer_proxy=True)
    coordinator = testbed.coordinator
    node.create_table([{"id": 1}]).search().execute()
    coordinator.send_query().require_success()
    node.store_proxy.refuse_requests()
    node.peer_proxy.block_all_processes()
    wait_for("the deletion of the record", lambda: not testbed.list_objects(NODE_RECORDS))
    coordinator.restart()
    coordinator.wait_until_ready()
    coordinator.connect().drop_table(TABLE)
    if coordinator.send_post("/v1/tables", {"name": TABLE}).status == 201:
        response = node.send_query(timeout_ms=3000)
        assert response.status != 200 or response.body["rows"] == []
