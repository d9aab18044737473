"""Checks a table after its builds: the content of a version, and the absence of orphans."""

import argparse
import re
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

from .api import (
    AddParser,
    FleetError,
    get_table_url,
    is_ready,
    report_result,
    send_request,
)
from .roles import list_query_urls
from .store import get_bucket_url, list_store_keys, split_store_url

VERIFY_TIMEOUT_SECONDS = 3600
CONCURRENT_REQUEST_COUNT = 8
REPORTED_PATH_COUNT = 5
STRIPE_SUFFIX = re.compile(r"-(v\d+-)?stripe-\d+$")


def add_commands(add_parser: AddParser) -> None:
    verify = add_parser("verify", help="check every file of a version")
    verify.add_argument("--version", type=int, help="the default is the latest")
    verify.set_defaults(run=verify_version)

    orphans = add_parser(
        "find-orphans", help="compare the stores' objects with the versions' files"
    )
    orphans.set_defaults(run=find_orphans)


def verify_version(arguments: argparse.Namespace) -> None:
    start_time = time.monotonic()
    # The workers read the files, so a node that holds none of the table will do.
    node_url = next((url for url in list_query_urls(arguments) if is_ready(url, "healthz")), None)
    url, body = f"{get_table_url(arguments, node_url)}/verify", {"version": arguments.version}
    response = send_request(url, body, timeout_seconds=VERIFY_TIMEOUT_SECONDS)
    seconds = round(time.monotonic() - start_time, 1)
    report_result(arguments, {"action": "verify", **response, "seconds": seconds})
    if not response["ok"]:
        raise FleetError(f"version {response['version']} is damaged")


def list_referenced_files(table_url: str, prefix: str, versions: list[int]) -> set[str]:
    paths: set[str] = set()
    for version in versions:
        files = send_request(f"{table_url}/files?version={version}")["files"]
        paths.update(file["path"] for file in files)
    return {path for path in paths if path.startswith(prefix)}


def list_orphans(stored: set[str], referenced: set[str]) -> list[str]:
    """A stripe is retained with its file, whose transaction and name begin its own."""

    def get_name(path: str) -> str:
        return path.partition("/files/")[2].partition("/")[2]

    names = set(map(get_name, referenced))

    def is_retained_stripe(path: str) -> bool:
        name, suffix_count = STRIPE_SUFFIX.subn("", get_name(path))
        return suffix_count > 0 and name in names

    return sorted(path for path in stored - referenced if not is_retained_stripe(path))


def find_orphans(arguments: argparse.Namespace) -> None:
    """Needs an idle table. It deletes nothing, so it shows what the periodic cleanup has left."""
    if not arguments.store_hosts:
        raise FleetError("find-orphans needs --store-hosts")
    table_url = get_table_url(arguments)
    table_prefix = f"{split_store_url(arguments)[1]}/tables/{arguments.table}/".lstrip("/")

    def list_objects(host: str) -> list[str]:
        bucket_url = get_bucket_url(arguments, host)
        prefixes = (f"{table_prefix}files/", f"{table_prefix}logs/")
        return [key for prefix in prefixes for key in list_store_keys(bucket_url, prefix)]

    versions = [it["version"] for it in send_request(f"{table_url}/versions")["versions"]]
    with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as threads:
        stored = set[str]().union(*threads.map(list_objects, arguments.store_hosts))
    # Each version of a large table has tens of megabytes of JSON.
    with ProcessPoolExecutor(CONCURRENT_REQUEST_COUNT) as processes:
        shares = [versions[i::CONCURRENT_REQUEST_COUNT] for i in range(CONCURRENT_REQUEST_COUNT)]
        list_files = partial(list_referenced_files, table_url, f"{table_prefix}files/")
        referenced = set[str]().union(*processes.map(list_files, shares))
    orphans, missing = list_orphans(stored, referenced), sorted(referenced - stored)
    counts = {
        "version_count": len(versions),
        "object_count": len(stored),
        "orphan_count": len(orphans),
        "missing_count": len(missing),
    }
    report_result(arguments, {"action": "find-orphans", **counts})
    if orphans or missing:
        raise FleetError(
            f"orphans: {orphans[:REPORTED_PATH_COUNT]}; missing: {missing[:REPORTED_PATH_COUNT]}"
        )
