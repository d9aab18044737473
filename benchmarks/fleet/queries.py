"""Runs `stagedex bench-queries` beside a build."""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .api import FleetError, parse_list
from .roles import get_role_url

START_MESSAGE = "Measuring Continuous"


def add_query_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("query load")
    group.add_argument("--query-hosts", type=parse_list, default=[], help="the default is no load")
    group.add_argument("--binary", default="stagedex")
    group.add_argument("--dimension", type=int, default=64)
    group.add_argument("--rate", type=int, default=5000, help="queries a second")
    group.add_argument("--before-submission", type=int, default=5, help="seconds, measured apart")
    group.add_argument("--after-commit", type=float, default=60, help="seconds")


@contextmanager
def run_query_load(arguments: argparse.Namespace) -> Iterator[dict[str, Any]]:
    """Sends checked queries from the entry until `--after-commit` seconds after the exit, and
    then fills the yielded dictionary with their report."""
    report: dict[str, Any] = {}
    if not arguments.query_hosts:
        yield report
        return
    urls = ",".join(get_role_url("query-node", host) for host in arguments.query_hosts)
    flags = [
        f"--url={urls}",
        f"--dimension={arguments.dimension}",
        f"--rate={arguments.rate}",
        f"--duration={arguments.before_submission}s",
    ]
    command = [arguments.binary, "bench-queries", "--json", *flags, "steady", "continuous"]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        for line in process.stderr or []:
            print(line, end="", file=sys.stderr)
            if line.strip() == START_MESSAGE:
                break
        else:
            raise FleetError(f"stagedex bench-queries exited with status {process.wait()}")
        yield report
        time.sleep(arguments.after_commit)
        output, errors = process.communicate()
    print(errors, end="", file=sys.stderr)
    report |= json.loads(output or "{}") | {"is_correct": process.returncode == 0}
