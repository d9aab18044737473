"""Samples the query nodes' metrics: the parts of the queries' latency, and the bytes to load."""

import argparse
import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .api import FleetError, Record, send_request
from .roles import get_role_url
from .usage import CONCURRENT_REQUEST_COUNT, METRICS_TIMEOUT_SECONDS, Usage, sum_usages

PART_PATTERN = re.compile(
    r'^stagedex_(?:query_part_seconds|timed_queries)_total\{max_ms="([^"]+)",'
    r'(?:part="(\w+)"|kind="\w+")\} (\S+)$',
    re.MULTILINE,
)
UNLOADED_PATTERN = re.compile(
    r'^stagedex_share_bytes\{.*state="(?:announced|loading)"\} (\d+)$', re.MULTILINE
)
# The key of a latency bucket's number of queries. Its other keys are parts, in seconds.
COUNT = "count"


def read_metrics(host: str) -> str | None:
    try:
        url = f"{get_role_url('query-node', host)}/metrics"
        return str(send_request(url, None, None, 0, METRICS_TIMEOUT_SECONDS))
    except FleetError:
        # A killed or paused node does not answer.
        return None


def parse_parts(metrics: str) -> defaultdict[tuple[str, str], float]:
    parts = defaultdict[tuple[str, str], float](float)
    for bucket, part, value in PART_PATTERN.findall(metrics):
        parts[bucket, part or COUNT] += float(value)
    return parts


@contextmanager
def sample_tier(arguments: argparse.Namespace) -> Iterator[list[Record]]:
    """Yields a list that gains a sample each `--sample-interval`, and one at the exit.

    `buckets` has the increase since the previous sample, summed over the nodes."""
    samples: list[Record] = []
    previous_parts: dict[str, dict[tuple[str, str], float]] = {}
    stop_event, hosts = threading.Event(), arguments.query_hosts

    def take_sample() -> None:
        unix_time, unloaded_mb = round(time.time(), 2), {}
        buckets = defaultdict[str, Usage](lambda: Usage(float))
        for host, metrics in zip(hosts, pool.map(read_metrics, hosts), strict=True):
            if metrics is None:
                continue
            if byte_count := sum(map(int, UNLOADED_PATTERN.findall(metrics))):
                unloaded_mb[host] = round(byte_count / 1e6)
            parts = parse_parts(metrics)
            for (bucket, part), value in parts.items():
                if (increase := value - previous_parts.get(host, parts).get((bucket, part), 0)) > 0:
                    buckets[bucket][part] = round(buckets[bucket][part] + increase, 6)
            previous_parts[host] = parts
        samples.append({"unix_time": unix_time, "unloaded_mb": unloaded_mb, "buckets": buckets})

    def repeat_samples() -> None:
        take_sample()
        while not stop_event.wait(arguments.sample_interval):
            take_sample()
        take_sample()

    with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as pool:
        sampling = pool.submit(repeat_samples)
        try:
            yield samples
        finally:
            stop_event.set()
            sampling.result()


def compute_mean_parts(samples: list[Record], start: float, end: float) -> dict[str, float]:
    """Returns the mean milliseconds of each part, of the queries whose rank by latency is between
    the fractions `start` and `end`. A bucket that is partly in the range counts with its mean."""
    members = defaultdict(list)
    for sample in samples:
        for bucket, parts in sample["buckets"].items():
            members[float(bucket)].append(parts)
    buckets = [sum_usages(parts) for _, parts in sorted(members.items())]
    total_count, rank, means = sum(it[COUNT] for it in buckets), 0.0, Counter[str]()
    for parts in buckets:
        count = parts.pop(COUNT)
        overlap = min(rank + count, end * total_count) - max(rank, start * total_count)
        rank += count
        if overlap > 0:
            weight = overlap / ((end - start) * total_count)
            means.update({part: 1000 * weight * it / count for part, it in parts.items()})
    return dict(means.most_common())
