"""Key lookups that a write still merges itself."""

import pytest
from stagedex import ScalarIndex
from writes.test_key_lookups import append_interleaved_keys, count_lookup_bytes, create_rows

from . import mark_known_issue


@pytest.mark.parametrize("auto_index", [False, True])
@mark_known_issue("H111: only auto_index of an indexed table merges key lookups", strict=True)
def test_write_does_no_large_merge_without_auto_index_or_an_index(testbed, auto_index):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    indexes = [] if auto_index else [ScalarIndex("is_listed")]
    table = coordinator.create_table(create_rows([-1]), *indexes, auto_index=auto_index)
    append_interleaved_keys(table, 12, 100_000)
    start_bytes = coordinator.sum_metric("store_written_bytes_total")
    table.upsert(create_rows([5]))
    written_bytes = coordinator.sum_metric("store_written_bytes_total") - start_bytes
    assert written_bytes < 3_000_000, count_lookup_bytes(table)
