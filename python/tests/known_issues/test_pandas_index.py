"""An unnamed pandas index that the table has no column for."""

import pandas as pd
import pyarrow as pa
import stagedex

from . import mark_known_issue

LABELS = [900_000_017, 700_000_003, 800_000_000]


def test_ids_and_row_numbers_are_the_same_input():
    ids = pd.DataFrame(index=LABELS).assign(id=[4, 5, 6])
    row_numbers = pd.DataFrame(index=pd.RangeIndex(10**9)).take(LABELS).assign(id=[4, 5, 6])
    assert pa.Table.from_pandas(ids).equals(pa.Table.from_pandas(row_numbers), check_metadata=True)


@mark_known_issue("L19: ids that could be row numbers are ignored", strict=True)
def test_later_unnamed_index_of_ids_is_stored_or_refused(table):
    table.add(pd.DataFrame({"id": [1, 2, 3]}))
    try:
        table.add(pd.DataFrame({"id": [4, 5, 6]}, index=LABELS))
    except stagedex.InvalidInputError:
        return
    assert "__index_level_0__" in [column["name"] for column in table.describe()["schema"]]
