"""The job of 2 billion rows as a few steps. Every machine runs each step, and acts by its index.

`python3 -m benchmarks.fleet.full_size rehearse` runs all steps at a small size on one machine.
"""

import argparse
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path

from .api import FleetError
from .roles import DEFAULT_FIRST_PORT, METRICS_PORT_OFFSETS, ROLES

PORTS_PER_WORKER = max(METRICS_PORT_OFFSETS.values()) + 1


@dataclass(frozen=True)
class Size:
    row_count: int
    part_row_count: int
    # In the order of the machines' indexes. The query nodes are last, so they can be added late.
    machine_counts: dict[str, int]
    workers_per_machine: int
    fault_count: int
    # The faults are spread over this part of the rebuild.
    fault_seconds: float
    query_rate: int
    query_node_flags: str


FULL_SIZE = Size(
    row_count=2_000_000_000,
    part_row_count=25_000,
    machine_counts={
        "client": 1,
        "leader": 1,
        "writer": 8,
        "store": 350,
        "worker": 100,
        "query": 88,
    },
    workers_per_machine=4,
    fault_count=12,
    fault_seconds=180,
    query_rate=500,
    query_node_flags="--cache-size=23000MiB --memory-limit=20GiB",
)
REHEARSAL_SIZE = Size(
    row_count=1_000_000,
    part_row_count=2500,
    machine_counts={"client": 1, "leader": 1, "writer": 2, "store": 4, "worker": 4, "query": 3},
    workers_per_machine=2,
    fault_count=2,
    fault_seconds=2,
    query_rate=100,
    query_node_flags="--cache-size=1GiB --memory-limit=2GiB --threads=2",
)


def format_host(prefix: str | None, index: int) -> str:
    return f"{prefix}{index}" if prefix else f"127.77.{index // 250}.{index % 250 + 1}"


@dataclass(frozen=True)
class Machine:
    """`position` counts the machines of `role`."""

    arguments: argparse.Namespace
    size: Size
    role: str
    position: int

    def list_hosts(self, role: str, port_index: int = 0) -> list[str]:
        counts = self.size.machine_counts
        first = sum(counts[other] for other in list(counts)[: list(counts).index(role)])
        port = self.arguments.first_port + port_index * PORTS_PER_WORKER
        indexes = range(first, first + counts[role])
        return [f"{format_host(self.arguments.host_prefix, index)}:{port}" for index in indexes]

    def get_host(self, port_index: int = 0) -> str:
        return self.list_hosts(self.role, port_index)[self.position]

    def get_directory(self, parent: Path, port_index: int = 0) -> Path:
        return parent / f"{self.role}-{self.position}-{port_index}"

    def create_command(self, *words: str, port_index: int = 0) -> list[str]:
        arguments, size = self.arguments, self.size
        worker_hosts = (self.list_hosts("worker", it) for it in range(size.workers_per_machine))
        return [
            *(sys.executable, "-m", "benchmarks.fleet"),
            f"--url=http://{self.list_hosts('leader')[0]}",
            f"--executable={arguments.programs / 'stagedex'}",
            f"--bench-executable={arguments.programs / 'stagedex-bench'}",
            f"--directory={self.get_directory(arguments.directory, port_index)}",
            f"--output-directory={self.get_directory(arguments.output_directory, port_index)}",
            f"--store-hosts={','.join(self.list_hosts('store'))}",
            f"--worker-hosts={','.join(host for hosts in worker_hosts for host in hosts)}",
            f"--query-hosts={','.join(self.list_hosts('query'))}",
            f"--rows={arguments.rows or size.row_count}",
            f"--part-row-count={size.part_row_count}",
            *("--dimension=768", "--distribution=manifold", "--float16"),
            *words,
        ]

    def run_command(self, *words: str, port_index: int = 0) -> None:
        if subprocess.run(
            self.create_command(*words, port_index=port_index), check=False
        ).returncode:
            raise FleetError(f"{' '.join(words)} failed on {self.get_host(port_index)}")

    def start_role(self, role: str, flags: str = "", port_index: int = 0) -> None:
        host = f"--host={self.get_host(port_index)}"
        self.run_command("start", role, host, f"--flags={flags}", port_index=port_index)

    def write_share(self, *words: str) -> None:
        """The machine's own coordinator receives the rows."""
        count = self.size.machine_counts[self.role]
        share = [f"--machine-index={self.position}", f"--machine-count={count}"]
        self.run_command(f"--writer-urls=http://{self.get_host()}", *words, *share)

    def list_monitor_words(self) -> list[str]:
        port_indexes = range(1, self.size.workers_per_machine if self.role == "worker" else 1)
        directories = (str(self.get_directory(self.arguments.directory, it)) for it in port_indexes)
        return ["monitor", f"--host={self.get_host()}", "--other-directories", *directories]

    def get_rate_flag(self) -> str:
        return f"--rate={self.arguments.query_rate or self.size.query_rate}"

    def list_build_flags(self) -> list[str]:
        return [f"--shard-count={self.size.machine_counts['query']}", "--replica-count=1"]


def start_stores(machine: Machine) -> None:
    if machine.role == "store":
        machine.start_role("store")


def start_leader(machine: Machine) -> None:
    if machine.role == "leader":
        machine.start_role("coordinator")


