"""Prints where the time of a build and of its queries went, as Markdown tables."""

import argparse
import itertools
import statistics
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .api import AddParser, FleetError, Record, read_records
from .machine import Figures, MachineSamples
from .phases import Phase, Timeline, compute_finish_times
from .tier_samples import compute_mean_parts

# Smaller shares are omitted from a list of parts.
MIN_LISTED_SHARE = 0.02
SHARE_COLUMNS = ["Computing", "Network and kernel", "Disk", "Stolen", "Idle"]


def add_commands(add_parser: AddParser) -> None:
    parser = add_parser("breakdown", help="print where the time of a build went")
    add = parser.add_argument
    add("paths", type=Path, nargs="+", help="results.jsonl or a report of `stagedex-bench build`")
    add("--name", help="that of the measurement; by default the last build")
    add("--limit-microseconds", type=float, help="the least CPU time of a row")
    add("--split", type=float, nargs="+", default=[], help="further starts of query periods, in s")
    parser.set_defaults(run=print_breakdown)


@dataclass
class Run:
    """One build. `loads` are its query loads, of which the last one started with it."""

    row_count: int
    core_count: int
    unix_time: float
    seconds: float
    timeline: Timeline
    loads: list[Record]
    machines: MachineSamples

    def summarize_roles(self, start: float, end: float) -> dict[str, dict[str, Figures]]:
        return self.machines.summarize_period(self.unix_time + start, self.unix_time + end)


def find_run(records: list[Record], name: str | None) -> Run:
    results = [it for it in records if "timeline" in it or "builds" in it]
    if not (results := [it for it in results if name in (None, it.get("name"))]):
        raise FleetError(f"the files have no build with a timeline, for --name {name}")
    if "builds" in (result := results[-1]):
        build, core_count = result["builds"][-1], result["core_count"]
        unix_time = build["status"]["submission_time_ms"] / 1000
        loads = [build["queries"]] if build["queries"] else []
    else:
        build, core_count = result, result["estimate"]["thread_count"]
        unix_time, loads = result["unix_time"], result.get("queries", {}).get("measurements", [])
    timeline, machines = Timeline(build["timeline"]), MachineSamples(records)
    return Run(
        build["row_count"], core_count, unix_time, build["seconds"], timeline, loads, machines
    )


def format_table(header: list[str], rows: Iterable[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *rows))


def format_parts(parts: dict[str, float], value_format: str) -> str:
    minimum = MIN_LISTED_SHARE * sum(parts.values())
    largest = sorted(parts.items(), key=lambda it: -it[1])
    return ", ".join(f"{name} {value:{value_format}}" for name, value in largest if value > minimum)


def compute_shares(role: str, machines: Iterable[Figures]) -> dict[str, float]:
    """Divides the cores into `SHARE_COLUMNS`. Computing is the user time of the role's process."""
    cores = dict.fromkeys(SHARE_COLUMNS, 0.0)
    for it in machines:
        computing = it.get(f"{role}_user_cores", it["user_cores"])
        other = it["user_cores"] + it["system_cores"] - computing
        figures = (computing, other, it["iowait_cores"], it["stolen_cores"], it["idle_cores"])
        for name, value in zip(SHARE_COLUMNS, figures, strict=True):
            cores[name] += value
    return {name: value / (sum(cores.values()) or 1) for name, value in cores.items()}


def format_shares(role: str, machines: Iterable[Figures]) -> list[str]:
    return [f"{share:.0%}" for share in compute_shares(role, machines).values()]


def format_worker_shares(run: Run, start: float, end: float) -> list[str]:
    """Idle time with a lease is divided as the waits of that period's attempts are."""
    roles = run.summarize_roles(start, end)
    # One machine that runs all roles has no process ids in its samples.
    if not (machines := roles.get("worker") or roles.get("client")):
        return [""] * len(SHARE_COLUMNS)
    idle_share = compute_shares("worker", machines.values())["Idle"]
    causes = {"no task": min(run.timeline.compute_share_without_task(start, end), idle_share)}
    waits = run.timeline.sum_waits(start, end)
    scale = (idle_share - causes["no task"]) / (sum(waits.values()) or 1)
    causes |= {name: seconds * scale for name, seconds in waits.items()}
    *cells, idle = format_shares("worker", machines.values())
    listed = format_parts({name: it for name, it in causes.items() if it >= 0.005}, ".0%")
    return [*cells, f"{idle}: {listed}" if listed else idle]


def format_phase(run: Run, phase: Phase) -> list[str]:
    times, causes = phase.finish_times, run.timeline.count_tail_causes(phase)
    return [
        f"{phase.name} ({len(phase.attempts)})",
        *(f"{it:.1f}" for it in (phase.start, times.half, times.most, times.last)),
        *format_worker_shares(run, phase.start, times.most),
        ", ".join(f"{cause} {count}" for cause, count in causes.most_common()),
    ]


