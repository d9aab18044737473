"""Open bugs in the subject of `inputs/test_csv.py`."""

from . import mark_known_issue


@mark_known_issue("L107: numbers of one scale look like prices", strict=True)
def test_csv_releases_of_one_scale_stay_text(cluster, table, tmp_path):
    (tmp_path / "rows.csv").write_text("id,release\n1,3.10\n2,3.11\n")
    cluster.run_command("append", table.name, tmp_path / "rows.csv")
    rows = table.search().select("release").consistency("strong").to_list()
    assert [row["release"] for row in rows] == ["3.10", "3.11"]


@mark_known_issue("A103: among commas, a date with a leading zero and points counts as a code")
def test_csv_dates_with_points_do_not_become_text(node):
    table = node.create_table()
    body = b"id,day\n1,01.02.2024\n2,31.01.2024\n"
    response = node.send_post("append", body, headers={"Content-Type": "text/csv"})
    assert response.status == 400 or table.describe()["schema"][1]["type"] != "string"
