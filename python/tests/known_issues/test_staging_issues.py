"""Open bugs of staged builds beside other changes of their table."""

import contextlib

from harness import require_condition
from stagedex import ScalarIndex, StagedexError, TextIndex

from . import mark_known_issue


def create_table(node):
    rows = [{"id": key, "stock": key % 5, "title": "hat", "note": None} for key in range(500)]
    return node.create_table(rows, ScalarIndex("stock"))


def wait_until_staged(job):
    require_condition(job.wait()["state"] == "staged", "a staged build")
    return job


def publish_build(job):
    with contextlib.suppress(StagedexError):
        job.publish()
    return job.status()["state"]


@mark_known_issue("P110: only a committed text index keeps its column text", strict=True)
def test_staged_text_index_keeps_a_column_of_nulls_text(node):
    table = create_table(node)
    job = wait_until_staged(table.create_index(TextIndex("note"), publish="manual"))
    table.add([{"id": 500, "stock": 0, "title": "hat", "note": "2024-01-01T10:00:00Z"}])
    assert publish_build(job) == "committed"
