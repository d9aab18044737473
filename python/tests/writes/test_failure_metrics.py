"""The metrics behind the alerts of builds and imports."""

import pytest
from harness import poll_until

from writes.test_staged_changes import create_rows, upload_source, wait_for_end


@pytest.mark.parametrize("outcome", ["conflict", "aborted"])
def test_import_that_conflicts_or_expires_counts_as_failed(testbed, node, outcome):
    table = node.create_table(create_rows([1]))
    options = {
        "mode": "replace",
        "since_version": node.get_body("")["version"],
        "publish": "manual",
    }
    source = upload_source(testbed, "all", create_rows([1]))
    job = table.import_parquet(
        source, staged_timeout=1 if outcome == "aborted" else None, **options
    )
    if outcome == "conflict":
        table.add(create_rows([2]))
    assert wait_for_end(job)["state"] == outcome
    assert poll_until(lambda: testbed.coordinator.sum_metric("last_import_failed") == 1, 30)
