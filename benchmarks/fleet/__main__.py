"""The command line: `python3 -m benchmarks.fleet FLAGS COMMAND`. See its README.md."""

import sys

from .api import FleetError
from .cli import parse_arguments


def main() -> None:
    arguments = parse_arguments(sys.argv[1:])
    try:
        arguments.run(arguments)
    except (FleetError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
