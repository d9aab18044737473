"""`verify` of a version with several damaged objects of metadata."""

from harness import create_products
from stagedex import ScalarIndex, TextIndex


def test_each_damaged_segment_object_is_named(testbed, node):
    indexes = [ScalarIndex("id"), ScalarIndex("title"), TextIndex("title")]
    table = node.create_table(create_products(0, 1000), *indexes)
    table.add(create_products(1000, 1))
    paths = [it["path"] for it in node.get_body("files")["files"] if it["kind"] == "manifest"]
    # The objects of the build have the lowest sequence numbers.
    damaged_paths = sorted(paths, key=lambda path: (len(path), path))[:3]
    for path in damaged_paths:
        testbed.damage_object(path)
    for _ in ("warm", "cold"):
        body = str(node.send_post("verify", {}).body)
        assert [path for path in damaged_paths if path.removeprefix("data/") not in body] == []
        node.restart()
