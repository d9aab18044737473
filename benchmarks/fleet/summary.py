"""Condenses a build's attempts, and formats a result."""

import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from .usage import Usage, sum_usages

ACTIVITY_INTERVAL_MS = 250
STATUS_LABELS = {200: "wrong answer", None: "no response"}


def summarize_timeline(timeline: dict[str, Any]) -> dict[str, Any]:
    """`activity` has each stage's mean number of attempts in each interval."""
    interval_count = timeline["elapsed_ms"] // ACTIVITY_INTERVAL_MS + 1
    busy_ms: defaultdict[str, list[int]] = defaultdict(lambda: [0] * interval_count)
    attempts = timeline["attempts"]
    for attempt in attempts:
        time_ms, end_ms = attempt["start_ms"], attempt["end_ms"] or timeline["elapsed_ms"]
        while time_ms < end_ms:
            index = time_ms // ACTIVITY_INTERVAL_MS
            next_ms = min(end_ms, (index + 1) * ACTIVITY_INTERVAL_MS)
            busy_ms[attempt["stage"]][index] += next_ms - time_ms
            time_ms = next_ms
    return {
        "attempt_outcomes": Counter(attempt["outcome"] for attempt in attempts),
        "lost_worker_count": len({a["worker"] for a in attempts if a["outcome"] == "lost"}),
        "activity": {
            stage: [round(value / ACTIVITY_INTERVAL_MS) for value in values]
            for stage, values in busy_ms.items()
        },
    }


def merge_errors(errors: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Merges the errors that differ only in their request id. `errors` are earliest first."""
    merged: dict[tuple[int | None, str], dict[str, Any]] = {}
    for error in errors:
        key = (error["status"], re.sub(r'"request_id":"[^"]*"', "", error["body"]))
        total = merged.setdefault(key, error | {"count": 0})
        total["count"] += error["count"]
        total["last_second"] = max(total["last_second"], error["last_second"])
    return list(merged.values())


def summarize_profiles(profiles: list[dict[str, Any]]) -> dict[str, dict[str, float]]:
    """Returns each step's figures for the mean query, summed over its shards and rounds."""
    totals: defaultdict[str, Usage] = defaultdict(lambda: Usage(float))
    for profile in profiles:
        for step in profile["steps"]:
            totals[step["name"]]["step_count"] += 1
            for name, value in step.items():
                if isinstance(value, int | float):
                    totals[step["name"]][name] += value
    return {
        step: {name: round(total / len(profiles), 2) for name, total in figures.items() if total}
        for step, figures in totals.items()
    }


def format_build(result: dict[str, Any]) -> Iterator[str]:
    row_count, workers = max(result["row_count"], 1), result["worker_usage"]
    stores = sum_usages(list(result["stage_traffic"].values()))
    yield (
        f"{result['row_count']} rows, {result['appended_row_count']} appended:"
        f" last task {result['last_task_seconds']:.1f} s,"
        f" {result['build']['state']} {result['seconds']:.1f} s,"
        f" estimate {result['estimate']['estimated_seconds']:.1f} s"
    )
    yield "stages: " + ", ".join(
        f"{stage['name']} x{stage['task_count']}"
        f" {(stage['start_ms'] or 0) / 1000:.1f}-{(stage['end_ms'] or 0) / 1000:.1f}"
        for stage in result["build"]["stages"]
    )
    yield (
        f"{result['reporting_worker_count']} of {result['worker_count']} workers, a row:"
        f" {workers['read_bytes'] / row_count:.0f} B read,"
        f" {workers['written_bytes'] / row_count:.0f} written,"
        f" {workers['cpu_seconds'] * 1e6 / row_count:.1f} core-us;"
        f" peak {result['worker_peak_memory_bytes'] >> 20} MiB; attempts: "
        + ", ".join(f"{count} {name}" for name, count in result["attempt_outcomes"].items())
    )
    if megabytes := result["store_megabytes"]:
        yield (
            f"stores: {stores['get_count']:.0f} reads, {stores['put_count']:.0f} writes,"
            f" {stores['cpu_seconds']:.0f} core-s, {min(megabytes)}-{max(megabytes)} MB each"
        )
    if competing_build := result["competing_build"]:
        yield f"second build: {competing_build['state']}"


def format_appends(result: dict[str, Any]) -> Iterator[str]:
    if append := result.get("large_append"):
        upload_seconds = append.get("upload_seconds")
        upload = f" uploaded {upload_seconds:.1f} s," if upload_seconds else ""
        yield f"append of {append['row_count']} rows:{upload} acknowledged {append['seconds']:.1f} s"
    if seconds := [append["seconds"] for append in result.get("small_appends", [])]:
        median = statistics.median(seconds)
        yield f"{len(seconds)} small appends: median {median:.3f} s, max {max(seconds):.3f} s"


def format_query_usage(phase: dict[str, Any]) -> str:
    usage, count = phase["usage"], max(phase["query_count"], 1)
    return (
        f"{usage['cpu_seconds'] * 1000 / count:.2f} ms CPU, {usage['get_count'] / count:.3f} GETs,"
        f" {usage['read_bytes'] / 1000 / count:.1f} kB a query"
    )


def count_statuses(errors: list[dict[str, Any]]) -> Counter[int | None]:
    counts: Counter[int | None] = Counter()
    for error in errors:
        counts[error["status"]] += error["count"]
    return counts


def format_errors(report: dict[str, Any]) -> Iterator[str]:
    """Yields the count and the first body of the most frequent statuses."""
    errors = [error for phase in report["measurements"] for error in phase["errors"]]
    for status, count in count_statuses(errors).most_common(2):
        body = next(error["body"] for error in errors if error["status"] == status)
        yield f"{count} x {STATUS_LABELS.get(status, status)}: {body:.130}"


def format_queries(report: dict[str, Any]) -> Iterator[str]:
    for phase in report["measurements"]:
        yield (
            f"{phase['name']}: {phase['failed_count']} of {phase['query_count']} failed;"
            f" p50 {phase['p50_ms']:.1f}, p99 {phase['p99_ms']:.1f},"
            f" worst second {phase['worst_second_p99_ms']:.1f} ms;"
            f" client's delay p99 {phase['send_delay_p99_ms']:.1f} ms; {format_query_usage(phase)}"
        )
    for phase in report["measurements"][-1:]:
        kinds = phase["kinds"].items()
        yield "p99: " + ", ".join(f"{name} {kind['p99_ms']:.1f}" for name, kind in kinds)
        if p99s := sorted(node["p99_ms"] for node in phase["nodes"].values()):
            yield f"p99 by node: {p99s[0]:.1f}-{p99s[-1]:.1f}, median {statistics.median(p99s):.1f}"
    memory, recall = report["peak_memory_bytes"], report["recall"]
    yield (
        f"{report['mix']} at {report['rate']}/s: recall {recall and round(recall, 3)};"
        f" {report['failover_count']} failovers;"
        f" node peak {min(memory) >> 20}-{max(memory) >> 20} MiB"
    )
    yield from format_errors(report)
    for kind, steps in report["profiles"].items():
        yield f"{kind}, ms: " + ", ".join(f"{n} {s.get('time_ms', 0)}" for n, s in steps.items())


def format_result(result: dict[str, Any]) -> str:
    build = format_build(result) if "build" in result else []
    queries = format_queries(result["queries"]) if "queries" in result else []
    return "\n".join([*build, *format_appends(result), *queries])
