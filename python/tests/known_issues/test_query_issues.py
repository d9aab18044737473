"""Open bugs that refuse a valid query, or omit its rows."""

from stagedex import InvalidInputError

from . import mark_known_issue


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
