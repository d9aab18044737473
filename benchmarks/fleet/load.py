"""Loads generated rows from many machines into one version, and appends rows during a build."""

import argparse
import json
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .api import (
    AddParser,
    FleetError,
    add_table_arguments,
    get_table_url,
    report_result,
    send_request,
    wait_for_running_build,
)

PARQUET_HEADERS = {"Content-Type": "application/vnd.apache.parquet"}


def add_commands(add_parser: AddParser) -> None:
    upload = add_parser("upload", help="generate and upload this machine's share of the rows")
    append = add_parser("append", help="generate rows, and append them during the next build")
    for parser, run in ((upload, upload_rows), (append, append_rows)):
        add_table_arguments(parser)
        parser.add_argument("--binary", default="stagedex")
        parser.add_argument("--directory", type=Path, required=True, help="for temporary files")
        parser.add_argument("--part-count", type=int, required=True, help="of all machines")
        # A fragment is on one store, so a fleet needs many fragments to load its stores evenly.
        parser.add_argument("--part-row-count", type=int, default=25_000)
        parser.add_argument("--dimension", type=int, default=64)
        parser.set_defaults(run=run)
    upload.add_argument("--machine-index", type=int, required=True, help="from 0, without gaps")
    upload.add_argument("--machine-count", type=int, required=True)
    append.add_argument("--interval", type=float, default=0.5, help="seconds between appends")

    commit = add_parser("commit", help="commit all uploads as one version")
    add_table_arguments(commit)
    commit.add_argument("--part-count", type=int, required=True)
    commit.set_defaults(run=commit_rows)


def open_transaction(arguments: argparse.Namespace) -> str:
    """Returns the transaction's URL. The idempotency keys give every machine the same one."""
    table = {"name": arguments.table, "key": "id"}
    send_request(
        f"{arguments.url}/v1/tables", table, {"Idempotency-Key": f"fleet-{arguments.table}"}
    )
    url = f"{get_table_url(arguments)}/transactions"
    transaction = send_request(url, b"", {"Idempotency-Key": "load"})
    return f"{url}/{transaction['transaction_id']}"


def generate_parts(
    arguments: argparse.Namespace, part_indexes: range, first_id: int = 0
) -> Iterator[bytes]:
    """Yields one Parquet file for each part. The ids of part 0 start at `first_id`."""
    row_count = arguments.part_row_count
    for part_index in part_indexes:
        with tempfile.TemporaryDirectory(dir=arguments.directory) as output_directory:
            flags = [
                f"--rows={row_count}",
                f"--first-id={first_id + part_index * row_count}",
                f"--dimension={arguments.dimension}",
            ]
            command = [arguments.binary, "generate", output_directory, "--json", *flags]
            result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
            if result.returncode != 0:
                raise FleetError(f"stagedex generate exited with status {result.returncode}")
            paths = json.loads(result.stdout)["files"]
            if len(paths) != 1:
                raise FleetError(f"--part-row-count {row_count} is too large for one file")
            yield Path(paths[0]).read_bytes()


def upload_rows(arguments: argparse.Namespace) -> None:
    transaction_url = open_transaction(arguments)
    indexes = range(arguments.machine_index, arguments.part_count, arguments.machine_count)
    for index, part in zip(indexes, generate_parts(arguments, indexes), strict=True):
        send_request(f"{transaction_url}/parts/{index}", part, PARQUET_HEADERS)


def commit_rows(arguments: argparse.Namespace) -> None:
    body = {"part_count": arguments.part_count}
    report_result(arguments, send_request(f"{open_transaction(arguments)}/commit", body))


def append_rows(arguments: argparse.Namespace) -> None:
    table_url = get_table_url(arguments)
    first_id = send_request(table_url)["row_count"]
    parts = list(generate_parts(arguments, range(arguments.part_count), first_id))
    build_id = wait_for_running_build(arguments)

    def append_part(index: int) -> float:
        time.sleep(index * arguments.interval)
        headers = {**PARQUET_HEADERS, "Idempotency-Key": str(uuid.uuid4())}
        send_request(f"{table_url}/append", parts[index], headers)
        return round(time.time(), 2)

    # A slow append does not delay the later ones.
    with ThreadPoolExecutor(len(parts)) as pool:
        unix_times = list(pool.map(append_part, range(len(parts))))
    report_result(arguments, {"build_id": build_id, "action": "append", "unix_times": unix_times})
