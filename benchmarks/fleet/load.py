"""Loads generated rows from many machines into one version, and appends and deletes rows."""

import argparse
import json
import math
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .api import (
    AddParser,
    FleetError,
    get_table_url,
    report_result,
    send_request,
    wait_for_running_build,
    wait_until,
)
from .stealing import claim_chunks

NEIGHBOR_COUNT = 20
# Their filter stays under the limit of 512 KiB.
DELETE_ID_COUNT = 40_000
SMALL_APPEND_COUNT = 30
CHUNK_PART_COUNT = 4
# The second keeps the machine busy while the last part of the first is stored.
CONCURRENT_CHUNK_COUNT = 2
UPLOAD_ATTEMPT_COUNT = 3
UPLOAD_TIMEOUT_SECONDS = 3600

# For each query, the sort keys and ids of its nearest rows.
Neighbors = list[list[tuple[float, int]]]


def add_commands(add_parser: AddParser) -> None:
    upload = add_parser("upload", help="generate and upload this machine's share of the rows")
    commit = add_parser("commit", help="commit all uploads")
    merge = add_parser("merge-neighbors", help="merge their exact neighbors; needs a query node")
    append = add_parser("append", help="append this machine's share of rows during the next build")
    delete = add_parser("delete", help="delete this machine's share of --deleted-percent")
    commit.set_defaults(run=commit_rows)
    commit.add_argument("--machine-count", type=int, default=0, help="the uploads to wait for")
    merge.set_defaults(run=merge_neighbors)
    for parser, run in ((upload, upload_rows), (append, append_share), (delete, delete_share)):
        parser.set_defaults(run=run)
        parser.add_argument("--machine-index", type=int, default=0, help="from 0, without gaps")
        parser.add_argument("--machine-count", type=int, default=1)
    upload.add_argument("--recall-queries", type=int, default=200)
    upload.add_argument("--steal", action="store_true", help="then help slower machines")
    add_append_arguments(append)


def add_append_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--append-percent", type=float, default=1.5, help="of the table's rows")
    parser.add_argument("--append-interval", type=float, default=0.4, help="in seconds")


def list_generator_flags(arguments: argparse.Namespace) -> list[str]:
    names = ("dimension", "distribution", "seed")
    flags = [f"--{name}={getattr(arguments, name)}" for name in names]
    return [*flags, "--float16"] if arguments.float16 else flags


def get_ground_truth_path(arguments: argparse.Namespace) -> Path:
    return Path(arguments.directory, f"{arguments.table}.neighbors.json")


def send_rows(arguments: argparse.Namespace, ids: range, *flags: str) -> dict[str, Any]:
    """Runs `stagedex-bench upload`, at a lower priority than this machine's query load."""
    command = [
        *("nice", arguments.bench_executable, "upload"),
        f"--url={arguments.writer_urls or arguments.url}",
        f"--first-id={ids.start}",
        f"--rows={len(ids)}",
        f"--part-row-count={arguments.part_row_count}",
        f"--concurrency={arguments.upload_concurrency}",
        f"--table={arguments.table}",
        *list_generator_flags(arguments),
        *flags,
    ]
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if result.returncode != 0:
        raise FleetError(f"stagedex-bench upload exited with status {result.returncode}")
    return dict(json.loads(result.stdout))


class Transaction:
    """The append of the rows `ids`. Its idempotency key gives every machine the same one."""

    def __init__(self, arguments: argparse.Namespace, ids: range, base_version: int = 0) -> None:
        self.arguments, self.ids = arguments, ids
        self.part_count = math.ceil(len(ids) / arguments.part_row_count)
        self.url = f"{get_table_url(arguments)}/transactions"
        key = f"rows-{base_version}-{ids.start}-{ids.stop}"
        self.id = send_request(self.url, b"", {"Idempotency-Key": key})["transaction_id"]

    def upload_share(self, index: int = 0, count: int = 1, *flags: str) -> dict[str, Any]:
        share = [f"--machine-index={index}", f"--machine-count={count}"]
        return send_rows(self.arguments, self.ids, f"--transaction={self.id}", *share, *flags)

    def commit_parts(self) -> dict[str, Any]:
        return dict(send_request(f"{self.url}/{self.id}/commit", {"part_count": self.part_count}))

    def try_commit(self) -> bool:
        """Returns false while other machines still upload parts."""
        try:
            return bool(self.commit_parts())
        except FleetError as error:
            if error.status != 400:
                raise
            return False


