"""Open bugs in the subject of `inputs/test_delta.py`."""

import pyarrow as pa
from inputs import test_delta
from inputs.test_delta import read_table
from stagedex import BuildError

from . import mark_known_issue

source = test_delta.source


@mark_known_issue(
    "P101: an added list column gets its type from the values of the first files",
    strict=True,
    raises=BuildError,
)
def test_import_accepts_an_added_embedding_column_whose_first_file_has_only_nulls(source):
    days = range(11, 19)
    source.write_rows({"id": days, "day": days}, partition_by=["day"])
    embeddings = pa.array([None, [0.5, 1.5]], pa.list_(pa.float32()))
    rows = {"id": [19, 20], "day": [19, 20], "embedding": embeddings}
    source.write_rows(rows, schema_mode="merge")
    source.import_rows()
    assert read_table(source.table)[-1] == {"id": 20, "day": 20, "embedding": [0.5, 1.5]}
