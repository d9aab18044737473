"""Open bugs of staged builds beside other changes of their table."""

import contextlib

from harness import require_condition
from stagedex import StagedexError, TextIndex

from . import mark_known_issue


@mark_known_issue("P110: an earlier write can give the column another type", strict=True)
def test_write_that_precedes_a_staged_text_index_keeps_a_column_of_nulls_text(node):
    table = node.create_table([{"id": 0, "note": None}])
    path = node.open_append([{"id": 1, "note": "2024-01-01T10:00:00Z"}])
    job = table.create_index(TextIndex("note"), publish="manual")
    require_condition(job.wait()["state"] == "staged", "a staged build")
    node.send_post(f"{path}/commit", {"part_count": 1}).require_success()
    with contextlib.suppress(StagedexError):
        job.publish()
    assert job.status()["state"] == "committed"
