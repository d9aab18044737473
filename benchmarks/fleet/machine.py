"""Samples a machine's CPU, memory, disks and network from /proc, and summarizes the samples."""

import argparse
import json
import math
import os
import shutil
import statistics
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

from .api import AddParser, report_result
from .roles import ROLES, get_pid_path

SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Figures = dict[str, float]


def add_commands(add_parser: AddParser) -> None:
    monitor = add_parser("monitor", help="append this machine's load to machine.jsonl")
    monitor.add_argument("--interval", type=float, default=5, help="in seconds")
    monitor.add_argument("--duration", type=float, default=math.inf, help="in seconds")
    monitor.set_defaults(run=monitor_machine)

    summary = add_parser("summarize-machines", help="report each role's load in a period")
    summary.add_argument("paths", type=Path, nargs="+", help="each machine's machine.jsonl")
    summary.add_argument("--name", default="", help="a label for the result")
    summary.add_argument("--start", type=float, default=0, help="a Unix time")
    summary.add_argument("--end", type=float, default=math.inf, help="a Unix time")
    summary.set_defaults(run=summarize_machines)


def read_fields(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_counters(arguments: argparse.Namespace) -> Figures:
    """Each name is that of the counter's increase in a second."""
    user, nice, system, idle, iowait, irq, softirq, steal = (
        int(ticks) / TICKS_PER_SECOND for ticks in read_fields("/proc/stat")[0][1:9]
    )
    devices = {path.parent.name for path in Path("/sys/block").glob("*/device")}
    disks = [row for row in read_fields("/proc/diskstats") if row[2] in devices]
    interfaces = [row for row in read_fields("/proc/net/dev")[2:] if row[0] != "lo"]
    counters = {
        "user_cores": user + nice,
        "system_cores": system + irq + softirq,
        "idle_cores": idle,
        "iowait_cores": iowait,
        "stolen_cores": steal,
        "disk_reads": sum(int(row[3]) for row in disks),
        "disk_read_mb": sum(int(row[5]) for row in disks) * SECTOR_BYTES / 1e6,
        "disk_pending_reads": sum(int(row[6]) for row in disks) / 1000,
        "disk_written_mb": sum(int(row[9]) for row in disks) * SECTOR_BYTES / 1e6,
        # A sum would count tunnelled traffic twice.
        "received_mb": max((int(row[1]) for row in interfaces), default=0) / 1e6,
        "sent_mb": max((int(row[9]) for row in interfaces), default=0) / 1e6,
    }
    for role in ROLES:
        # `find_role_pid` would take the file's lock, and could fail a concurrent `start`.
        with suppress(OSError, ValueError):
            pid = int(get_pid_path(arguments.directory, role).read_text())
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            counters[f"{role}_cores"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return counters


def read_gauges(arguments: argparse.Namespace) -> Figures:
    memory = {row[0]: int(row[1]) * 1024 / 1e9 for row in read_fields("/proc/meminfo")}
    disk = shutil.disk_usage(arguments.directory)
    return {
        "used_memory_gb": memory["MemTotal"] - memory["MemAvailable"],
        "page_cache_gb": memory["Cached"],
        "used_disk_gb": disk.used / 1e9,
        "free_disk_gb": disk.free / 1e9,
    }


def monitor_machine(arguments: argparse.Namespace) -> None:
    previous, previous_time = read_counters(arguments), time.monotonic()
    end_time = previous_time + arguments.duration
    while previous_time < end_time:
        time.sleep(arguments.interval)
        current, current_time = read_counters(arguments), time.monotonic()
        rates = {
            name: max(count - previous[name], 0) / (current_time - previous_time)
            for name, count in current.items()
            if name in previous
        }
        sample = {"unix_time": time.time(), **rates, **read_gauges(arguments)}
        line = json.dumps({name: round(n, 2) for name, n in sample.items()}, separators=(",", ":"))
        with (arguments.output_directory / "machine.jsonl").open("a") as output:
            print(line, file=output)
        previous, previous_time = current, current_time


def summarize_machine(arguments: argparse.Namespace, path: Path) -> Figures:
    """Returns the mean of each rate and the maximum of each size."""
    series = defaultdict(list)
    for sample in map(json.loads, path.read_text().splitlines()):
        if arguments.start <= sample.pop("unix_time") <= arguments.end:
            for name, value in sample.items():
                series[name].append(value)
    return {
        name: max(values) if name.endswith("_gb") else statistics.mean(values)
        for name, values in series.items()
    }


def summarize_machines(arguments: argparse.Namespace) -> None:
    """A machine counts for the last of `ROLES` that it ran, or else as a client."""
    machines = defaultdict(list)
    for path in arguments.paths:
        if figures := summarize_machine(arguments, path):
            role = next((it for it in reversed(ROLES) if f"{it}_cores" in figures), "client")
            machines[role].append(figures)
    roles: dict[str, dict[str, Any]] = {}
    for role, members in machines.items():
        roles[role] = {"machine_count": len(members)}
        for name in members[0]:
            values = [figures[name] for figures in members if name in figures]
            median, highest = statistics.median(values), max(values)
            roles[role][name] = {"median": round(median, 2), "max": round(highest, 2)}
    report_result(
        arguments, {"action": "summarize-machines", "label": arguments.name, "roles": roles}
    )