def create_table(arguments: argparse.Namespace, name: str) -> None:
    headers = {"Idempotency-Key": f"fleet-{name}"}
    send_request(f"{arguments.url}/v1/tables", {"name": name}, headers)


def select_nearest(shares: list[Neighbors]) -> Neighbors:
    """Merges the neighbors that were found among disjoint sets of rows."""
    return [
        sorted(row for rows in lists for row in rows)[:NEIGHBOR_COUNT]
        for lists in zip(*shares, strict=True)
    ]


def upload_rows(arguments: argparse.Namespace) -> None:
    """A temporary table carries each machine's nearest rows to `merge_neighbors`."""
    if not arguments.rows:
        raise FleetError("upload needs --rows")
    create_table(arguments, arguments.table)
    index, flag = arguments.machine_index, f"--recall-queries={arguments.recall_queries}"
    transaction = Transaction(arguments, range(arguments.rows))
    chunk_count = math.ceil(transaction.part_count / CHUNK_PART_COUNT)
    chunks, lock = claim_chunks(arguments, transaction.id, chunk_count), threading.Lock()

    def upload_chunks(_: int) -> Neighbors:
        neighbors: Neighbors = [[] for _ in range(arguments.recall_queries)]
        while True:
            with lock:
                chunk = next(chunks, None)
            if chunk is None:
                return neighbors
            # Parts are safe to repeat.
            for attempt in range(1, UPLOAD_ATTEMPT_COUNT + 1):
                try:
                    result = transaction.upload_share(chunk, chunk_count, flag)
                    break
                except FleetError:
                    if attempt == UPLOAD_ATTEMPT_COUNT:
                        raise
            neighbors = select_nearest([neighbors, result["neighbors"]])

    with ThreadPoolExecutor() as pool:
        neighbors = select_nearest(list(pool.map(upload_chunks, range(CONCURRENT_CHUNK_COUNT))))
    create_table(arguments, f"{arguments.table}_neighbors")
    send_request(
        f"{get_table_url(arguments)}_neighbors/append",
        {"id": index, "neighbors": json.dumps(neighbors)},
        {"Content-Type": "application/x-ndjson", "Idempotency-Key": f"machine-{index}"},
    )


def write_ground_truth(arguments: argparse.Namespace, row_count: int, shares: list[Any]) -> None:
    """Merges the `neighbors` that each machine found among its share of the rows."""
    neighbors = [[row_id for _, row_id in rows] for rows in select_nearest(shares)]
    ground_truth = {"row_count": row_count, "neighbors": neighbors}
    get_ground_truth_path(arguments).write_text(json.dumps(ground_truth))


def count_finished_uploads(arguments: argparse.Namespace) -> int:
    try:
        return int(send_request(f"{get_table_url(arguments)}_neighbors")["row_count"])
    except FleetError as error:
        if error.status != 404:
            raise
        return 0


def commit_rows(arguments: argparse.Namespace) -> None:
    wait_until(
        lambda: count_finished_uploads(arguments) >= arguments.machine_count,
        f"{arguments.machine_count} machines have uploaded their rows",
        UPLOAD_TIMEOUT_SECONDS,
    )
    report_result(arguments, Transaction(arguments, range(arguments.rows)).commit_parts())


def merge_neighbors(arguments: argparse.Namespace) -> None:
    url = f"{get_table_url(arguments)}_neighbors"
    table = send_request(url)

    def fetch_neighbors(machine_index: int) -> Any:
        query = {"filter": f"id = {machine_index}", "columns": ["neighbors"]}
        response = send_request(f"{url}/query", query | {"min_version": table["version"]})
        return json.loads(response["rows"][0]["neighbors"])

    with ThreadPoolExecutor(4) as pool:
        shares = list(pool.map(fetch_neighbors, range(table["row_count"])))
    write_ground_truth(arguments, arguments.rows, shares)
    send_request(url, method="DELETE")


def list_deleted_ids(arguments: argparse.Namespace) -> list[range]:
    """They are spread evenly over all fragments. `stagedex-bench traffic` has the same rule."""
    return [range(first_id, arguments.rows, 100) for first_id in range(arguments.deleted_percent)]


