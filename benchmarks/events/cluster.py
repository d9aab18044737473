"""A fleet on one machine, with a loopback address for each process.

The query nodes and their clients have half of the cores, and all else has the other half, as if it
ran on other machines. Pinned nodes have their own cores, and their clients share the rest."""

import argparse
import os
import secrets
import signal
import threading
import urllib.request
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from ..fleet.api import FleetError, get_table_url, is_ready, send_request, wait_until
from ..fleet.build import BuildMeasurement
from ..fleet.cli import parse_arguments
from ..fleet.load import Transaction, create_table, write_ground_truth
from ..fleet.roles import (
    PORT_OFFSETS,
    find_role_pid,
    get_role_url,
    signal_role,
    start_role,
    stop_role,
)
from .proxy import Address, Network, Proxy

FIRST_PORT = int(os.environ.get("EVENTS_FIRST_PORT", "17700"))
IMPORT_PREFIX = "incoming"
IMPORT_FLAG = f"--import-prefixes=s3://stagedex/{IMPORT_PREFIX}"
RECALL_QUERY_COUNT = 200
PEER_PROXY_PORT = FIRST_PORT + 9
ACCESS_DENIED_RESPONSE = (
    b"HTTP/1.1 403 Forbidden\r\nContent-Length: 40\r\n\r\n<Error><Code>AccessDenied</Code></Error>"
)
CORES = sorted(os.sched_getaffinity(0))
# Workers must not delay the clients that share their cores.
WORKER_NICENESS = 10


