"""Open bugs that refuse a valid query, or omit its rows."""

from . import mark_known_issue


@mark_known_issue("P102: a synonym must give one token", strict=True)
def test_korean_word_is_a_synonym(node):
    node.create_table([{"id": 1, "title": "laptop"}, {"id": 2, "title": "노트북"}])
    response = node.send_query(text="laptop", synonyms={"laptop": ["노트북"]}, consistency="strong")
    assert response.status == 200, response.body
    assert sorted(row["id"] for row in response.body["rows"]) == [1, 2]
