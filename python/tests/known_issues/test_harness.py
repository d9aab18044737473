"""A broken harness would only skip the known issues, so this test is not marked."""

from stagedex import TextIndex

from .harness import create_products, list_paths


def test_cluster_works_through_its_proxies(testbed):
    node = testbed.start_cluster(store_proxy=True, has_peer_proxy=True)
    table = node.create_table(create_products(0, 10), TextIndex("title"))
    response = testbed.coordinator.send_query(text="item7", consistency="strong")
    assert [row["id"] for row in response.require_success()["rows"]] == [7]
    assert testbed.read_object(list_paths(table, "data")[0]).startswith(b"PAR1")
    assert not node.exceeds_memory_limit()
    assert node.peak_memory_mib > 0
