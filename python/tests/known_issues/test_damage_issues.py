"""Open bugs in the subject of `storage/test_damage.py`."""

from harness import TABLE, is_listening, wait_for
from storage import test_damage

from . import mark_known_issue


@mark_known_issue("H12: only its trailers have the key of an object", strict=True)
def test_file_store_starts_with_an_emptied_file(testbed, node):
    table = node.create_table([{"id": 1}])
    path = testbed.find_object_file(test_damage.list_paths(table, "data")[0])
    store = testbed.store
    store.stop()
    path.write_bytes(b"")
    store.start()
    wait_for("a start or an exit", lambda: is_listening(store.port) or not store.is_running())
    assert store.is_running()


@mark_known_issue("L113: a repair whose objects are all lost leaves no trace of its numbers")
def test_second_repair_does_not_reuse_the_numbers_of_a_lost_repair(testbed, node):
    node.create_table([{"id": 1}], auto_index=False)

    def list_keys():
        directories = [f"data/tables/{TABLE}", f"data/checkpoints/{TABLE}"]
        return {key for directory in directories for key in testbed.list_objects(directory)}

    earlier_keys = list_keys()

    def delete_head_and_later_objects():
        for key in [*(list_keys() - earlier_keys), f"data/heads/{TABLE}"]:
            testbed.open_bucket().delete_file(key)

    def lose_and_repair_head():
        test_damage.restart_after_change(testbed, node, delete_head_and_later_objects)
        connection = node.connect()
        candidates = connection.repair_table(TABLE, dry_run=True)["candidates"]
        manifest = candidates[0]["manifest"] if candidates else None
        return connection.repair_table(TABLE, manifest=manifest)["version"]

    first_version = lose_and_repair_head()
    assert lose_and_repair_head() > first_version