def format_loading(run: Run) -> Iterator[list[str]]:
    """A query node has finished at the first sample after its last one with bytes to load."""
    samples = run.loads[-1].get("tier_samples", []) if run.loads else []
    start, ends = None, {}
    for sample, next_sample in itertools.pairwise(samples):
        if sample["unloaded_mb"] and (seconds := sample["unix_time"] - run.unix_time) < run.seconds:
            start = seconds if start is None else start
        for host in sample["unloaded_mb"]:
            ends[host] = next_sample["unix_time"] - run.unix_time
    if start is None:
        return
    times = compute_finish_times(ends.values())
    machines = run.summarize_roles(start, times.most).get("query-node", {})
    last_machines = [it for host, it in machines.items() if ends.get(host) == times.last]
    last_shares = format_parts(compute_shares("query-node", last_machines), ".0%").lower()
    yield [
        f"loading ({len(ends)} query nodes)",
        *(f"{it:.1f}" for it in (start, times.half, times.most, times.last)),
        *format_shares("query-node", machines.values()),
        f"their cores: {last_shares}",
    ]


def format_phases(run: Run) -> str:
    phases = (*run.timeline.phases, run.timeline.all_tasks)
    header = ["Phase (tasks)", "Start", "50%", "90%", "Last", *SHARE_COLUMNS, "Why last (tasks)"]
    return format_table(header, [*(format_phase(run, it) for it in phases), *format_loading(run)])


def format_attempts(run: Run) -> str:
    def format_row(phase: Phase) -> list[str]:
        total = sum(phase.total_parts.values())
        shares = {name: seconds / total for name, seconds in phase.total_parts.items()}
        return [
            phase.name,
            f"{total:.1f}",
            f"{phase.median_seconds:.2f}",
            format_parts(shares, ".0%"),
        ]

    phases = (*run.timeline.phases, run.timeline.all_tasks)
    header = ["Phase", "Its attempts, s", "Median, s", "Shares of their time"]
    return format_table(header, map(format_row, phases))


def format_roles(run: Run) -> str:
    def format_row(role: str, machines: list[Figures]) -> list[str]:
        names = ("received_mb", "sent_mb", "disk_read_mb", "disk_written_mb")
        rates = [f"{statistics.mean(it[name] for it in machines):.0f}" for name in names]
        traffic = ["; ".join(rates[:2]), "; ".join(rates[2:])]
        return [f"{role} ({len(machines)})", *format_shares(role, machines), *traffic]

    end = run.timeline.all_tasks.finish_times.most
    rows = (format_row(role, list(it.values())) for role, it in run.summarize_roles(0, end).items())
    header = [f"Machines, to {end:.1f} s", *SHARE_COLUMNS, "MB/s in; out", "MB/s read; written"]
    return format_table(header, rows)


def format_query_period(
    label: str, p50_ms: float, p99_ms: float, samples: list[Record]
) -> list[str]:
    typical, slowest = (compute_mean_parts(samples, *it) for it in ((0.45, 0.55), (0.99, 1)))
    latencies = [f"{p50_ms:.1f}", f"{p99_ms:.1f}"]
    return [label, *latencies, format_parts(typical, ".1f"), format_parts(slowest, ".0f")]


def format_query_periods(run: Run, splits: list[float]) -> Iterator[list[str]]:
    """The percentiles of a part of the load are the medians of those of its seconds."""
    for load in run.loads:
        label = "Whole run" if load is run.loads[-1] else load["name"].capitalize()
        yield format_query_period(
            label, load["p50_ms"], load["p99_ms"], load.get("tier_samples", [])
        )
    load, last_task = run.loads[-1], run.timeline.all_tasks.finish_times.last
    boundaries = {round(it) for it in (0, *splits, last_task, run.seconds, len(load["seconds"]))}
    for start, end in itertools.pairwise(sorted(boundaries)):
        if seconds := load["seconds"][start:end]:
            p50, p99 = (
                statistics.median(it[key] for it in seconds) for key in ("p50_ms", "p99_ms")
            )
            samples = load.get("tier_samples", [])
            samples = [it for it in samples if start < it["unix_time"] - run.unix_time <= end]
            yield format_query_period(f"{start} to {end} s", p50, p99, samples)


def format_total(run: Run, limit_microseconds: float | None) -> str:
    text = f"{run.row_count:,} rows on {run.core_count} cores: commit after {run.seconds:.1f} s."
    if not limit_microseconds:
        return text
    limit = run.row_count * limit_microseconds / 1e6 / run.core_count
    return f"{text} That is {run.seconds / limit:.1f} times the limit of {limit:.1f} s."


def print_breakdown(arguments: argparse.Namespace) -> None:
    run = find_run(read_records(arguments.paths), arguments.name)
    sections = [format_total(run, arguments.limit_microseconds)]
    sections += [format_phases(run), format_attempts(run), format_roles(run)]
    if run.loads:
        header = ["Queries", "p50, ms", "p99, ms", "The typical one, ms", "The slowest 1%, ms"]
        sections.append(format_table(header, format_query_periods(run, arguments.split)))
    print("\n\n".join(sections))
