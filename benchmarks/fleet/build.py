"""Runs one build, with an optional competing build, and records its time and traffic."""

import argparse
import time
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .api import get_table_url, send_request, wait_until
from .summary import summarize_timeline
from .usage import Usage, UsageReader, count_bytes, sum_usages

INDEXES: dict[str, dict[str, Any]] = {
    "vector": {"column": "embedding", "metric": "cosine"},
    "text": {"columns": ["title", "body"]},
    "scalar": {"column": "category"},
}
STAGE_SAMPLE_INTERVAL_MS = 100
SAMPLE_INTERVAL_MS = 5000
MAX_WAIT_MS = 20_000
ALL_STAGES = "all"


def add_build_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("build").add_argument
    add("--indexes", nargs="+", choices=INDEXES, default=list(INDEXES))
    add("--task-row-count", type=int)
    add("--shard-count", type=int)
    add("--replica-count", type=int)
    add("--worker-count", type=int, help="the workers to wait for; by default --worker-hosts")
    add("--store-throughput", type=int, help="bytes a second, for the estimate")
    add("--competing-build-delay", type=float, help="seconds until a second, equal build")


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


def run_competing_build(
    builds_url: str, request: dict[str, Any], delay: float | None
) -> dict[str, Any]:
    if delay is None:
        return {}
    time.sleep(delay)
    competing_build = Build(builds_url, request)
    state = competing_build.wait_for_end()["state"]
    return {"delay": delay, "state": state, **summarize_timeline(competing_build.get_timeline())}


class BuildMeasurement:
    """Its three steps run before, during and after the query load, which a request to every worker
    would disturb."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.builds_url = arguments, f"{get_table_url(arguments)}/builds"
        worker_count = arguments.worker_count or len(arguments.worker_hosts)
        wait_until(
            lambda: len(send_request(f"{arguments.url}/v1/cluster")["workers"]) >= worker_count,
            f"{worker_count} workers are connected",
        )
        names = ("task_row_count", "shard_count", "replica_count")
        options = {name: getattr(arguments, name) for name in names}
        indexes = [{"name": kind, "type": kind, **INDEXES[kind]} for kind in arguments.indexes]
        self.request = {"indexes": indexes} | {name: n for name, n in options.items() if n}
        fleet = {
            "store_bytes_per_second": arguments.store_throughput,
            "query_node_count": len(arguments.query_hosts) or None,
        }
        estimate = send_request(self.builds_url, self.request | {"dry_run": True, "fleet": fleet})
        self.monitor = TrafficMonitor(arguments)
        self.result: dict[str, Any] = options | {
            "row_count": estimate["row_count"],
            "worker_count": worker_count,
            "estimate": estimate,
        }

    def run_build(self) -> None:
        # This discards the traffic with which the query nodes filled their caches.
        self.monitor.stores.reset_counters()
        self.build = Build(self.builds_url, self.request)
        with ThreadPoolExecutor() as pool:
            traffic = pool.submit(self.monitor.monitor_build, self.build)
            delay = self.arguments.competing_build_delay
            competing_build = pool.submit(run_competing_build, self.builds_url, self.request, delay)
            self.result["build"] = self.build.wait_for_end()
            self.result["seconds"] = self.build.get_seconds()
        self.result |= {"competing_build": competing_build.result(), **traffic.result()}

    def create_result(self) -> dict[str, Any]:
        result, timeline, workers = self.result, self.build.get_timeline(), self.monitor.workers
        result["stage_cpu_seconds"][ALL_STAGES] += workers.read_increase()["cpu_seconds"]
        version = result["build"]["committed_version"] or result["build"]["base_version"]
        table = send_request(f"{get_table_url(self.arguments)}?version={version}")
        return result | {
            "unix_time": round(self.build.unix_time, 2),
            "last_task_seconds": max(s["end_ms"] or 0 for s in result["build"]["stages"]) / 1000,
            "appended_row_count": table["row_count"] - result["row_count"],
            "indexes": table["indexes"],
            "worker_usage": sum_usages(list(workers.totals.values())),
            "reporting_worker_count": sum(map(bool, workers.totals.values())),
            "worker_peak_memory_bytes": max(workers.peak_memory_bytes.values(), default=0),
            "timeline": timeline,
            **summarize_timeline(timeline),
        }
