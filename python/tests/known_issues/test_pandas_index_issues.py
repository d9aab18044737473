"""Open bugs in the subject of `inputs/test_pandas_index.py`."""

import pandas as pd
import pytest
import stagedex
from inputs import test_pandas_index
from inputs.test_pandas_index import LABELS

from . import mark_known_issue


@mark_known_issue("L19: ids that could be row numbers are ignored", strict=True)
def test_later_unnamed_index_of_ids_is_stored_or_refused(table):
    table.add(pd.DataFrame({"id": [1, 2, 3]}))
    try:
        table.add(pd.DataFrame({"id": [4, 5, 6]}, index=LABELS))
    except stagedex.InvalidInputError:
        return
    assert "__index_level_0__" in [column["name"] for column in table.describe()["schema"]]


@pytest.mark.parametrize(
    "read_frame",
    [
        pytest.param(
            lambda query: query.to_arrow().to_pandas(),
            id="other",
            marks=mark_known_issue("L41: an upsert stores row numbers as the index", strict=True),
        )
    ],
)
def test_upsert_keeps_the_stored_pandas_index_or_is_refused(table, read_frame):
    test_pandas_index.test_upsert_keeps_the_stored_pandas_index_or_is_refused(table, read_frame)
