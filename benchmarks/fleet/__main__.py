"""The command line: `python3 -m benchmarks.fleet COMMAND`. See docs/scaling.md."""

import argparse
import sys

from . import checks, faults, load, measure, roles
from .api import FleetError


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.fleet")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    for module in (roles, load, measure, faults, checks):
        module.add_commands(commands.add_parser)
    arguments = parser.parse_args()
    try:
        arguments.run(arguments)
    except (FleetError, OSError) as error:
        sys.exit(f"error: {error}")


main()
