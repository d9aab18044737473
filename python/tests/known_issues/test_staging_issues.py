"""Open bugs of staged builds beside other changes of their table."""

import contextlib

from harness import require_condition
from stagedex import ScalarIndex, StagedexError, TextIndex

from . import mark_known_issue


def create_table(node):
    """The deleted rows make a rebuild compact."""
    rows = [{"id": key, "stock": key % 5, "title": "hat", "note": None} for key in range(500)]
    table = node.create_table(rows, ScalarIndex("stock"))
    table.delete("id < 100")
    return table


def wait_until_staged(job):
    require_condition(job.wait()["state"] == "staged", "a staged build")
    return job


def publish_build(job):
    with contextlib.suppress(StagedexError):
        job.publish()
    return job.status()["state"]


@mark_known_issue("P109: a purge compacts the fragments of a staged build", strict=True)
def test_staged_build_survives_a_purge_of_another_index(node):
    table = create_table(node)
    job = wait_until_staged(table.create_index(TextIndex("title"), publish="manual"))
    table.rebuild_indexes(purge=True).wait()
    assert publish_build(job) == "committed"


@mark_known_issue("P110: only a committed text index keeps its column text", strict=True)
def test_staged_text_index_keeps_a_column_of_nulls_text(node):
    table = create_table(node)
    job = wait_until_staged(table.create_index(TextIndex("note"), publish="manual"))
    table.add([{"id": 500, "stock": 0, "title": "hat", "note": "2024-01-01T10:00:00Z"}])
    assert publish_build(job) == "committed"