def delete_share(arguments: argparse.Namespace) -> None:
    batches = [
        ids[start : start + DELETE_ID_COUNT]
        for ids in list_deleted_ids(arguments)
        for start in range(0, len(ids), DELETE_ID_COUNT)
    ]
    url = f"{get_table_url(arguments, (arguments.writer_urls or '').partition(',')[0])}/delete"

    def delete_batch(ids: range) -> tuple[int, float]:
        body, start_time = {"filter": f"id IN ({','.join(map(str, ids))})"}, time.monotonic()
        response = send_request(url, body, {"Idempotency-Key": f"delete-{ids.start}-{ids.stop}"})
        return response["row_count"], round(time.monotonic() - start_time, 2)

    start_time = time.monotonic()
    with ThreadPoolExecutor(arguments.upload_concurrency) as pool:
        share = batches[arguments.machine_index :: arguments.machine_count]
        results = list(pool.map(delete_batch, share))
    result = {
        "row_count": sum(row_count for row_count, _ in results),
        "seconds": round(time.monotonic() - start_time, 2),
        "request_seconds": [seconds for _, seconds in results],
    }
    report_result(arguments, {"action": "delete", **result})


def list_new_ids(arguments: argparse.Namespace, table: dict[str, Any]) -> range:
    first_id = table["row_count"] + sum(map(len, list_deleted_ids(arguments)))
    return range(first_id, first_id + int(table["row_count"] * arguments.append_percent / 100))


def append_rows(arguments: argparse.Namespace, ids: range, version: int) -> dict[str, Any]:
    """Appends `ids` in one commit. The time of several parts includes their generation."""
    result: dict[str, Any] = {"row_count": len(ids)}
    if len(ids) <= arguments.part_row_count:
        result["seconds"] = send_rows(arguments, ids)["request_seconds"][0]
    else:
        start_time = time.monotonic()
        transaction = Transaction(arguments, ids, version)
        transaction.upload_share()
        result["upload_seconds"] = time.monotonic() - start_time
        transaction.commit_parts()
        result["seconds"] = time.monotonic() - start_time
    return result | {"unix_time": round(time.time(), 2)}


def append_in_steps(
    arguments: argparse.Namespace, ids: range, version: int, share: slice = slice(None)
) -> list[dict[str, Any]]:
    """Makes `share` of 30 appends of `ids`. A slow append does not delay the later ones."""

    def append_part(index: int) -> dict[str, Any] | None:
        start, end = (len(ids) * i // SMALL_APPEND_COUNT for i in (index, index + 1))
        if start == end:
            return None
        time.sleep(index * arguments.append_interval)
        return append_rows(arguments, ids[start:end], version)

    with ThreadPoolExecutor(SMALL_APPEND_COUNT) as pool:
        return list(filter(None, pool.map(append_part, range(SMALL_APPEND_COUNT)[share])))


def append_during_build(
    arguments: argparse.Namespace, version: int, machine_index: int = 0, machine_count: int = 1
) -> dict[str, Any]:
    """Appends `--append-percent` of the rows of `version`: half in one commit, and half in 30."""
    ids = list_new_ids(arguments, send_request(f"{get_table_url(arguments)}?version={version}"))
    large_ids, small_ids = ids[: len(ids) // 2], ids[len(ids) // 2 :]
    if not large_ids:
        return {}
    with ThreadPoolExecutor() as pool:
        share = slice(machine_index, None, machine_count)
        small_appends = pool.submit(append_in_steps, arguments, small_ids, version, share)
        if machine_count == 1:
            large_append = append_rows(arguments, large_ids, version)
            return {"large_append": large_append, "small_appends": small_appends.result()}
        transaction = Transaction(arguments, large_ids, version)
        transaction.upload_share(machine_index, machine_count)
        if machine_index == 0:
            wait_until(transaction.try_commit, "every machine has uploaded its parts")
    return {"small_appends": small_appends.result()}


def append_share(arguments: argparse.Namespace) -> None:
    build_id = wait_for_running_build(arguments)
    version = send_request(f"{get_table_url(arguments)}/builds/{build_id}")["base_version"]
    share = (arguments.machine_index, arguments.machine_count)
    appends = append_during_build(arguments, version, *share)
    event = {"build_id": build_id, "action": "append", "unix_time": round(time.time(), 2)}
    report_result(arguments, event | appends)
