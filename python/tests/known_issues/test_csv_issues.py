"""Open bugs in the subject of `inputs/test_csv.py`."""

import subprocess

from . import mark_known_issue


@mark_known_issue("L107: numbers of one scale look like prices", strict=True)
def test_csv_releases_of_one_scale_stay_text(cluster, table, tmp_path):
    (tmp_path / "rows.csv").write_text("id,release\n1,3.10\n2,3.11\n")
    cluster.run_command("append", table.name, tmp_path / "rows.csv")
    rows = table.search().select("release").consistency("strong").to_list()
    assert [row["release"] for row in rows] == ["3.10", "3.11"]


@mark_known_issue(
    "L111: the check of an update types a column by a row whose key is absent",
    strict=True,
    raises=subprocess.CalledProcessError,
)
def test_unmatched_row_of_an_update_gives_its_column_no_type(cluster, table, tmp_path):
    table.add([{"id": 1, "note": None}])
    (tmp_path / "1.csv").write_text("id,note\n2,5\n")
    (tmp_path / "2.csv").write_text("id,note\n1,text\n")
    cluster.run_command("update", table.name, tmp_path / "1.csv", tmp_path / "2.csv")
    rows = table.search().select("note").consistency("strong").to_list()
    assert [row["note"] for row in rows] == ["text"]
