"""Open bugs that refuse a valid query, or omit its rows."""

import itertools

from stagedex import InvalidInputError, TextIndex

from . import mark_known_issue


@mark_known_issue("A102: a prefix has only the 50 most frequent completions", strict=True)
def test_prefix_finds_the_rows_of_a_filter_behind_more_frequent_completions(node):
    words = ["mer" + "".join(letters) for letters in itertools.product("abcdefgh", repeat=2)]
    rows = [{"id": key, "title": word, "shop": "large"} for key, word in enumerate(words * 2)]
    node.create_table([*rows, {"id": 999, "title": "mermaid", "shop": "small"}], TextIndex("title"))
    query = {"text": "mer", "prefix": True, "filter": "shop = 'small'", "consistency": "strong"}
    assert [row["id"] for row in node.send_query(**query).require_success()["rows"]] == [999]


@mark_known_issue("P102: a boost refuses dates that JSON Lines stored as strings", strict=True)
def test_boost_by_date_accepts_a_column_that_was_inferred_from_json(node):
    node.create_table()
    dates = ["2025-06-01", "2026-01-30"]
    rows = [{"id": key, "title": "red cap", "created": date} for key, date in enumerate(dates)]
    node.send_post("append", rows).require_success()
    boost = {"column": "created", "origin": "2026-01-31", "half_life": 86400}
    response = node.send_query(text="red", boosts=[boost], consistency="strong")
    assert response.status == 200, response.body
    assert [row["id"] for row in response.body["rows"]] == [1, 0]


@mark_known_issue(
    "P105: a filter cannot compare an integer column with a widened one",
    strict=True,
    raises=InvalidInputError,
)
def test_filter_on_two_columns_survives_the_widening_of_one(table):
    table.add([{"id": 1, "price": 80, "list_price": 100}])
    table.add([{"id": 2, "price": 19.99, "list_price": 20}])
    assert table.count_rows("price < list_price") == 2
