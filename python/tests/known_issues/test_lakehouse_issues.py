"""Open bugs in the subject of `inputs/test_delta.py`."""

import pyarrow as pa
from inputs import test_delta
from inputs.test_delta import read_table
from stagedex import BuildError

from . import mark_known_issue

source = test_delta.source


@mark_known_issue(
    "P101: a file whose vectors are all empty does not leave their dimension to a later file",
    strict=True,
    raises=BuildError,
)
def test_import_accepts_an_embedding_column_whose_first_file_has_only_empty_lists(source):
    embeddings = pa.array([[], [0.5, 1.5]], pa.list_(pa.float32()))
    source.write_rows({"id": [1, 2], "day": [1, 2], "embedding": embeddings}, partition_by=["day"])
    source.import_rows()
    assert read_table(source.table)[-1] == {"id": 2, "day": 2, "embedding": [0.5, 1.5]}
