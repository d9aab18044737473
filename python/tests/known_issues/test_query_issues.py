"""Open bugs that refuse a valid query, or omit its rows."""

from . import mark_known_issue


@mark_known_issue("P102: a synonym must give one token", strict=True)
def test_korean_word_is_a_synonym(node):
    node.create_table([{"id": 1, "title": "laptop"}, {"id": 2, "title": "노트북"}])
    response = node.send_query(text="laptop", synonyms={"laptop": ["노트북"]}, consistency="strong")
    assert response.status == 200, response.body
    assert sorted(row["id"] for row in response.body["rows"]) == [1, 2]


@mark_known_issue("A118: normalization puts a later mark before the phrase's last", strict=True)
def test_myanmar_phrase_that_ends_between_two_marks_is_found(node):
    phrase = "\u1001\u1014\u103a"
    node.create_table([{"id": 1, "title": phrase + "\u1037"}])
    response = node.send_query(phrase=phrase, consistency="strong")
    assert [row["id"] for row in response.body["rows"]] == [1]
