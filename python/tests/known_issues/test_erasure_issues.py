"""Open bugs in the subject of `writes/test_erasure.py`."""

from harness import TABLE, list_paths
from search.test_text_search import install_fixture
from writes.test_erasure import ERASED_EMAIL

from . import mark_known_issue


@mark_known_issue("P107: the manifests of 0.5.0 mark no purge", strict=True)
def test_restore_of_indexes_after_a_purge_by_release_0_5_omits_the_erased_value(testbed):
    # Version 4 indexed `email`, 5 deleted the row with `ERASED_EMAIL`, and 6 purged it.
    install_fixture(testbed, "release-0.5.0-purge")
    table = testbed.start_cluster("--version-retention=36500d").connect().open_table(TABLE)
    table.restore(5, indexes_only=True)
    paths = list_paths(table, "index")
    assert [path for path in paths if ERASED_EMAIL.encode() in testbed.read_object(path)] == []
