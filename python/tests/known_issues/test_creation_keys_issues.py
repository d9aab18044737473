"""Open bugs in the subject of `writes/test_creation_keys.py`."""

from writes.test_creation_keys import create_with_key, pause_creation

from . import mark_known_issue


@mark_known_issue("P50: a creation that loses a race for its name keeps its key", strict=True)
def test_creation_that_loses_a_race_leaves_its_key_free(testbed):
    coordinator = testbed.start_coordinator()
    with pause_creation(testbed, "first") as creation:
        coordinator.create_table(name="first")
    assert [creation.result().status, create_with_key(coordinator, "second").status] == [409, 201]
