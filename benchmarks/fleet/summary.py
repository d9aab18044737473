"""Condenses a build's attempts, and prints a result."""

from collections import Counter, defaultdict
from typing import Any

from .usage import Usage, sum_usages

ACTIVITY_INTERVAL_MS = 250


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


def format_traffic(usage: Usage) -> str:
    return (
        f"{usage['get_count']:9.0f} {usage['put_count']:7.0f}"
        f" {usage['read_bytes'] / 1e9:8.2f} {usage['written_bytes'] / 1e9:10.2f}"
    )


def print_result(result: dict[str, Any]) -> None:
    print(
        "stage          tasks  start, s  end, s  task time, s     reads  writes  GB read GB written"
    )
    stages, stage_traffic = result["build"]["stages"], result["stage_traffic"]
    for stage in stages:
        start, end = ((stage[name] or 0) / 1000 for name in ("start_ms", "end_ms"))
        traffic = stage_traffic.get(stage["name"])
        print(
            f"{stage['name']:13} {stage['task_count']:6} {start:9.2f} {end:7.2f}"
            f" {stage['task_time_ms'] / 1000:13.1f} {format_traffic(traffic) if traffic else ''}"
        )
    traffic = sum_usages(list(stage_traffic.values()))
    print(
        f"{'total':13} {sum(stage['task_count'] for stage in stages):6} {0:9.2f}"
        f" {result['seconds']:7.2f} {sum(stage['task_time_ms'] for stage in stages) / 1000:13.1f}"
        f" {format_traffic(traffic)}"
    )
    print(
        f"{result['row_count']} rows and {result['appended_row_count']} appended;"
        f" {result['worker_count']} workers; version {result['build']['committed_version']};"
        f" estimate {result['estimate']['estimated_seconds']:.1f} s;"
        f" worker CPU {sum(result['stage_cpu_seconds'].values()):.0f} s;"
        f" store CPU {traffic['cpu_seconds']:.0f} s;"
        f" peak worker memory {result['worker_peak_memory_bytes'] >> 20} MiB;"
        f" attempts {dict(result['attempt_outcomes'])}"
    )
    if megabytes := sorted(result["store_megabytes"]):
        median = megabytes[len(megabytes) // 2]
        print(f"MB through a store: {megabytes[0]} to {megabytes[-1]}, median {median}")
    if competing_build := result["competing_build"]:
        print(
            f"The second build ended in {competing_build['state']}; attempts {dict(competing_build['attempt_outcomes'])}"
        )
    if queries := result["queries"]:
        print(f"Recall@10 after the commit: {queries.get('recall')}")
