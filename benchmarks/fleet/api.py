"""HTTP requests to the nodes of a fleet, and the arguments that the commands share."""

import argparse
import json
import os
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

AddParser = Callable[..., argparse.ArgumentParser]

RETRY_TIMEOUT_SECONDS = 60
RETRY_DELAY_SECONDS = 0.2
REQUEST_TIMEOUT_SECONDS = 300
WAIT_TIMEOUT_SECONDS = 300
POLL_INTERVAL_SECONDS = 0.1


class FleetError(Exception):
    """A failure that is reported without a traceback."""


def parse_list(text: str) -> list[str]:
    return [item for item in text.split(",") if item]


def add_table_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--url", required=True, help="a coordinator or a query node")
    parser.add_argument(
        "--table", default="stagedex_benchmark", help="query load needs the default"
    )
    parser.add_argument("--output", type=Path, help="append the result to this JSON Lines file")


def record_result(arguments: argparse.Namespace, result: dict[str, Any]) -> None:
    if arguments.output:
        with arguments.output.open("a") as output:
            print(json.dumps(result, separators=(",", ":")), file=output)


def report_result(arguments: argparse.Namespace, result: dict[str, Any]) -> None:
    record_result(arguments, result)
    print(json.dumps(result), flush=True)


def get_table_url(arguments: argparse.Namespace) -> str:
    return f"{arguments.url}/v1/tables/{urllib.parse.quote(arguments.table, safe='')}"


def send_request(
    url: str,
    body: bytes | dict[str, Any] | None = None,
    headers: dict[str, str] | None = None,
    retry_timeout_seconds: float = RETRY_TIMEOUT_SECONDS,
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
) -> Any:
    """Sends a GET, or a POST if there is a `body`, and repeats it after retryable errors."""
    headers = {"Content-Type": "application/json", **(headers or {})}
    if api_key := os.environ.get("STAGEDEX_API_KEY"):
        headers["Authorization"] = f"Bearer {api_key}"
    content = json.dumps(body).encode() if isinstance(body, dict) else body
    deadline = time.monotonic() + retry_timeout_seconds
    while True:
        try:
            request = urllib.request.Request(url, content, headers)
            with urllib.request.urlopen(request, timeout=timeout_seconds) as response:
                return json.loads(response.read() or "null")
        except urllib.error.HTTPError as error:
            message = f"status {error.code}: {error.read().decode()}"
            is_retryable = error.code in (429, 503)
        except OSError as error:
            message, is_retryable = str(error), True
        if not is_retryable or time.monotonic() >= deadline:
            raise FleetError(f"{url}: {message}")
        time.sleep(RETRY_DELAY_SECONDS)


def wait_until(get_value: Callable[[], Any], condition: str) -> Any:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise FleetError(f"timed out after {WAIT_TIMEOUT_SECONDS} s waiting until {condition}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return value


def wait_for_running_build(arguments: argparse.Namespace) -> str:
    """Returns the id of the table's oldest running build."""

    def find_running_build() -> str | None:
        builds = send_request(f"{get_table_url(arguments)}/builds")["builds"]
        return next((build["build_id"] for build in builds if build["state"] == "running"), None)

    return str(wait_until(find_running_build, f"a build of table {arguments.table} is running"))
