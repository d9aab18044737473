"""Runs one build, with an optional competing build and query load, and records its time and traffic."""

import argparse
import json
import time
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .api import (
    AddParser,
    FleetError,
    add_table_arguments,
    get_table_url,
    parse_list,
    record_result,
    send_request,
    wait_until,
)
from .queries import add_query_arguments, run_query_load
from .summary import print_result, summarize_timeline
from .usage import Usage, UsageReader, count_bytes, sum_usages

INDEXES: dict[str, dict[str, Any]] = {
    "vector": {"column": "embedding", "metric": "cosine"},
    "text": {"columns": ["title", "body"]},
    "scalar": {"column": "category"},
}
STAGE_SAMPLE_INTERVAL_MS = 100
SAMPLE_INTERVAL_MS = 1000
MAX_WAIT_MS = 20_000
ALL_STAGES = "all"


def add_commands(add_parser: AddParser) -> None:
    parser = add_parser("build", help="run a build and report each stage")
    add_table_arguments(parser)
    parser.add_argument("--name", default="", help="a label for the result")
    parser.add_argument("--indexes", nargs="+", choices=INDEXES, default=list(INDEXES))
    parser.add_argument("--task-row-count", type=int)
    parser.add_argument("--worker-hosts", type=parse_list, required=True, help="one worker each")
    parser.add_argument("--store-hosts", type=parse_list, default=[], help="to count requests")
    parser.add_argument("--store-throughput", type=int, help="bytes a second, for the estimate")
    parser.add_argument("--appended-row-count", type=int, help="by `append`, for the estimate")
    parser.add_argument(
        "--competing-build-delay", type=float, help="seconds until a second, equal build"
    )
    parser.add_argument("--timeline-output", type=Path, help="write every attempt to this file")
    add_query_arguments(parser)
    parser.set_defaults(run=measure_build)


class Build:
    """A submitted build."""

    def __init__(self, builds_url: str, request: dict[str, Any]) -> None:
        self.unix_time, self.start_time = time.time(), time.monotonic()
        build = send_request(builds_url, request, {"Idempotency-Key": str(uuid.uuid4())})
        self.url = f"{builds_url}/{build['build_id']}"

    def get_status(self, wait_ms: int = 0) -> dict[str, Any]:
        return dict(send_request(f"{self.url}?wait_ms={wait_ms}"))

    def wait_for_end(self) -> dict[str, Any]:
        while (status := self.get_status(MAX_WAIT_MS))["state"] == "running":
            pass
        return status

    def get_seconds(self) -> float:
        return round(time.monotonic() - self.start_time, 2)

    def get_timeline(self) -> dict[str, Any]:
        return dict(send_request(f"{self.url}/timeline"))


class TrafficMonitor:
    """Samples the counters of the stores and the workers during a build.

    They do not know stages, so each interval goes to the first unfinished one. The stages of
    several indexes overlap, and count as one."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.separates_stages = len(arguments.indexes) == 1
        self.workers = UsageReader("worker", arguments.worker_hosts)
        self.stores = UsageReader("store", arguments.store_hosts)

    def find_stage(self, status: dict[str, Any]) -> str:
        stages = (s for s in status["stages"] if s["completed_task_count"] < s["task_count"])
        name = next((stage["name"] for stage in stages), "commit")
        return name if self.separates_stages else ALL_STAGES

    def monitor_build(self, build: Build) -> dict[str, Any]:
        interval_ms = STAGE_SAMPLE_INTERVAL_MS if self.separates_stages else SAMPLE_INTERVAL_MS
        stage_traffic: defaultdict[str, Usage] = defaultdict(lambda: Usage(float))
        stage_cpu_seconds, samples = Usage(float), []
        status, is_running = build.get_status(), True
        while is_running:
            stage = self.find_stage(status)
            status = build.get_status(interval_ms)
            is_running = status["state"] == "running"
            increase = self.stores.read_increase()
            stage_traffic[stage] = sum_usages([stage_traffic[stage], increase])
            samples.append([build.get_seconds(), round(count_bytes(increase) / 1e6)])
            if self.separates_stages and (self.find_stage(status) != stage or not is_running):
                stage_cpu_seconds[stage] += self.workers.read_increase()["cpu_seconds"]
        return {
            "stage_traffic": stage_traffic,
            "stage_cpu_seconds": stage_cpu_seconds,
            "traffic_samples": samples,
            "store_megabytes": [round(count_bytes(u) / 1e6) for u in self.stores.totals.values()],
        }

    def add_worker_usage(self, traffic: dict[str, Any]) -> dict[str, Any]:
        """Call it after the query load, which a request to every worker would disturb."""
        traffic["stage_cpu_seconds"][ALL_STAGES] += self.workers.read_increase()["cpu_seconds"]
        return traffic | {"worker_peak_memory_bytes": self.workers.peak_memory_bytes}


def run_competing_build(
    builds_url: str, request: dict[str, Any], delay: float | None
) -> dict[str, Any]:
    if delay is None:
        return {}
    time.sleep(delay)
    competing_build = Build(builds_url, request)
    state = competing_build.wait_for_end()["state"]
    return {"delay": delay, "state": state, **summarize_timeline(competing_build.get_timeline())}


def measure_build(arguments: argparse.Namespace) -> None:
    table_url, worker_count = get_table_url(arguments), len(arguments.worker_hosts)
    builds_url = f"{table_url}/builds"
    wait_until(
        lambda: len(send_request(f"{arguments.url}/v1/cluster")["workers"]) >= worker_count,
        f"{worker_count} workers are connected",
    )
    request = {
        "indexes": [{"name": kind, "type": kind, **INDEXES[kind]} for kind in arguments.indexes],
        "task_row_count": arguments.task_row_count,
    }
    fleet = {
        "store_bytes_per_second": arguments.store_throughput,
        "query_node_count": len(arguments.query_hosts) or None,
        "appended_row_count": arguments.appended_row_count,
    }
    estimate = send_request(builds_url, request | {"dry_run": True, "fleet": fleet})
    monitor = TrafficMonitor(arguments)
    with ThreadPoolExecutor() as pool, run_query_load(arguments) as queries:
        # This discards the traffic with which the query nodes filled their caches.
        monitor.stores.reset_counters()
        build = Build(builds_url, request)
        traffic = pool.submit(monitor.monitor_build, build)
        competing_build = pool.submit(
            run_competing_build, builds_url, request, arguments.competing_build_delay
        )
        status = build.wait_for_end()
        seconds = build.get_seconds()
    timeline = build.get_timeline()
    version = status["committed_version"] or status["base_version"]
    row_count = send_request(f"{table_url}?version={version}")["row_count"]
    result = {
        "name": arguments.name,
        "task_row_count": arguments.task_row_count,
        "row_count": estimate["row_count"],
        "appended_row_count": row_count - estimate["row_count"],
        "worker_count": worker_count,
        "unix_time": round(build.unix_time, 2),
        "seconds": seconds,
        "estimate": estimate,
        "build": status,
        "competing_build": competing_build.result(),
        "queries": queries,
        **monitor.add_worker_usage(traffic.result()),
        **summarize_timeline(timeline),
    }
    record_result(arguments, result)
    if arguments.timeline_output:
        arguments.timeline_output.write_text(json.dumps(timeline))
    print_result(result)
    if status["state"] != "committed":
        raise FleetError(f"the build ended in state {status['state']}: {status['error']}")
    if queries and not queries["is_correct"]:
        raise FleetError("the query load failed its checks")
