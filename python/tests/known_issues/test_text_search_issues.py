"""Open bugs in the subject of `search/test_text_search.py`."""

from search.test_text_search import install_fixture

from . import mark_known_issue


@mark_known_issue(
    "H17: each step reads its blocks of an unloaded part of format 1 again", strict=True
)
def test_text_query_reads_an_unloaded_part_of_format_1_in_one_pass(testbed):
    install_fixture(testbed, "format-1")
    node = testbed.start_cluster(cache_size="4KiB", store_proxy=True)
    ranges = []

    def record_range(request):
        ranges.append((request.path, request.headers["Range"]))
        return request.forward()

    node.store_proxy.intercept_requests("GET", "/files/", record_range)
    node.send_query(text="absent", version=3, columns=["id"]).require_success()
    # Each repeated range is a further sequential round trip.
    assert max(map(ranges.count, ranges)) == 1


@mark_known_issue("H47: a query caches no converted text part of format 1", strict=True)
def test_old_version_of_format_1_keeps_its_text_part_in_free_memory(testbed):
    install_fixture(testbed, "format-1")
    node = testbed.start_cluster()
    node.connect().open_table("products").rebuild_indexes().wait()
    node.restart()
    query = {"text": "plain item", "version": 3, "profile": True}
    node.send_query(**query).require_success()
    steps = node.send_query(**query).require_success()["profile"]["steps"]
    assert [step["read_bytes"] for step in steps if step["name"] == "text_index"] == [0]
