"""Open bugs in the subject of `inputs/test_csv.py`."""

import pytest

from . import mark_known_issue


@pytest.fixture
def load_values(cluster, table, tmp_path):
    def load(*contents):
        for content in contents:
            (tmp_path / "rows.csv").write_text(content)
            cluster.run_command("append", table.name, tmp_path / "rows.csv")
        rows = table.search().select("value").consistency("strong").to_list()
        return [row["value"] for row in rows]

    return load


@mark_known_issue("L107: numbers of one scale look like prices", strict=True)
def test_csv_releases_of_one_scale_stay_text(load_values):
    assert load_values("id,value\n1,3.10\n2,3.11\n") == ["3.10", "3.11"]


@mark_known_issue("L107: other writers spell null with the same bytes", strict=True)
def test_csv_that_quotes_every_field_keeps_an_empty_string(load_values):
    assert load_values('"id","value"\n"a",""\n', '"id","value"\n"b","text"\n') == ["", "text"]


@mark_known_issue("L107: dates leave the column a string, so its empty strings stay", strict=True)
def test_csv_quoted_empty_field_is_null_once_dates_follow(load_values):
    assert load_values('id,value\n1,""\n', "id,value\n2,2024-01-31\n") == [None, "2024-01-31"]


@mark_known_issue("A103: a date without its century looks like a version", strict=True)
@pytest.mark.parametrize("records", [b"1,1.2.24\n2,31.1.24\n", b"1,01.02.24\n2,31.01.24\n"])
def test_csv_dates_of_three_short_numbers_do_not_become_text(node, records):
    table = node.create_table()
    body = b"id,value\n" + records
    response = node.send_post("append", body, headers={"Content-Type": "text/csv"})
    assert response.status == 400 or table.describe()["schema"][1]["type"] != "string"
