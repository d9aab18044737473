"""Runs each event on a fresh cluster on this machine, and prints one line for each of its cases:
failed queries, p99 without and with the event, the worst second, the query nodes' usage, the
event's own figure and each requirement that it missed. It exits with status 1 if a query failed or
a node exceeded its memory limit."""

import argparse
import os
import secrets
import shlex
import signal
import sys
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from ..fleet.api import FleetError
from . import capacity, impairments, nodes, overload, requests, tables, writes
from .cluster import Cluster
from .session import Session

EVENTS: dict[str, Callable[[Session], None]] = {
    "appends": writes.measure_appends,
    "appends-without-workers": writes.measure_appends_without_workers,
    "appends-to-query-node": writes.measure_appends_to_query_node,
    "imports": writes.measure_imports,
    "saturated-store": writes.measure_saturated_store,
    "slow-store": writes.measure_slow_store,
    "rebuilds": writes.measure_rebuilds,
    "busy-rebuild": writes.measure_busy_rebuild,
    "busy-resharding": writes.measure_busy_resharding,
    "busy-rebuild-on-disk": writes.measure_busy_rebuild_on_disk,
    "busy-rebuild-without-room": writes.measure_busy_rebuild_without_room,
    "repeated-rebuilds": writes.measure_repeated_rebuilds,
    "filters": requests.measure_filters,
    "expensive-queries": requests.measure_expensive_queries,
    "stalled-clients": requests.measure_stalled_clients,
    "all-budgets": requests.measure_all_budgets,
    "restarts": nodes.measure_restarts,
    "node-loss": nodes.measure_node_loss,
    "partitions": nodes.measure_partitions,
    "slow-node": impairments.measure_slow_node,
    "denied-node": impairments.measure_denied_node,
    "hung-disk": impairments.measure_hung_disk,
    "zone-loss": overload.measure_zone_loss,
    "spike": overload.measure_spike,
    "writes-without-workers": overload.measure_writes_without_workers,
    "disk-cache": capacity.measure_disk_cache,
    "text-on-disk": capacity.measure_text_on_disk,
    "four-tables": capacity.measure_four_tables,
    "many-tables": tables.measure_many_tables,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python3 -m benchmarks.events",
        description=__doc__,
        epilog="\n".join(f"{name}: {event.__doc__}" for name, event in EVENTS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("events", nargs="+", choices=[*EVENTS, "all"], metavar="EVENT", help="see below, or `all`")
    add("--executable", default="target/release/stagedex")
    add("--bench-executable", default="target/release/stagedex-bench")
    add("--directory", type=Path, help="for the store and the disk caches; by default the system's")
    add("--output-directory", type=Path, default="target/events", help="for logs and results.jsonl")
    add("--rows", type=int, default=2_000_000)
    add("--dimension", type=int, default=64)
    add("--distribution", choices=["mixture", "manifold"], default="mixture")
    add("--mix", choices=["standard", "full"], default="standard")
    add("--rate", type=int, default=1000, help="queries a second")
    add("--duration", type=float, default=5, help="seconds of each steady load")
    add("--after", type=float, default=5, help="seconds of queries after each event")
    add("--query-nodes", type=int, default=3)
    add("--zones", type=int, help="by default 3 in `zone-loss`, and otherwise none")
    add("--pin-query-nodes", action="store_true", help="gives each only --threads cores")
    add("--shard-count", type=int, help="by default the planner's choice")
    add("--query-node-flags", type=shlex.split, default=[], help="such as a --memory-limit")
    add("--workers", type=int, default=3)
    add("--threads", type=int, default=4, help="of each query node and worker")
    add("--store-latency", type=float, default=10, help="in milliseconds")
    add("--store-bandwidth", type=float, default=400, help="in megabytes a second")
    parser.set_defaults(proxies_peers=False, proxies_store=True)
    return parser.parse_args()


def run_event(name: str, options: argparse.Namespace) -> list[str]:
    """Returns the checks that failed."""
    sharded = {"shard_count": options.shard_count or options.query_nodes}
    overrides = {
        "busy-rebuild": sharded,
        "busy-resharding": sharded,
        "busy-rebuild-on-disk": sharded,
        "busy-rebuild-without-room": sharded,
        "restarts": sharded,
        "node-loss": sharded,
        "partitions": sharded | {"proxies_peers": True},
        "slow-node": sharded,
        "denied-node": sharded,
        "hung-disk": sharded,
        "zone-loss": {
            "query_nodes": 6,
            "shard_count": 3,
            "zones": 3 if options.zones is None else options.zones,
        },
        "spike": sharded,
        "writes-without-workers": sharded,
        "disk-cache": {"query_nodes": 1, "dimension": 768, "rate": options.rate // 3},
        "text-on-disk": {"query_nodes": 1, "rate": options.rate // 3},
        # The proxy cannot carry thousands of requests a second.
        "many-tables": {"proxies_store": False},
        "four-tables": {"rows": options.rows // capacity.TABLE_COUNT},
    }
    options = argparse.Namespace(**vars(options) | overrides.get(name, {}))
    try:
        with ExitStack() as stack:
            session = Session(Cluster(options, name, stack))
            session.cluster.load_table(options.rows)
            EVENTS[name](session)
    except FleetError as error:
        print(f"{name}: {error}", flush=True)
        return [f"{name} did not finish"]
    return session.failures


def main() -> None:
    options = parse_options()
    # An exception ends the cluster's processes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # The settings of another cluster or store must not reach these processes.
    for name in [name for name in os.environ if name.startswith(("AWS_", "STAGEDEX_"))]:
        del os.environ[name]
    for name in (
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
        "STAGEDEX_API_KEY",
        "STAGEDEX_CLUSTER_KEY",
    ):
        os.environ[name] = secrets.token_hex(16)
    names = EVENTS if "all" in options.events else options.events
    if failures := [failure for name in names for failure in run_event(name, options)]:
        sys.exit(f"error: {'; '.join(failures)}")


main()
