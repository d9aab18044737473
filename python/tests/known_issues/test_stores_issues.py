"""Open bugs in the subject of `storage/test_stores.py`."""

from storage.test_stores import PARQUET_CONTENT, use_mock_store

from . import mark_known_issue


@mark_known_issue("P8: a key with an empty segment fails the whole listing", strict=True)
def test_import_skips_a_key_with_a_double_slash_in_a_skipped_directory(testbed):
    assert_import_skips_key(testbed, "incoming/_logs//driver.txt")


@mark_known_issue("P8: a key with a control character fails the whole listing", strict=True)
def test_import_skips_a_key_with_a_control_character_in_a_skipped_directory(testbed):
    assert_import_skips_key(testbed, "incoming/_logs/driver\t1.txt")


def assert_import_skips_key(testbed, key):
    store, coordinator = use_mock_store(testbed, "gs"), testbed.start_coordinator()
    testbed.start_worker()
    store.put_object("incoming/rows.parquet", PARQUET_CONTENT)
    store.put_object(key, b"log")
    job = coordinator.create_table().import_parquet("gs://stagedex/incoming")
    status = coordinator.wait_for_build(job)
    assert status["state"] == "committed", status["error"]
