"""Damage on a link between nodes that the checksum of TCP misses."""

from harness import create_products
from stagedex import TextIndex


def test_damaged_commit_request_is_repeated(testbed):
    leader, node = testbed.start_coordinator(has_peer_proxy=True), testbed.start_query_node()
    table = node.create_table([{"id": 1, "price": 10}])
    leader.peer_proxy.replacement = (b".parquet", b".parqueu")
    node.send_post("append", [{"id": 2, "price": 20}]).require_success()
    assert leader.peer_proxy.replacement is None
    rows = table.search().select(["price"]).to_list()
    assert sorted(row["price"] for row in rows) == [10, 20]


def test_damaged_task_is_not_run(testbed):
    leader = testbed.start_coordinator(has_peer_proxy=True)
    worker = testbed.start_worker()
    table = leader.create_table(create_products(0, 10))
    leader.peer_proxy.replacement = (b".parquet", b".parqueu")
    status = leader.wait_for_build(table.create_index(TextIndex("title")))
    assert leader.peer_proxy.replacement is None
    assert status["state"] == "committed", status["error"]
    assert "damaged in transit" in worker.log_path.read_text()


def test_damaged_answer_of_a_query_node_is_not_returned(testbed):
    leader, node = testbed.start_coordinator(), testbed.start_query_node(has_peer_proxy=True)
    table = leader.create_table([{"id": 1, "title": "red boots"}])
    node.peer_proxy.replacement = (b"red boots", b"red boats")
    assert table.search().select(["title"]).to_list()[0]["title"] == "red boots"
    assert node.peer_proxy.replacement is None
