"""Cleanup of a table whose history is long enough for summaries, and has a damaged manifest."""

from concurrent.futures import ThreadPoolExecutor

from harness import create_products

SPAN_LENGTH = 1024


def test_damaged_manifest_of_a_summarized_span_does_not_prevent_the_checkpoint(testbed):
    node = testbed.start_coordinator()
    node.create_table(create_products(0, 1), auto_index=False)

    def list_keys(part):
        return {key for key in testbed.list_objects("data") if part in key}

    def commit_version(_=None):
        node.send_post("restore", {"version": 2}).require_success()

    earlier_keys = list_keys("/metadata/")
    commit_version()
    (manifest_key,) = list_keys("/metadata/") - earlier_keys
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(commit_version, range(SPAN_LENGTH + 10)))
    testbed.write_object(manifest_key, b"damaged")
    node.restart()
    checkpoint_keys = list_keys("/checkpoints/")
    commit_version()
    (table,) = node.send_post("/v1/cleanup", {}).require_success()["tables"]
    assert "damaged" in table["error"]
    assert list_keys("/checkpoints/") - checkpoint_keys
