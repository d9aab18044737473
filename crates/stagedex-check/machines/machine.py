#!/usr/bin/env python3
"""Runs one machine's part of a fault run. README.md gives the order of the commands."""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from layout import IMPORT_PREFIX, Layout
from processes import list_processes
from recorder import Recorder, relay_probes
from schedule import run_schedule


def resume_schedule(layout: Layout) -> None:
    path = layout.log_directory / "schedule.json"
    if path.exists():
        run_schedule(layout, *json.loads(path.read_text()))


def start_machine(layout: Layout) -> None:
    """Probes are relayed only once the processes are ready, which ends a power loss."""
    processes = list_processes(layout)
    for process in processes:
        process.spawn_process()
    for process in processes:
        process.wait_until_ready()
    threading.Thread(target=resume_schedule, args=(layout,), daemon=True).start()
    relay_probes(layout)


def run_clients(layout: Layout, duration: str) -> int:
    """Runs the load, checks its records, and returns the exit status."""
    recorder, executable = Recorder(layout), layout.directory / "stagedex-check"
    deployments = {deployment.name: deployment for deployment in layout.deployments}
    runs = []
    for number, client in enumerate(layout.clients):
        deployment = deployments[client["deployment"]]
        urls = [layout.get_url(index, deployment) for index in layout.list_servers()]
        command = [str(executable), "run", "--record-only", f"--url={','.join(urls)}"]
        command += [f"--history={layout.data_directory}/history-{number}.jsonl"]
        command += [f"--duration={duration}", f"--seed={layout.seed + 1000 * number}"]
        command += [f"--store=s3://stagedex/{deployment.name}", f"--import-prefix={IMPORT_PREFIX}"]
        command += ["--query-timeout=5s", *client["flags"].split()]
        runs.append(subprocess.Popen(command, env=layout.create_environment(deployment)))
    statuses = [run.wait() for run in runs]
    faults, faults_path = recorder.list_faults(), layout.log_directory / "faults.jsonl"
    faults_path.write_text("".join(json.dumps({"fault": fault}) + "\n" for fault in faults))
    exits = [fault for fault in faults if fault["description"].startswith("unexpected exit")]
    print(f"the clients exited with {statuses}; unexpected exits of servers: {exits}", flush=True)
    checks = []
    for number in range(len(layout.clients)):
        paths = sorted(map(str, layout.data_directory.glob(f"history-{number}.*")))
        with (layout.log_directory / f"report-{number}.txt").open("w") as report:
            command = [str(executable), "check", f"--faults={faults_path}", *paths]
            checks.append(subprocess.Popen(command, stdout=report))
    statuses += [check.wait() for check in checks]
    print(f"the clients and checks exited with {statuses}")
    return int(any(statuses) or bool(exits))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--index", type=int, required=True, help="the position among all hosts")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--log-directory", type=Path, required=True)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("start", help="start the processes, also after a power loss; never returns")
    load = commands.add_parser("load", help="on the clients' machine: run the load and check it")
    load.add_argument("duration")
    inject = commands.add_parser("inject", help="inject this machine's faults")
    inject.add_argument("first_cycle", type=int)
    inject.add_argument("cycle_count", type=int)
    commands.add_parser("stop", help="kill this machine's Stagedex processes")
    arguments = parser.parse_args()
    directories = (arguments.data_directory, arguments.log_directory)
    for directory in directories:
        directory.mkdir(parents=True, exist_ok=True)
    layout = Layout(arguments.config, arguments.index, *directories)
    if arguments.command == "start":
        start_machine(layout)
    elif arguments.command == "load":
        sys.exit(run_clients(layout, arguments.duration))
    elif arguments.command == "inject":
        schedule = [time.monotonic() + 1, arguments.first_cycle, arguments.cycle_count]
        (layout.log_directory / "schedule.json").write_text(json.dumps(schedule))
        resume_schedule(layout)
    else:
        for process in list_processes(layout):
            if pid := process.find_pid():
                os.kill(pid, signal.SIGKILL)


if __name__ == "__main__":
    main()
