"""The flags that describe a fleet, which are the same for every command on every machine."""

import argparse
import re
from pathlib import Path

from . import breakdown, checks, faults, load, machine, measure, roles


def parse_hosts(text: str) -> list[str]:
    """Expands `a,b[1-2]` to `a`, `b1` and `b2`."""
    hosts = []
    for item in filter(None, text.split(",")):
        if match := re.fullmatch(r"(.*)\[(\d+)-(\d+)\](.*)", item):
            prefix, first, last, suffix = match.groups()
            hosts += [f"{prefix}{index}{suffix}" for index in range(int(first), int(last) + 1)]
        else:
            hosts.append(item)
    return hosts


def parse_arguments(command: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.fleet", allow_abbrev=False)
    add = parser.add_argument
    add("--url", default="http://127.0.0.1:7700", help="a coordinator that no fault stops")
    add("--directory", type=Path, default=Path(), help="for process ids, data and ground truth")
    add("--output-directory", type=Path, help="for logs and results.jsonl; by default --directory")
    add("--executable", default="stagedex")
    add("--bench-executable", default="stagedex-bench")
    add("--store", default="s3://stagedex/fleet", help="the bucket and prefix")
    for role in ("store", "worker", "query"):
        add(f"--{role}-hosts", type=parse_hosts, default=[], help="such as a,b[1-9],c:FIRST_PORT")
    add("--table", default="stagedex_benchmark")
    add("--rows", type=int, default=0, help="the rows that `upload` loads, on all machines")
    add("--deleted-percent", type=int, default=0, help="of --rows; `delete` removes them")
    add("--dimension", type=int, default=64)
    add("--distribution", choices=["mixture", "manifold"], default="mixture")
    add("--float16", action="store_true")
    add("--seed", type=int, default=1)
    # A fragment is on one store, so a fleet needs many fragments to load its stores evenly.
    add("--part-row-count", type=int, default=25_000, help="the rows of one request")
    add("--upload-concurrency", type=int, default=4, help="of each upload process")
    add("--writer-urls", help="the nodes that receive rows, with commas; by default --url")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    for module in (roles, load, measure, faults, checks, machine, breakdown):
        module.add_commands(commands.add_parser)
    arguments = parser.parse_args(command)
    arguments.output_directory = arguments.output_directory or arguments.directory
    for directory in (arguments.directory, arguments.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    return arguments
