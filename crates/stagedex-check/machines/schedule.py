"""The seeded faults that a machine injects into itself.

In each cycle of 120 s, seconds 10 to 80 are left to partitions and power losses, which come from
outside. Workers are hit throughout.
"""

import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from layout import Layout
from processes import POLL_SECONDS, Process, list_processes
from recorder import call_recorder

CYCLE_SECONDS = 120
SIGNALS = (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM)
TASK_TIMEOUT_SECONDS = 2
# Both are within the 15 minutes that the store's signatures allow, if one machine steps at a time.
CLOCK_OFFSETS_SECONDS = (600, -600)

Action = tuple[float, Callable[[], None]]


def report_fault(layout: Layout, cause: str, start: int, **fields: Any) -> None:
    description = f"{cause} on machine {layout.index}"
    fault = {"description": description, "start": start, "end": call_recorder(layout) + 1}
    call_recorder(layout, fault | {"impaired_nodes": []} | fields)


def inject_signal(process: Process, number: signal.Signals, duration_seconds: float) -> None:
    layout, role = process.layout, process.layout.role
    if role == "coordinator" and not process.is_leader():
        return
    start, fields = call_recorder(layout), dict[str, Any]()
    if role == "worker":
        fields["worker_held_task"] = process.wait_for_task(TASK_TIMEOUT_SECONDS)
    elif role == "store":
        fields = {
            "impaired_nodes": layout.list_urls(layout.list_servers()),
            "is_store_outage": True,
        }
    else:
        fields["impaired_nodes"] = [process.url]
    pid = process.find_pid()
    if pid is None:
        report_fault(layout, f"unexpected exit of {process.name}", start)
        return
    os.kill(pid, number)
    time.sleep(duration_seconds)
    if number == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)
    else:
        while process.find_pid():
            time.sleep(POLL_SECONDS)
        process.spawn_process()
    process.wait_until_ready()
    report_fault(layout, f"{number.name} of {process.name}", start, **fields)


def step_clock(layout: Layout) -> None:
    start, boot_time = call_recorder(layout), time.time() - time.monotonic()

    def set_offset(offset_seconds: int) -> None:
        time.clock_settime(time.CLOCK_REALTIME, boot_time + time.monotonic() + offset_seconds)

    for offset_seconds in CLOCK_OFFSETS_SECONDS:
        set_offset(offset_seconds)
        time.sleep(4)
    set_offset(0)
    report_fault(layout, "clock steps", start, changes_store_clock=layout.role == "store")


def fill_disk(layout: Layout) -> None:
    start, statistics = call_recorder(layout), os.statvfs(layout.data_directory)
    path = layout.data_directory / "filler"
    with path.open("ab", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (8 << 20))
        # Cleanup frees space meanwhile.
        for _ in range(25):
            subprocess.run(
                ["cat", "/dev/zero"], check=False, stdout=file, stderr=subprocess.DEVNULL
            )
            time.sleep(0.2)
    path.unlink()
    report_fault(layout, "full disk", start, blocks_store_writes=layout.role == "store")


def list_cycle_actions(layout: Layout, generator: random.Random, cycle: int) -> list[Action]:
    """Every machine draws the same schedule, and returns its own part."""
    actions: list[Action] = []

    def add_signal(second: int, indexes: list[int], number: signal.Signals, limit: int) -> None:
        duration_seconds = generator.uniform(0.3, limit)
        for process in list_processes(layout) if layout.index in indexes else []:
            actions.append((second, partial(inject_signal, process, number, duration_seconds)))

    def choose_machines(role: str, count: int = 1) -> list[int]:
        return generator.sample(layout.list_machines(role), count)

    workers = layout.list_machines("worker")
    for index, second in enumerate(range(0, CYCLE_SECONDS - 12, 4)):
        add_signal(second, [workers[index % len(workers)]], generator.choice(SIGNALS), 7)
    # One machine has no outside faults, so its servers also get signals in their interval.
    for first_second in (12, 46, 82) if layout.is_one_machine else (82,):
        add_signal(first_second, choose_machines("store"), generator.choice(SIGNALS[:2]), 6)
        for second, number in zip((8, 20), generator.sample(SIGNALS, 2), strict=True):
            count = generator.choice((1, 1, 2))
            add_signal(first_second + second, choose_machines("query", count), number, 9)
        for second, number in zip((10, 22), generator.sample(SIGNALS, 2), strict=True):
            add_signal(first_second + second, layout.list_machines("coordinator"), number, 8)
    for second, role, inject in (
        (90, "store", (step_clock, fill_disk)[cycle % 2]),
        (100, "query", (fill_disk, step_clock)[cycle % 2]),
        (110, "coordinator", step_clock),
    ):
        if layout.index in choose_machines(role) and not layout.is_one_machine:
            actions.append((second, partial(inject, layout)))
    return actions


def run_schedule(layout: Layout, start: float, first_cycle: int, cycle_count: int) -> None:
    """Runs the actions that are not yet past. `start` is on the monotonic clock."""
    resume_time = time.monotonic()
    for index, cycle in enumerate(range(first_cycle, first_cycle + cycle_count)):
        actions = list_cycle_actions(layout, random.Random(f"{layout.seed}-{cycle}"), cycle)
        for second, inject in sorted(actions, key=lambda action: action[0]):
            due_time = start + index * CYCLE_SECONDS + second
            if due_time >= resume_time:
                time.sleep(max(0, due_time - time.monotonic()))
                threading.Thread(target=inject).start()
