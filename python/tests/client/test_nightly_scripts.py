"""Runs the scripts of `docs/nightly-rebuild.md` that check a staged build and publish it."""

import json
import os
import re
import subprocess

import pyarrow as pa
import pytest
from harness import EXECUTABLE, REPOSITORY, TABLE, create_products, create_vectors, encode_parquet
from stagedex import TextIndex, VectorIndex

PAGE_PATH = REPOSITORY / "docs/nightly-rebuild.md"
# The script's abort may arrive before the build has recorded its conflict.
CONFLICT_RESULTS = [(3, "conflict"), (3, "aborted")]
ROW_COUNT = 100
# Runs the shell command BEFORE_COMMAND before the call whose arguments start with BEFORE_ARGUMENTS.
WRAPPER_SCRIPT = """#!/bin/sh
case "$*" in "$BEFORE_ARGUMENTS"*) eval "$BEFORE_COMMAND" >&2 || exit 99 ;; esac
exec "$EXECUTABLE" "$@"
"""
RESTORE_COMMAND = f'"$EXECUTABLE" table restore {TABLE} --version 3'


def create_rows(title, row_count=ROW_COUNT):
    values = {"title": [title] * row_count, "updated_at": [1] * row_count}
    return pa.table({"id": range(row_count)} | values)


@pytest.fixture
def indexed_table(node):
    return node.create_table(create_rows("red shoes"), TextIndex("title"))


@pytest.fixture
def run_script(testbed, node):
    directory = testbed.directory / "bin"
    directory.mkdir()
    for name, content in {"stagedex": WRAPPER_SCRIPT, "export-catalog": "#!/bin/sh\n"}.items():
        (directory / name).write_text(content)
        (directory / name).chmod(0o755)
    (directory / "queries.jsonl").write_text('{"text": "red"}\n')

    def run_section(heading, before_arguments="", before_command=":"):
        """Return the script's exit status, and the state of its build."""
        section = PAGE_PATH.read_text().split(f"## {heading}")[1]
        script = re.search(r"```\w+\n(.*?)```", section, re.DOTALL)[1]
        script = script.replace("s3://lake/", "s3://stagedex/incoming/")
        script = script.replace("1000000", str(ROW_COUNT))
        environment = {
            "PATH": f"{directory}:{os.environ['PATH']}",
            "STAGEDEX_URL": node.url,
            "EXECUTABLE": EXECUTABLE,
            "BEFORE_ARGUMENTS": before_arguments,
            "BEFORE_COMMAND": before_command,
        }
        result = subprocess.run(["bash", "-c", script], cwd=directory, env=environment, check=False)
        builds = node.get_body("builds")["builds"]
        return result.returncode, max(builds, key=get_transaction_number)["state"]

    return run_section


def get_transaction_number(build):
    return int(build["build_id"].split("-")[0], 16)


def export_rows(testbed, rows):
    testbed.write_object("incoming/products/2027-01-10/part-0.parquet", encode_parquet(rows))


def test_rebuild_is_published_after_a_passing_check(indexed_table, run_script):
    assert run_script("Check before publishing") == (0, "committed")


def test_rebuild_is_aborted_after_a_failing_check(testbed, node, run_script):
    table = node.create_table(create_products(0, 20_000, 32), VectorIndex("embedding"))
    table.add(create_products(20_000, 20_000, 32))
    # The rebuild trains other lists, so searches of one list have few rows in common.
    queries = [{"vector": vector, "nprobes": 1} for vector in create_vectors(20, 32).to_pylist()]
    (testbed.directory / "bin/queries.jsonl").write_text("\n".join(map(json.dumps, queries)))
    assert run_script("Check before publishing") == (1, "aborted")


@pytest.mark.parametrize("arguments", ["build compare", "build publish"])
def test_rebuild_exits_with_the_status_of_a_conflict(indexed_table, run_script, arguments):
    assert run_script("Check before publishing", arguments, RESTORE_COMMAND) in CONFLICT_RESULTS


def test_replace_is_published_after_passing_checks(testbed, indexed_table, run_script):
    export_rows(testbed, create_rows("red boots"))
    assert run_script("Replace the rows") == (0, "committed")
    assert indexed_table.count_rows("title = 'red boots'") == ROW_COUNT


@pytest.mark.parametrize(
    "rows",
    [create_rows("red boots", ROW_COUNT - 1), create_rows("blue boots")],
    ids=["row_count", "overlap"],
)
def test_replace_is_aborted_after_a_failing_check(testbed, indexed_table, run_script, rows):
    export_rows(testbed, rows)
    assert run_script("Replace the rows") == (1, "aborted")
    assert indexed_table.count_rows("title = 'red shoes'") == ROW_COUNT


@pytest.mark.parametrize("arguments", ["import", "query", "build compare", "build publish"])
def test_replace_exits_with_the_status_of_a_conflict(testbed, indexed_table, run_script, arguments):
    export_rows(testbed, create_rows("red boots"))
    assert run_script("Replace the rows", arguments, RESTORE_COMMAND) in CONFLICT_RESULTS
    assert indexed_table.count_rows("title = 'red shoes'") == ROW_COUNT
