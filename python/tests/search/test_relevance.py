"""Boosts, prefixes, typos, synonyms, highlights and the options of a vector."""

import datetime

import numpy as np
import pytest
import stagedex
from stagedex import TextIndex, VectorIndex


def list_ids(query):
    return query.to_arrow()["id"].to_pylist()


@pytest.mark.parametrize("is_indexed", [False, True])
def test_alternatives_are_matched_and_highlighted(products, is_indexed):
    if is_indexed:
        products.create_index(TextIndex("title")).wait()
    query = products.search().text(
        "crimson sheos i", operator="and", max_edits=1, prefix=True, synonyms={"crimson": "red"}
    )
    result = query.highlight("title").count().limit(2).execute()
    assert (result.rows["id"].to_pylist(), result.match_count) == ([3, 7], 50)
    assert result.highlights == [{"title": [[0, 5], [6, 8], [9, 12]]}] * 2


def test_boosts_reorder_text_and_filter_queries(products):
    query = products.search("hat").boost("id", midpoint=np.int64(100)).limit(2)
    assert list_ids(query) == [198, 194]
    assert list_ids(query.boost_where("category = ?", 1, weight=5)) == [190, 178]
    rows = products.search().boost("id", origin=50, half_life=1, weight=2).limit(3).to_list()
    assert rows == [{"id": 50, "_score": 3}, {"id": 49, "_score": 2}, {"id": 51, "_score": 2}]
    with pytest.raises(stagedex.InvalidInputError, match="midpoint"):
        products.search().boost("id", midpoint=float("nan"))


def test_boost_takes_times(table):
    days = [datetime.datetime(2024, 1, day, tzinfo=datetime.UTC) for day in (1, 2, 4)]
    table.add([{"id": index, "created": day} for index, day in enumerate(days)])
    query = table.search().boost("created", origin=days[1], half_life=datetime.timedelta(days=1))
    assert query.to_arrow().to_pydict() == {"id": [1, 0, 2], "_score": [2, 1.5, 1.25]}


@pytest.mark.parametrize("is_indexed", [False, True])
def test_vector_key_searches_near_a_row(products, is_indexed):
    if is_indexed:
        products.create_index(VectorIndex("embedding")).wait()
    query = products.search([0, 0]).vector_key(np.int64(7)).exhaustive()
    assert list_ids(query.max_distance(4)) == [6, 8, 5, 9]
    assert list_ids(query.text("hat").vector_weight(100).limit(2)) == [6, 8]
    assert list_ids(query.text("hat").vector_weight(0).limit(2)) == [2, 6]
    assert list_ids(query.vector([7, 1]).limit(1)) == [7]
    with pytest.raises(stagedex.NotFoundError, match="vector_key is 200"):
        query.vector_key(200).execute()


def test_vector_key_may_be_a_string(table):
    table.add({"id": f"it's {index}", "embedding": [index, 1]} for index in range(5))
    assert list_ids(table.search().vector_key("it's 4").limit(2)) == ["it's 3", "it's 2"]
