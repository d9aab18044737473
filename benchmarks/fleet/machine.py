"""Samples a machine's CPU, memory, disks and network from /proc, and summarizes the samples."""

import argparse
import json
import math
import os
import shutil
import socket
import statistics
import time
from collections import defaultdict
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Any

from .api import AddParser, Record, read_records, report_result
from .roles import ROLES, get_pid_path

SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Figures = dict[str, float]


def add_commands(add_parser: AddParser) -> None:
    monitor = add_parser("monitor", help="append this machine's load to machine.jsonl")
    monitor.add_argument("--interval", type=float, default=5, help="in seconds")
    monitor.add_argument("--duration", type=float, default=math.inf, help="in seconds")
    monitor.add_argument("--host", default=socket.gethostname(), help="that of `start`")
    monitor.add_argument(
        "--other-directories", type=Path, nargs="*", default=[], help="of further local processes"
    )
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
    core_names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    cores = [row[1:9] for row in read_fields("/proc/stat") if row[0] in core_names]
    user, nice, system, idle, iowait, irq, softirq, steal = (
        sum(map(int, ticks)) / TICKS_PER_SECOND for ticks in zip(*cores, strict=True)
    )
    paging = {name: int(count) for name, count in read_fields("/proc/vmstat")}
    tcp = dict(zip(*(row for row in read_fields("/proc/net/snmp") if row[0] == "Tcp"), strict=True))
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
        "page_faults": paging["pgfault"],
        "refaulted_pages": paging.get("workingset_refault_file", 0),
        "retransmitted_segments": int(tcp["RetransSegs"]),
        # A sum would count tunnelled traffic twice.
        "received_mb": max((int(row[1]) for row in interfaces), default=0) / 1e6,
        "sent_mb": max((int(row[9]) for row in interfaces), default=0) / 1e6,
    }
    role_counters = defaultdict[str, float](float)
    for role, directory in product(ROLES, [arguments.directory, *arguments.other_directories]):
        # `find_role_pid` would take the file's lock, and could fail a concurrent `start`.
        with suppress(OSError, ValueError):
            pid = int(get_pid_path(directory, role).read_text())
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            role_counters[f"{role}_cores"] += (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
            role_counters[f"{role}_user_cores"] += int(fields[11]) / TICKS_PER_SECOND
    return counters | role_counters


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
        times = {"unix_time": time.time(), "seconds": current_time - previous_time}
        figures = times | rates | read_gauges(arguments)
        sample = {"host": arguments.host} | {name: round(n, 2) for name, n in figures.items()}
        line = json.dumps(sample, separators=(",", ":"))
        with (arguments.output_directory / "machine.jsonl").open("a") as output:
            print(line, file=output)
        previous, previous_time = current, current_time


class MachineSamples:
    """The samples of any number of machines."""

    def __init__(self, records: list[Record]) -> None:
        self.samples = defaultdict(list)
        for record in records:
            if "idle_cores" in record:
                self.samples[record["host"]].append(record)

    def summarize_period(self, start_time: float, end_time: float) -> dict[str, dict[str, Figures]]:
        """Returns the mean of each rate and the maximum of each size, by role and host.

        A machine counts for the last of `ROLES` that it ran, or else as a client."""
        roles: defaultdict[str, dict[str, Figures]] = defaultdict(dict)
        for host, samples in self.samples.items():
            figures, total_seconds = defaultdict[str, float](float), 0.0
            for sample in samples:
                unix_time = sample["unix_time"]
                seconds = min(unix_time, end_time) - max(unix_time - sample["seconds"], start_time)
                if seconds <= 0:
                    continue
                total_seconds += seconds
                for name in sample.keys() - {"host", "unix_time", "seconds"}:
                    if name.endswith("_gb"):
                        figures[name] = max(figures[name], sample[name])
                    else:
                        figures[name] += sample[name] * seconds
            if total_seconds:
                role = next((it for it in reversed(ROLES) if f"{it}_cores" in figures), "client")
                roles[role][host] = {
                    name: value if name.endswith("_gb") else value / total_seconds
                    for name, value in sorted(figures.items())
                }
        return roles


def summarize_machines(arguments: argparse.Namespace) -> None:
    samples = MachineSamples(read_records(arguments.paths))
    roles: dict[str, dict[str, Any]] = {}
    for role, machines in samples.summarize_period(arguments.start, arguments.end).items():
        members = list(machines.values())
        roles[role] = {"machine_count": len(members)}
        for name in members[0]:
            values = [figures[name] for figures in members if name in figures]
            median, highest = statistics.median(values), max(values)
            roles[role][name] = {"median": round(median, 2), "max": round(highest, 2)}
    report_result(
        arguments, {"action": "summarize-machines", "label": arguments.name, "roles": roles}
    )
