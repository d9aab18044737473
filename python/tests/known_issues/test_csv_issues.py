"""Open bugs in the subject of `inputs/test_csv.py`."""

import contextlib
import subprocess

from . import mark_known_issue


@mark_known_issue("P54: each file of a directory infers a column that the first leaves empty")
def test_first_file_with_values_decides_the_type(cluster, table, tmp_path):
    for key, field in enumerate(["", "007", "110"]):
        (tmp_path / f"{key}.csv").write_text(f"id,code\n{key},{field}\n")
    assert is_appended(cluster, table, tmp_path)
    rows = table.search().select("code").consistency("strong").to_list()
    assert [row["code"] for row in rows] == [None, "007", "110"]


def is_appended(cluster, table, directory):
    with contextlib.suppress(subprocess.CalledProcessError):
        cluster.run_command("append", table.name, directory)
        return True
    return False
