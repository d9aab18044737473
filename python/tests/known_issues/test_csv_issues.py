"""Open bugs in the subject of `inputs/test_csv.py`."""

from . import mark_known_issue


@mark_known_issue(
    'L107: "" is null in a column that has had no text', strict=True, raises=AssertionError
)
def test_csv_column_of_only_empty_strings_keeps_them(cluster, table, tmp_path):
    (tmp_path / "rows.csv").write_text('id,note\n1,""\n2,\n')
    cluster.run_command("append", table.name, tmp_path / "rows.csv")
    rows = table.search().select("note").consistency("strong").to_list()
    assert [row["note"] for row in rows] == ["", None]
