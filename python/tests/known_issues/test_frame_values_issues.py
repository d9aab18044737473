"""Open bugs in the subject of `inputs/test_frame_values.py`."""

import pyarrow as pa
import stagedex

from . import mark_known_issue


@mark_known_issue(
    "P43: the bytes of dicts depend on a map column", strict=True, raises=stagedex.ConflictError
)
def test_repeated_map_write_returns_its_result_after_a_restore(table):
    table.add(pa.table({"id": [0], "counts": pa.nulls(1, pa.map_(pa.string(), pa.int64()))}))
    rows = [{"id": 1, "counts": {"a": 1}}]
    expected = table.add(rows, idempotency_key="load")
    table.restore(1)
    assert table.add(rows, idempotency_key="load") == expected
