"""Signed requests to a fleet's stores. They use curl, and so share no code with the product."""

import argparse
import os
import subprocess
import urllib.parse
from xml.etree import ElementTree

from .api import FleetError
from .roles import get_role_url

CURL_FLAGS = [
    *("--silent", "--show-error", "--retry", "5", "--max-time", "60", "--config", "-"),
    *("--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
    *("--write-out", "%{http_code}"),
]


def split_store_url(arguments: argparse.Namespace) -> tuple[str, str]:
    """Returns the bucket and the prefix."""
    bucket, _, prefix = arguments.store.removeprefix("s3://").partition("/")
    return bucket, prefix


def get_bucket_url(arguments: argparse.Namespace, host: str) -> str:
    return f"{get_role_url('store', host)}/{split_store_url(arguments)[0]}"


def send_store_request(url: str, *curl_flags: str) -> str:
    credentials = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    result = subprocess.run(
        ["curl", *CURL_FLAGS, *curl_flags, url],
        input=f'user = "{credentials}"',
        capture_output=True,
        text=True,
        check=False,
    )
    body, status = result.stdout[:-3], int(result.stdout[-3:] or 0)
    if result.returncode != 0 or status != 200:
        raise FleetError(f"{url}: {result.stderr}{body}", status or None)
    return body


def create_object(url: str, content: str) -> str:
    """Creates the object unless it exists, and returns the content that it then has."""
    try:
        send_store_request(url, "-X", "PUT", "-H", "If-None-Match: *", "--data-raw", content)
    except FleetError as error:
        if error.status not in (409, 412):
            raise
        return send_store_request(url)
    return content


def list_store_keys(bucket_url: str, prefix: str) -> list[str]:
    keys: list[str] = []
    while True:
        # curl signs the parameters as they are given, so they are in alphabetical order.
        parameters = {"list-type": 2, "prefix": prefix, "start-after": keys[-1] if keys else prefix}
        url = f"{bucket_url}?{urllib.parse.urlencode(parameters)}"
        page = ElementTree.fromstring(send_store_request(url))
        keys += [key.text or "" for key in page.iterfind("{*}Contents/{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return keys
