"""Starts and stops one process of each role on the local machine."""

import argparse
import fcntl
import os
import shlex
import signal
import socket
import subprocess
import urllib.parse
from pathlib import Path
from typing import IO

from .api import AddParser, FleetError, wait_until

# A host is `NAME` or `NAME:FIRST_PORT`.
DEFAULT_FIRST_PORT = 7700
PORT_OFFSETS = {"coordinator": 0, "query-node": 1, "store": 2}
METRICS_PORT_OFFSETS = {"store": 3, "worker": 4}
ROLES = ["store", "coordinator", "worker", "query-node"]


def add_commands(add_parser: AddParser) -> None:
    start = add_parser("start", help="start a role, and wait until it listens")
    stop = add_parser("stop", help="stop a role and wait for its exit")
    for parser, run in ((start, start_role), (stop, stop_role)):
        parser.add_argument("role", choices=ROLES)
        parser.set_defaults(run=run)
    start.add_argument("--host", default=socket.gethostname(), help="this machine's name")
    start.add_argument("--advertise", help="the role's URL for other nodes; by default at --host")
    start.add_argument("--flags", type=shlex.split, default=[], help="more flags of the role")


def get_address(host: str, port_offset: int) -> str:
    name, _, first_port = host.partition(":")
    return f"{name}:{int(first_port or DEFAULT_FIRST_PORT) + port_offset}"


def get_role_url(role: str, host: str) -> str:
    return f"http://{get_address(host, PORT_OFFSETS[role])}"


def get_metrics_url(role: str, host: str) -> str:
    return f"http://{get_address(host, (PORT_OFFSETS | METRICS_PORT_OFFSETS)[role])}/metrics.json"


def list_query_urls(arguments: argparse.Namespace) -> list[str]:
    return [get_role_url("query-node", host) for host in arguments.query_hosts]


def list_role_flags(arguments: argparse.Namespace) -> list[str]:
    role, host = arguments.role, arguments.host
    flags = []
    if role in PORT_OFFSETS:
        flags.append(f"--listen={get_address(host, PORT_OFFSETS[role])}")
    if role in METRICS_PORT_OFFSETS:
        flags.append(f"--metrics-listen={get_address(host, METRICS_PORT_OFFSETS[role])}")
    if role == "store":
        return [*flags, f"--data-dir={arguments.directory / 'store'}"]
    if role in PORT_OFFSETS:
        flags.append(f"--advertise={arguments.advertise or get_role_url(role, host)}")
    if arguments.store_hosts:
        endpoints = (get_role_url("store", name) for name in arguments.store_hosts)
        flags.append(f"--store-endpoints={','.join(endpoints)}")
    return [*flags, f"--store={arguments.store}"]


def get_pid_path(directory: Path, role: str) -> Path:
    return directory / f"{role}.pid"


def open_pid_file(arguments: argparse.Namespace) -> IO[str]:
    """The role's process inherits a lock on this file, so a stale process id is never signalled."""
    return get_pid_path(arguments.directory, arguments.role).open("a+")


def try_lock(pid_file: IO[str]) -> bool:
    try:
        fcntl.flock(pid_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def start_role(arguments: argparse.Namespace, is_detached: bool = True) -> None:
    log_path = arguments.output_directory / f"{arguments.role}.log"
    file_store_variables = {"AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
    with open_pid_file(arguments) as pid_file, log_path.open("a") as log:
        if not try_lock(pid_file):
            raise FleetError(f"{arguments.role} is already running in {arguments.directory}")
        process = subprocess.Popen(
            [arguments.executable, arguments.role, *list_role_flags(arguments), *arguments.flags],
            env={**(file_store_variables if arguments.store_hosts else {}), **os.environ},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            pass_fds=[pid_file.fileno()],
            start_new_session=is_detached,
        )
        pid_file.truncate(0)
        pid_file.write(str(process.pid))

    def is_listening() -> bool:
        if (status := process.poll()) is not None:
            raise FleetError(f"{arguments.role} exited with status {status}; see {log_path}")
        url = urllib.parse.urlsplit(get_metrics_url(arguments.role, arguments.host))
        with socket.socket() as connection:
            return connection.connect_ex((url.hostname, url.port)) == 0

    wait_until(is_listening, f"{arguments.role} listens; see {log_path}")


def find_role_pid(arguments: argparse.Namespace) -> int | None:
    with open_pid_file(arguments) as pid_file:
        pid_file.seek(0)
        return None if try_lock(pid_file) else int(pid_file.read())


def signal_role(arguments: argparse.Namespace, signal_number: int) -> None:
    if pid := find_role_pid(arguments):
        os.kill(pid, signal_number)


def stop_role(arguments: argparse.Namespace, signal_number: int = signal.SIGTERM) -> None:
    # A paused process handles SIGTERM only once it is resumed.
    signal_role(arguments, signal.SIGCONT)
    signal_role(arguments, signal_number)
    with open_pid_file(arguments) as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
