"""Pauses, slows or kills this machine's worker, leader or query node during the next build."""

import argparse
import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from typing import Any

from .api import (
    AddParser,
    FleetError,
    get_table_url,
    report_result,
    send_request,
    wait_for_running_build,
    wait_until,
)
from .roles import find_role_pid, get_role_url

# A completion that the worker sent just before it stopped reaches the leader in this time.
CONFIRMATION_DELAY_SECONDS = 0.1
THROTTLE_PERIOD_SECONDS = 0.03


def add_commands(add_parser: AddParser) -> None:
    parser = add_parser("fault", help="pause, slow or kill a local process in the next build")
    actions = ["pause", "slow", "kill", "freeze"]
    parser.add_argument("action", choices=actions, help="freeze never resumes")
    parser.add_argument("role", choices=["worker", "coordinator", "query-node"])
    parser.add_argument("--host", default=socket.gethostname(), help="that of `start`")
    parser.add_argument("--delay", type=float, default=0, help="seconds into the build")
    parser.add_argument("--duration", type=float, default=40, help="of pause or slow, in seconds")
    parser.add_argument("--speed", type=float, default=1 / 3, help="of slow")
    parser.set_defaults(run=inject_fault)


@contextmanager
def throttle_process(pid: int, speed: float) -> Iterator[None]:
    """Lets the process run for only the share `speed` of each period."""
    stop_event = threading.Event()

    def repeat_pauses() -> None:
        while not stop_event.wait(THROTTLE_PERIOD_SECONDS * speed):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(THROTTLE_PERIOD_SECONDS * (1 - speed))
            os.kill(pid, signal.SIGCONT)

    with ThreadPoolExecutor() as pool:
        pauses = pool.submit(repeat_pauses)
        try:
            yield
        finally:
            stop_event.set()
    pauses.result()


def stop_busy_worker(arguments: argparse.Namespace, pid: int, build_id: str) -> dict[str, Any]:
    """Stops the worker at a time when the leader confirms that it holds a task of the build."""

    def find_tasks() -> dict[str, Any] | None:
        workers = send_request(f"{arguments.url}/v1/cluster")["workers"]
        for worker in workers:
            stages = [task["stage"] for task in worker["tasks"] if task["build_id"] == build_id]
            if stages and (worker["host"], worker["pid"]) == (socket.gethostname(), pid):
                return {"worker": worker["id"], "stages": stages}
        return None

    def try_stop() -> dict[str, Any] | None:
        state = send_request(f"{get_table_url(arguments)}/builds/{build_id}")["state"]
        if state != "running":
            raise FleetError(f"build {build_id} is {state}, and the worker was not stopped")
        if not find_tasks():
            return None
        os.kill(pid, signal.SIGSTOP)
        unix_time = round(time.time(), 2)
        time.sleep(CONFIRMATION_DELAY_SECONDS)
        if tasks := find_tasks():
            return {"unix_times": [unix_time], **tasks}
        os.kill(pid, signal.SIGCONT)
        return None

    return dict(wait_until(try_stop, "the worker holds a task"))


def stop_server(arguments: argparse.Namespace, pid: int) -> dict[str, Any]:
    if arguments.role == "coordinator":
        leader_url = send_request(f"{arguments.url}/v1/cluster")["leader"]
        if leader_url != get_role_url("coordinator", arguments.host):
            raise FleetError(f"--host is {arguments.host}, but the leader is {leader_url}")
    os.kill(pid, signal.SIGSTOP)
    return {"unix_times": [round(time.time(), 2)]}


def inject_fault(arguments: argparse.Namespace) -> None:
    pid = find_role_pid(arguments)
    if pid is None:
        raise FleetError(f"no {arguments.role} is running in {arguments.directory}")
    build_id = wait_for_running_build(arguments)
    time.sleep(arguments.delay)
    if arguments.role == "worker":
        details = stop_busy_worker(arguments, pid, build_id)
    else:
        details = stop_server(arguments, pid)
    if arguments.action == "kill":
        os.kill(pid, signal.SIGKILL)
    elif arguments.action != "freeze":
        is_slowed = arguments.action == "slow"
        # SIGTERM ends the fault early, and does not leave the process stopped.
        end_event = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: end_event.set())
        with throttle_process(pid, arguments.speed) if is_slowed else nullcontext():
            end_event.wait(arguments.duration)
        os.kill(pid, signal.SIGCONT)
        details["unix_times"].append(round(time.time(), 2))
    event = {"build_id": build_id, "action": arguments.action, "role": arguments.role}
    report_result(arguments, event | details)