def upload_rows(machine: Machine) -> None:
    if machine.role == "writer":
        machine.start_role("coordinator")
    elif machine.role == "worker":
        machine.start_role("coordinator")
        machine.write_share("upload", "--steal")
        machine.run_command("stop", "coordinator")
        for port_index in range(machine.size.workers_per_machine):
            machine.start_role("worker", "--threads=1 --memory-limit=3GiB", port_index)


def run_first_build(machine: Machine) -> None:
    """It waits for the uploads, so it can start with them."""
    if machine.role == "client":
        machine.run_command("commit", f"--machine-count={machine.size.machine_counts['worker']}")
        machine.run_command("build", "--name=first", *machine.list_build_flags())


def start_tier(machine: Machine) -> None:
    if machine.role == "query":
        cache_directory = machine.get_directory(machine.arguments.directory) / "cache"
        machine.start_role(
            "query-node", f"--cache-dir={cache_directory} {machine.size.query_node_flags}"
        )


def measure_idle(machine: Machine) -> None:
    if machine.role == "client":
        machine.run_command("merge-neighbors")
        machine.run_command("run", "idle", "--name=idle", machine.get_rate_flag())


def run_rebuild(machine: Machine) -> None:
    """The faults and the appends wait for the build, which the client submits after 10 s of queries."""
    size = machine.size
    if machine.role == "client":
        flags = [machine.get_rate_flag(), "--after=30", "--append-percent=0", "--skip-checks"]
        machine.run_command(
            "run", "scenario", "--name=rebuild", *flags, *machine.list_build_flags()
        )
    elif machine.role == "writer":
        machine.write_share("append")
    elif machine.role == "worker" and machine.position < size.fault_count:
        action = ["kill", "pause"][machine.position % 2]
        delay = size.fault_seconds * (machine.position + 1) / size.fault_count
        machine.run_command("fault", action, "worker", f"--delay={delay}")


def check_table(machine: Machine) -> None:
    if machine.role == "client":
        with ThreadPoolExecutor() as pool:
            list(pool.map(machine.run_command, ["verify", "find-orphans"]))


def monitor_machine(machine: Machine) -> None:
    """Runs until it is stopped."""
    machine.run_command(*machine.list_monitor_words())


def stop_roles(machine: Machine) -> None:
    for port_index in range(machine.size.workers_per_machine if machine.role == "worker" else 1):
        for role in reversed(ROLES):
            machine.run_command("stop", role, port_index=port_index)


Step = Callable[[Machine], None]
STEPS: dict[str, Step] = {
    "start-stores": start_stores,
    "start-leader": start_leader,
    "upload": upload_rows,
    "first-build": run_first_build,
    "start-tier": start_tier,
    "measure-idle": measure_idle,
    "rebuild": run_rebuild,
    "check": check_table,
}
OTHER_STEPS: dict[str, Step] = {"monitor": monitor_machine, "stop": stop_roles}


def list_machines(arguments: argparse.Namespace, size: Size) -> list[Machine]:
    counts = size.machine_counts.items()
    return [Machine(arguments, size, role, it) for role, count in counts for it in range(count)]


def run_step(step: Step, machines: list[Machine]) -> None:
    with ThreadPoolExecutor(len(machines)) as pool:
        list(pool.map(step, machines))


def rehearse_job(arguments: argparse.Namespace) -> None:
    size = REHEARSAL_SIZE
    if arguments.all_machines:
        counts, workers = FULL_SIZE.machine_counts, FULL_SIZE.workers_per_machine
        size = replace(size, machine_counts=counts, workers_per_machine=workers)
    machines = list_machines(arguments, size)
    with ExitStack() as stack:
        stack.callback(run_step, stop_roles, [it for it in machines if it.role == "store"])
        stack.callback(run_step, stop_roles, [it for it in machines if it.role != "store"])
        for machine in machines:
            monitor = machine.create_command(*machine.list_monitor_words())
            stack.callback(stack.enter_context(subprocess.Popen(monitor)).terminate)
        for name, step in STEPS.items():
            print(f"Step {name}", flush=True)
            run_step(step, machines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("step", choices=[*STEPS, *OTHER_STEPS, "rehearse"])
    add("--machine-index", type=int, help="required for each step")
    add("--host-prefix", help="a machine's name is this and its index; by default loopback")
    add("--all-machines", action="store_true", help="rehearse with the full size's processes")
    add("--first-port", type=int, default=DEFAULT_FIRST_PORT)
    add("--programs", type=Path, default=Path("target/release"), help="the directory of both")
    add("--directory", type=Path, required=True, help="for the stores' objects and the caches")
    add("--output-directory", type=Path, required=True, help="for logs and results")
    add("--rows", type=int, help="instead of the size's own")
    add("--query-rate", type=int, help="instead of the size's own")
    arguments = parser.parse_args()
    try:
        if arguments.step == "rehearse":
            rehearse_job(arguments)
        elif arguments.machine_index is None:
            parser.error("a step needs --machine-index")
        else:
            machine = list_machines(arguments, FULL_SIZE)[arguments.machine_index]
            (STEPS | OTHER_STEPS)[arguments.step](machine)
    except FleetError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
