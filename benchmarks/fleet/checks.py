"""Checks a table after its builds: the content of a version, and the absence of orphans."""

import argparse
import os
import subprocess
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from .api import (
    AddParser,
    FleetError,
    get_table_url,
    is_ready,
    report_result,
    send_request,
)
from .roles import get_role_url, list_query_urls

VERIFY_TIMEOUT_SECONDS = 3600
CONCURRENT_REQUEST_COUNT = 8
REPORTED_PATH_COUNT = 5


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


def send_store_request(url: str, *curl_flags: str) -> str:
    credentials = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    flags = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    result = subprocess.run(
        ["curl", "--silent", "--show-error", "--fail", "--config", "-", *flags, *curl_flags, url],
        input=f'user = "{credentials}"',
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode != 0:
        raise FleetError(f"{url}: {result.stderr}")
    return result.stdout


def list_store_keys(bucket_url: str, prefix: str) -> list[str]:
    """Lists keys with curl, so that the check shares no code with cleanup."""
    keys: list[str] = []
    while True:
        # curl signs the parameters as they are given, so they are in alphabetical order.
        parameters = {"list-type": 2, "prefix": prefix, "start-after": keys[-1] if keys else prefix}
        url = f"{bucket_url}?{urllib.parse.urlencode(parameters)}"
        page = ElementTree.fromstring(send_store_request(url))
        keys += [key.text or "" for key in page.iterfind("{*}Contents/{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return keys


def find_orphans(arguments: argparse.Namespace) -> None:
    """Needs an idle table. It deletes nothing, so it shows what the periodic cleanup has left."""
    if not arguments.store_hosts:
        raise FleetError("find-orphans needs --store-hosts")
    table_url = get_table_url(arguments)
    bucket, _, prefix = arguments.store.removeprefix("s3://").partition("/")
    table_prefix = f"{prefix}/tables/{arguments.table}/".lstrip("/")

    def list_objects(host: str) -> list[str]:
        bucket_url = f"{get_role_url('store', host)}/{bucket}"
        prefixes = (f"{table_prefix}files/", f"{table_prefix}logs/")
        return [key for prefix in prefixes for key in list_store_keys(bucket_url, prefix)]

    def list_files(version: dict[str, int]) -> set[str]:
        files = send_request(f"{table_url}/files?version={version['version']}")["files"]
        return {file["path"] for file in files if file["path"].startswith(f"{table_prefix}files/")}

    versions = send_request(f"{table_url}/versions")["versions"]
    with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as pool:
        stored = set[str]().union(*pool.map(list_objects, arguments.store_hosts))
        referenced = set[str]().union(*pool.map(list_files, versions))
    orphans, missing = sorted(stored - referenced), sorted(referenced - stored)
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
