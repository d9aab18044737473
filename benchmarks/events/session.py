"""Measures queries with and without an event, and prints one line for it."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from ..fleet.api import record_result
from ..fleet.queries import list_query_failures, run_query_load
from ..fleet.summary import format_errors, format_query_usage
from .cluster import Cluster, use_cores

Report = dict[str, Any]

# An event may raise p99 by this factor, plus this many milliseconds.
MAX_P99_FACTOR, MAX_P99_INCREASE_MS = 1.5, 3
MAX_WORST_SECOND_P99_MS = 100
# The factor for events on a tier that runs at most of its highest rate.
MAX_BUSY_P99_FACTOR = 3


def get_phase(report: Report) -> dict[str, Any]:
    return dict(report["measurements"][-1])


def compute_query_cpu_seconds(report: Report) -> float:
    phase = get_phase(report)
    return float(phase["usage"]["cpu_seconds"] / phase["query_count"])


class Session:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.options = cluster, cluster.options
        is_pinned = self.options.pin_query_nodes
        self.client_cores = cluster.other_cores if is_pinned else cluster.query_cores
        self.failures: list[str] = []
        # The load without an event.
        self.baseline: Report = {}

    def measure_steady_load(self, **overrides: Any) -> Report:
        arguments = self.cluster.create_arguments(after=0, **overrides)
        with use_cores(self.client_cores), run_query_load(arguments, has_event=False) as report:
            pass
        return report | {"requirements": {}}

    def measure_capacity(self) -> float:
        """Returns the highest rate of answers."""
        client_count = 8 * self.options.threads * self.options.query_nodes
        report = self.measure_steady_load(clients=client_count, skip_recall=True)
        self.failures += list_query_failures(report)
        return float(get_phase(report)["goodput"])

    def require_no_store_read(self, measure: Callable[[], Report]) -> Report:
        def list_read_bytes() -> list[float | None]:
            cluster, name = self.cluster, "cache_store_read_bytes_total"
            return [cluster.read_metric(host, name) for host in cluster.query_hosts]

        read_bytes, report = list_read_bytes(), measure()
        is_unchanged = None not in read_bytes and list_read_bytes() == read_bytes
        report["requirements"]["no store read"] = is_unchanged
        return report

    def warm_up(self, **overrides: Any) -> None:
        """Sends queries that are reported only if one fails."""
        report = self.measure_steady_load(duration=self.options.duration / 2, **overrides)
        self.baseline = self.baseline or report
        if list_query_failures(report):
            self.report_event("warm-up", report)

    def measure_baseline(self, **overrides: Any) -> None:
        self.warm_up(**overrides)
        self.cluster.wait_until_loaded()
        self.baseline = self.measure_steady_load(**overrides)
        if list_query_failures(self.baseline):
            self.report_event("without an event", self.baseline)

    def measure_baseline_at(self, share: float) -> int:
        """Measures the baseline at `share` of the tier's highest rate, and returns that rate."""
        self.warm_up(rate=100, skip_recall=True)
        self.cluster.wait_until_loaded()
        rate = int(self.measure_capacity() * share)
        self.baseline = self.measure_steady_load(rate=rate, skip_recall=True)
        return rate

    @contextmanager
    def measure_event(self, name: str, **overrides: Any) -> Iterator[Report]:
        """Set `figure` in the yielded report to replace the default, the event's duration."""
        arguments = self.cluster.create_arguments(duration=0, **overrides)
        with ExitStack() as load:
            with use_cores(self.client_cores):
                report = load.enter_context(run_query_load(arguments))
            report["requirements"] = {}
            start_time = time.monotonic()
            yield report
            report.setdefault("figure", f"took {time.monotonic() - start_time:.1f} s")
        self.report_event(name, report)

    def report_event(self, name: str, report: Report) -> None:
        """The report's `requirements` tell whether each of the event's own was met. This adds
        those on latency: a `max_p99_factor` if the report has one, and none if it `may_be_slow`."""
        phase, failures = get_phase(report), list_query_failures(report)
        peak_bytes, limit_bytes = max(report["peak_memory_bytes"]), self.cluster.memory_limit_bytes
        if limit_bytes and peak_bytes > limit_bytes:
            failures.append("a node exceeded its memory limit")
        baseline_p99_ms = get_phase(self.baseline)["p99_ms"]
        if factor := report.get("max_p99_factor"):
            report["requirements"]["p99"] = phase["p99_ms"] <= factor * baseline_p99_ms
        elif not report.get("may_be_slow"):
            report["requirements"] |= {
                "p99": phase["p99_ms"] <= MAX_P99_FACTOR * baseline_p99_ms + MAX_P99_INCREASE_MS,
                "worst second": phase["worst_second_p99_ms"] < MAX_WORST_SECOND_P99_MS,
            }
        missed = [name for name, is_met in report["requirements"].items() if not is_met]
        self.failures += [f"{name}: {failure}" for failure in failures]
        options = {name: str(value) for name, value in vars(self.options).items()}
        result = {"name": name, "options": options, "baseline": self.baseline, "queries": report}
        record_result(self.options, result)
        print(
            f"{name}: {phase['failed_count']} of {phase['query_count']} failed;"
            f" p99 {baseline_p99_ms:.1f} -> {phase['p99_ms']:.1f},"
            f" worst second {phase['worst_second_p99_ms']:.0f} ms; {format_query_usage(phase)};"
            f" peak {peak_bytes >> 20} of {int(limit_bytes or 0) >> 20} MiB",
            *filter(None, [report.get("figure"), *format_errors(report)]),
            *(f"MISSED {name}" for name in missed),
            sep="; ",
            flush=True,
        )
