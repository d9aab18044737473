"""Counts, facets, sorting, collapsing and `text_match`."""

import datetime

import numpy as np
import pytest
import stagedex
from stagedex import ScalarIndex, TextIndex


@pytest.mark.parametrize("is_indexed", [False, True])
def test_storefront_query(products, is_indexed):
    if is_indexed:
        products.create_index(TextIndex("title"), ScalarIndex("category")).wait()
    query = products.search("red").where("id < 12 AND NOT text_match(title, ?)", "hat")
    query = query.count().facet("category", limit=2).facet("id", bounds=np.array([4]))
    result = query.order_by("category", descending=True).order_by("id", descending=True).execute()
    assert result.rows.to_pydict() == {"id": [11, 8, 7, 4, 3, 0]}
    assert result.match_count == 6
    assert result.facets == [
        [{"value": 0, "count": 2}, {"value": 1, "count": 2}],
        [{"from": None, "to": 4, "count": 2}, {"from": 4, "to": None, "count": 4}],
    ]
    collapsed = query.collapse("title").execute()
    assert collapsed.rows["id"].to_pylist() == [0, 3]
    assert collapsed.facets == result.facets == query.limit(0).execute().facets
    assert products.count_rows("category = ?", 2) == 66


def test_facet_takes_times_as_bounds(table):
    days = [datetime.datetime(2024, 1, day, tzinfo=datetime.UTC) for day in (1, 2, 3)]
    table.add([{"id": index, "created": day} for index, day in enumerate(days)])
    [ranges] = table.search().facet("created", bounds=days[1:2]).execute().facets
    assert [each["count"] for each in ranges] == [1, 2]
    with pytest.raises(stagedex.InvalidInputError, match="bounds has nan"):
        table.search().facet("id", bounds=[float("nan")])


def test_delete_refuses_text_match(products):
    with pytest.raises(stagedex.InvalidInputError, match="text_match"):
        products.delete("NOT text_match(title, 'hat')")
    assert products.count_rows() == 200