@contextmanager
def use_cores(cores: list[int]) -> Iterator[None]:
    """Restricts this thread, and the threads and processes that it starts meanwhile, to `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def split_cores(options: argparse.Namespace) -> tuple[list[int], list[int]]:
    """Returns the cores of the query nodes, and those of the other processes."""
    count = (len(CORES) + 1) // 2
    if options.pin_query_nodes:
        count = max(1, min(options.query_nodes * options.threads, len(CORES) - 1))
    return CORES[:count], CORES[count:] or CORES


def get_role_address(role: str, host: str) -> Address:
    return host.partition(":")[0], FIRST_PORT + PORT_OFFSETS[role]


class Cluster:
    """`stack` ends its processes and removes its files."""

    def __init__(self, options: argparse.Namespace, name: str, stack: ExitStack) -> None:
        self.options, self.stack, self.network = options, stack, Network()
        self.query_cores, self.other_cores = split_cores(options)
        stack.enter_context(use_cores(self.other_cores))
        directory = stack.enter_context(TemporaryDirectory(dir=options.directory))
        self.directory, self.log_directory = Path(directory), options.output_directory / name
        network = f"127.{secrets.randbelow(200) + 10}.{secrets.randbelow(256)}"
        hosts = (f"{network}.{index}:{FIRST_PORT}" for index in range(1, 255))
        proxy_host, store_host, self.coordinator_host = next(hosts), next(hosts), next(hosts)
        self.worker_hosts = [next(hosts) for _ in range(options.workers)]
        self.query_hosts = [next(hosts) for _ in range(options.query_nodes)]
        self.spare_query_hosts = [next(hosts) for _ in range(options.query_nodes)]
        flags = [f"--url=http://{self.coordinator_host}", f"--directory={directory}"]
        self.defaults = vars(parse_arguments([*flags, "run", "scenario"])) | vars(options)
        self.defaults |= {
            "directory": self.directory,
            "competing_build_delay": None,
            "store_hosts": [proxy_host if options.proxies_store else store_host],
            "worker_hosts": self.worker_hosts,
            "query_hosts": self.query_hosts,
        }
        self.store = self.start_proxy(get_role_address("store", proxy_host), "store", store_host)
        for host in self.query_hosts if options.proxies_peers else []:
            self.start_proxy((host.partition(":")[0], PEER_PROXY_PORT), "query-node", host)
        self.start_process("store", store_host)
        self.start_coordinator()
        for host in self.worker_hosts:
            self.start_process("worker", host, f"--threads={options.threads}")
        self.start_query_nodes(self.query_hosts)

    def start_proxy(self, address: Address, role: str, host: str) -> Proxy:
        proxy = self.stack.enter_context(Proxy(self.network, address, get_role_address(role, host)))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.stack.callback(proxy.shutdown)
        return proxy

    def create_arguments(self, **overrides: Any) -> argparse.Namespace:
        """Returns the arguments of the fleet's commands."""
        return argparse.Namespace(**self.defaults | overrides)

    def describe_process(self, role: str, host: str, *flags: str) -> argparse.Namespace:
        directory, logs = self.directory / host, self.log_directory / host
        for path in (directory, logs):
            path.mkdir(parents=True, exist_ok=True)
        return self.create_arguments(
            role=role, host=host, flags=flags, directory=directory, output_directory=logs
        )

    def start_process(self, role: str, host: str, *flags: str) -> None:
        self.stack.callback(self.kill_process, role, host)
        arguments = self.describe_process(role, host, *flags)
        has_proxy = role == "query-node" and self.options.proxies_peers
        proxy_url = f"http://{host.partition(':')[0]}:{PEER_PROXY_PORT}"
        arguments.advertise = proxy_url if has_proxy else None
        cores = self.list_query_cores(host) if role == "query-node" else self.other_cores

        def start_in_thread() -> None:
            """The process inherits this thread's cores and priority."""
            os.sched_setaffinity(0, cores)
            os.nice(WORKER_NICENESS if role == "worker" else 0)
            # Linux may give each session an equal share of the CPU, whatever its threads' priority.
            start_role(arguments, is_detached=False)

        with ThreadPoolExecutor(1) as pool:
            pool.submit(start_in_thread).result()

    def get_query_index(self, host: str) -> int:
        return (self.query_hosts + self.spare_query_hosts).index(host)

    def list_query_cores(self, host: str) -> list[int]:
        if not self.options.pin_query_nodes:
            return self.query_cores
        cores, start = self.query_cores, self.get_query_index(host) * self.options.threads
        return [cores[(start + i) % len(cores)] for i in range(self.options.threads)]

    def kill_process(self, role: str, host: str) -> None:
        stop_role(self.describe_process(role, host), signal.SIGKILL)

    def start_coordinator(self) -> None:
        self.start_process("coordinator", self.coordinator_host, IMPORT_FLAG)

    def start_query_nodes(self, hosts: list[str], *flags: str, has_disk: bool = False) -> None:
        for host in hosts:
            disk = [f"--cache-dir={self.directory / host / 'cache'}"] if has_disk else []
            threads = f"--threads={self.options.threads}"
            zones = self.options.zones
            zone = [f"--zone={self.get_query_index(host) % zones}"] if zones else []
            self.start_process(
                "query-node", host, threads, *zone, *self.options.query_node_flags, *disk, *flags
            )
        self.memory_limit_bytes = self.read_metric(hosts[0], "memory_limit_bytes")

    def stop_query_nodes(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            stop_role(self.describe_process("query-node", host))

    @contextmanager
    def pause_query_node(self, host: str) -> Iterator[None]:
        signal_role(self.describe_process("query-node", host), signal.SIGSTOP)
        yield
        signal_role(self.describe_process("query-node", host), signal.SIGCONT)

    @contextmanager
    def kill_query_node(self, host: str) -> Iterator[None]:
        self.kill_process("query-node", host)
        yield
        self.start_query_nodes([host])

    def get_query_pid(self, host: str) -> int:
        pid = find_role_pid(self.describe_process("query-node", host))
        if pid is None:
            raise FleetError(f"query node {host} is not running")
        return pid

    @contextmanager
    def deny_query_node(self, host: str) -> Iterator[None]:
        """Answers the node's requests to the store with 403."""
        with self.network.isolate_process(self.get_query_pid(host), None, ACCESS_DENIED_RESPONSE):
            yield

    @contextmanager
    def isolate_query_node(self, host: str) -> Iterator[None]:
        """Cuts the node off from the store and, with `proxies_peers`, from all other nodes."""
        address = get_role_address("query-node", host)
        with self.network.isolate_process(self.get_query_pid(host), address):
            yield

    def read_metric(self, host: str, name: str, label: str = "") -> float | None:
        """Returns the sum of a query node's samples that have `label`, if it exports any."""
        headers = {"Authorization": f"Bearer {os.environ['STAGEDEX_API_KEY']}"}
        request = urllib.request.Request(
            f"{get_role_url('query-node', host)}/metrics", None, headers
        )
        with urllib.request.urlopen(request) as response:
            samples = [line.rpartition(" ") for line in response.read().decode().splitlines()]
        values = [
            float(value)
            for series, _, value in samples
            if series.partition("{")[0] == f"stagedex_{name}" and label in series
        ]
        return sum(values) if values else None

    def wait_until_ready(self, hosts: list[str]) -> None:
        urls = [get_role_url("query-node", host) for host in hosts]
        wait_until(lambda: all(map(is_ready, urls)), f"{urls} are ready")

    def count_share_bytes(self, host: str, state: str) -> float:
        return self.read_metric(host, "share_bytes", f'state="{state}"') or 0

    def wait_until_loaded(self) -> None:
        wait_until(
            lambda: not any(self.count_share_bytes(host, "loading") for host in self.query_hosts),
            "the query nodes have loaded their shares",
        )

    def restart_tier(self, *flags: str, has_disk: bool = False) -> None:
        self.stop_query_nodes(self.query_hosts)
        self.start_query_nodes(self.query_hosts, *flags, has_disk=has_disk)

    def load_table(self, row_count: int, **overrides: Any) -> None:
        """Loads and indexes a table at the store's full speed, and then applies its limits."""
        self.store.latency_seconds, self.store.bytes_per_second = 0, float("inf")
        arguments = self.create_arguments(**overrides)
        create_table(arguments, arguments.table)
        transaction = Transaction(arguments, range(row_count))
        share = transaction.upload_share(0, 1, f"--recall-queries={RECALL_QUERY_COUNT}")
        transaction.commit_parts()
        write_ground_truth(arguments, row_count, [share["neighbors"]])
        self.run_build(**overrides)
        self.store.latency_seconds = self.options.store_latency / 1000
        self.store.bytes_per_second = self.options.store_bandwidth * 1e6

    def run_build(self, **overrides: Any) -> str:
        """Returns a description of the build's times."""
        measurement = BuildMeasurement(self.create_arguments(store_hosts=[], **overrides))
        measurement.run_build()
        result = measurement.create_result()
        if result["build"]["state"] != "committed":
            raise FleetError(f"the build did not commit: {result['build']['error']}")
        return f"last task {result['last_task_seconds']:.1f} s, commit {result['seconds']:.1f} s"

    def describe_table(self) -> dict[str, Any]:
        return dict(send_request(get_table_url(self.create_arguments())))

    def get_index_bytes(self) -> int:
        """Includes the refine codes, wherever they are stored."""
        files = send_request(f"{get_table_url(self.create_arguments())}/files")["files"]
        return sum(file["size_bytes"] for file in files if file["kind"] != "data")
