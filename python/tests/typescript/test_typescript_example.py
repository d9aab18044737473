"""Runs examples/typescript, which `make test-typescript` has generated and compiled."""

import os
import subprocess

from harness import API_KEY, READ_API_KEY, REPOSITORY

EXPECTED_OUTPUT = """\
3 matches
1 red shoes [[0,3],[4,9]]
2 blue shoes [[5,10]]
3 red hat [[0,3]]
acme: 2
zenith: 1
"""


def run_example(cluster, api_key):
    return subprocess.run(
        ["npm", "start", "--silent"],
        cwd=REPOSITORY / "examples/typescript",
        env=os.environ | {"STAGEDEX_URL": cluster.list_urls()[0], "STAGEDEX_API_KEY": api_key},
        capture_output=True,
        text=True,
        check=False,
    )


def test_example_loads_and_searches(cluster, connection):
    result = run_example(cluster, API_KEY)
    assert (result.returncode, result.stdout) == (0, EXPECTED_OUTPUT), result.stderr
    assert not [name for name in connection.list_tables() if name.startswith("example-")]


def test_example_reports_a_refusal(cluster):
    result = run_example(cluster, READ_API_KEY)
    assert result.returncode != 0
    assert '"code":"forbidden"' in result.stderr
