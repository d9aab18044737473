"""HTTP requests to the nodes of a fleet, and the arguments that the commands share."""

import argparse
import json
import lzma
import os
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

AddParser = Callable[..., argparse.ArgumentParser]
Record = dict[str, Any]

RETRY_TIMEOUT_SECONDS = 60
RETRY_DELAY_SECONDS = 0.2
REQUEST_TIMEOUT_SECONDS = 900
WAIT_TIMEOUT_SECONDS = 600
PROBE_TIMEOUT_SECONDS = 5
POLL_INTERVAL_SECONDS = 0.1


class FleetError(Exception):
    """A failure that is reported without a traceback."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


def read_records(paths: list[Path]) -> list[Record]:
    """Reads files of JSON Lines, which may be compressed with xz."""
    records: list[Record] = []
    for path in paths:
        content = path.read_bytes()
        lines = (lzma.decompress(content) if path.suffix == ".xz" else content).splitlines()
        records += map(json.loads, lines)
    return records


def record_result(arguments: argparse.Namespace, result: dict[str, Any]) -> None:
    with (arguments.output_directory / "results.jsonl").open("a") as output:
        output.write(json.dumps(result, separators=(",", ":")) + "\n")


def report_result(arguments: argparse.Namespace, result: dict[str, Any]) -> None:
    record_result(arguments, result)
    print(json.dumps(result), flush=True)


def get_table_url(arguments: argparse.Namespace, node_url: str | None = None) -> str:
    return f"{node_url or arguments.url}/v1/tables/{urllib.parse.quote(arguments.table, safe='')}"


def send_request(
    url: str,
    body: bytes | dict[str, Any] | None = None,
    headers: dict[str, str] | None = None,
    retry_timeout_seconds: float = RETRY_TIMEOUT_SECONDS,
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    method: str | None = None,
) -> Any:
    """Repeats the request after retryable errors. `method` is GET, or POST with a `body`."""
    headers = {"Content-Type": "application/json", **(headers or {})}
    if api_key := os.environ.get("STAGEDEX_API_KEY"):
        headers["Authorization"] = f"Bearer {api_key}"
    content = json.dumps(body).encode() if isinstance(body, dict) else body
    deadline = time.monotonic() + retry_timeout_seconds
    status: int | None
    while True:
        try:
            request = urllib.request.Request(url, content, headers, method=method)
            with urllib.request.urlopen(request, timeout=timeout_seconds) as response:
                is_json = response.headers.get_content_type() == "application/json"
                return json.load(response) if is_json else response.read().decode()
        except urllib.error.HTTPError as error:
            message = f"status {error.code}: {error.read().decode()}"
            status = error.code
        except OSError as error:
            message, status = str(error), None
        if status not in (None, 429, 503) or time.monotonic() >= deadline:
            raise FleetError(f"{url}: {message}", status)
        time.sleep(RETRY_DELAY_SECONDS)


def wait_until(
    get_value: Callable[[], Any], condition: str, timeout_seconds: float = WAIT_TIMEOUT_SECONDS
) -> Any:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise FleetError(f"timed out after {timeout_seconds} s waiting until {condition}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return value


def is_ready(url: str, probe: str = "readyz") -> bool:
    try:
        send_request(f"{url}/{probe}", None, None, 0, PROBE_TIMEOUT_SECONDS)
    except FleetError:
        return False
    return True


def wait_for_running_build(arguments: argparse.Namespace) -> str:
    """Returns the id of the table's oldest running build."""

    def find_running_build() -> str | None:
        builds = send_request(f"{get_table_url(arguments)}/builds")["builds"]
        return next((build["build_id"] for build in builds if build["state"] == "running"), None)

    return str(wait_until(find_running_build, f"a build of table {arguments.table} is running"))
