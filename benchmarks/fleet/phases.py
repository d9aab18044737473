"""Divides a build's attempts into phases, and finds why each phase's last attempts were last."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from .api import Record

CATCH_UP_PHASE = "appended rows"
WAITS = {
    "read_wait_us": "store reads",
    "write_wait_us": "store writes",
    "memory_wait_us": "memory",
    "thread_wait_us": "other tasks on its worker",
}
# The rest of an attempt's time: the host, other processes, the network's CPU time, or a pause.
DESCHEDULED = "descheduled"
CPU = "CPU"
# An attempt that took up to this multiple of its phase's median was last only for its late start.
SLOW_ATTEMPT_FACTOR = 1.5
SLOW_WORKER_FACTOR = 1.25


@dataclass
class FinishTimes:
    """When half, 90% and all of the machines had finished, in seconds since submission."""

    half: float
    most: float
    last: float


def compute_finish_times(times: Iterable[float]) -> FinishTimes:
    ordered = sorted(times)
    return FinishTimes(*(ordered[math.ceil(it * len(ordered)) - 1] for it in (0.5, 0.9, 1)))


def divide_attempt_time(attempt: Record) -> dict[str, float]:
    """Returns the seconds of each part of a finished attempt."""
    times = attempt["times"]
    parts = {CPU: times["cpu_us"] / 1e6} | {name: times[key] / 1e6 for key, name in WAITS.items()}
    return parts | {DESCHEDULED: max(get_seconds(attempt) - sum(parts.values()), 0)}


def get_seconds(attempt: Record) -> float:
    return float(attempt["end_ms"] - attempt["start_ms"]) / 1000


def compute_overlap(attempt: Record, start: float, end: float) -> float:
    return float(
        max(min(attempt["end_ms"] / 1000, end) - max(attempt["start_ms"] / 1000, start), 0)
    )


class Phase:
    """The accepted attempts of one stage. A worker has finished when its last one has."""

    def __init__(self, name: str, attempts: list[Record]) -> None:
        self.name, self.attempts = name, sorted(attempts, key=lambda it: it["end_ms"])
        self.start = min(attempt["start_ms"] for attempt in attempts) / 1000
        worker_ends = {attempt["worker"]: attempt["end_ms"] / 1000 for attempt in self.attempts}
        self.finish_times = compute_finish_times(worker_ends.values())
        self.median_seconds = statistics.median(map(get_seconds, attempts))
        parts = list(map(divide_attempt_time, attempts))
        self.median_parts = {name: statistics.median(it[name] for it in parts) for name in parts[0]}
        self.total_parts = {name: sum(it[name] for it in parts) for name in parts[0]}


class Timeline:
    def __init__(self, timeline: Record) -> None:
        self.attempts = [attempt for attempt in timeline["attempts"] if attempt["end_ms"]]
        self.accepted = [attempt for attempt in self.attempts if attempt["outcome"] == "accepted"]
        members = defaultdict(list)
        for attempt in self.accepted:
            members[CATCH_UP_PHASE if attempt["is_catch_up"] else attempt["stage"]].append(attempt)
        self.phases = sorted((Phase(*it) for it in members.items()), key=lambda it: it.start)
        self.all_tasks = Phase("all tasks", self.accepted)
        failed = (it for it in self.attempts if it["outcome"] in ("lost", "failed"))
        self.repeated_task_ids = {attempt["task_id"] for attempt in failed}

    def compute_cpu_factor(self, worker: str) -> float:
        """Returns the worker's CPU time, relative to that of as many median attempts."""
        pairs = [
            (attempt["times"]["cpu_us"] / 1e6, phase.median_parts[CPU])
            for phase in self.phases
            for attempt in phase.attempts
            if attempt["worker"] == worker and not attempt["is_catch_up"]
        ]
        return float(sum(it for it, _ in pairs) / (sum(it for _, it in pairs) or math.inf))

    def find_delay_cause(self, attempt: Record) -> str:
        if attempt["task_id"] in self.repeated_task_ids:
            return "fault"
        phase = next(phase for phase in self.phases if attempt in phase.attempts)
        if get_seconds(attempt) <= SLOW_ATTEMPT_FACTOR * phase.median_seconds:
            return "started late"
        parts = divide_attempt_time(attempt)
        cause = max(parts, key=lambda name: parts[name] - phase.median_parts[name])
        if cause != CPU:
            return cause
        is_slow = self.compute_cpu_factor(attempt["worker"]) > SLOW_WORKER_FACTOR
        return "slower machine" if is_slow else "more work"

    def count_tail_causes(self, phase: Phase) -> Counter[str]:
        """Of the attempts that ended after 90% of the workers had finished, or else of the last."""
        tail = [it for it in phase.attempts if it["end_ms"] / 1000 > phase.finish_times.most]
        return Counter(map(self.find_delay_cause, tail or phase.attempts[-1:]))

    def compute_share_without_task(self, start: float, end: float) -> float:
        """Returns the share of the workers' time in which they held no lease."""
        leased_until, leased_seconds = defaultdict[str, float](lambda: start), 0.0
        for attempt in sorted(self.attempts, key=lambda it: it["start_ms"]):
            worker = attempt["worker"]
            leased_seconds += compute_overlap(attempt, leased_until[worker], end)
            leased_until[worker] = max(leased_until[worker], attempt["end_ms"] / 1000)
        return 1 - leased_seconds / (len(leased_until) * (end - start))

    def sum_waits(self, start: float, end: float) -> dict[str, float]:
        """Returns the seconds for which attempts waited for anything but their worker's CPU."""
        waits = dict.fromkeys(("read_wait_us", "write_wait_us", "memory_wait_us"), 0.0)
        for attempt in self.accepted:
            if overlap := compute_overlap(attempt, start, end):
                for key in waits:
                    waits[key] += attempt["times"][key] / 1e6 * overlap / get_seconds(attempt)
        return {WAITS[key]: seconds for key, seconds in waits.items()}
