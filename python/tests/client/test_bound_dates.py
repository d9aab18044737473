"""A bound date or timestamp compares only with times."""

import datetime

import pytest
from stagedex import InvalidInputError

BOUNDS = [datetime.date(2025, 1, 1), datetime.datetime(2025, 1, 1, 12, tzinfo=datetime.UTC)]


def add_dates(table, other_text):
    texts = ["2024-01-31", other_text, "2030-01-01"]
    table.add([{"id": key, "expires": text} for key, text in enumerate(texts)])


@pytest.mark.parametrize("bound", BOUNDS)
def test_delete_keeps_a_row_without_a_date(table, bound):
    add_dates(table, "")
    table.delete("expires < ?", bound)
    assert table.search().to_arrow()["id"].to_pylist() == [1, 2]


@pytest.mark.parametrize("bound", BOUNDS)
def test_delete_is_refused_for_a_column_of_other_text(table, bound):
    add_dates(table, "01/31/2030")
    with pytest.raises(InvalidInputError, match="use a plain string"):
        table.delete("expires < ?", bound)
    assert table.count_rows() == 3
