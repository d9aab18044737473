"""The executables, and clusters that `stagedex up` runs."""

import atexit
import contextlib
import json
import os
import signal
import socket
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow.fs
import stagedex
import urllib3

from .waiting import wait_until

# Keeps pyarrow's S3 client from looking for an instance-metadata service.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

REPOSITORY = Path(__file__).resolve().parents[3]
EXECUTABLE = os.environ.get("STAGEDEX_TEST_EXECUTABLE", str(REPOSITORY / "target/debug/stagedex"))
BENCH_EXECUTABLE = f"{EXECUTABLE}-bench"
API_KEY = "test-full-key"
READ_API_KEY = "test-read-key"
SMALL_SIZES = ("--workers=2", "--worker-threads=1", "--memory-limit=1GiB", "--cache-size=512MiB")


def fetch_text(url: str) -> str:
    response = urllib3.request("GET", url, headers={"Authorization": f"Bearer {READ_API_KEY}"})
    assert response.status == 200, response.data
    return response.data.decode()


def find_free_port() -> int:
    """Return a port that Linux assigns to nobody else, even while no server listens on it."""
    reservation = socket.socket()
    atexit.register(reservation.close)
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(reservation.getsockname()[1])


def is_listening(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def start_process(command: list[str], **options: Any) -> Iterator[subprocess.Popen[Any]]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def open_store(variables: dict[str, str]) -> pyarrow.fs.S3FileSystem:
    return pyarrow.fs.S3FileSystem(
        access_key=variables["AWS_ACCESS_KEY_ID"],
        secret_key=variables["AWS_SECRET_ACCESS_KEY"],
        region=variables["AWS_REGION"],
        endpoint_override=variables["AWS_ENDPOINT_URL"],
    )


@dataclass
class Cluster:
    directory: Path

    def list_processes(self, role: str) -> list[dict[str, Any]]:
        all_processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        processes = [process for process in all_processes if process["role"] == role]
        assert processes, f"no process has role {role}"
        return processes

    def list_urls(self, role: str = "query-node") -> list[str]:
        return [process["url"] for process in self.list_processes(role)]

    def connect(self, urls: list[str] | None = None, **options: Any) -> stagedex.Connection:
        return stagedex.connect(urls or self.list_urls(), **{"api_key": API_KEY, **options})

    def get_store_environment(self) -> dict[str, str]:
        credentials = json.loads((self.directory / "store-credentials.json").read_text())
        return {
            "STAGEDEX_STORE": json.loads((self.directory / "cluster.json").read_text())["store"],
            "AWS_ENDPOINT_URL": self.list_urls("store")[0],
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": credentials["access_key_id"],
            "AWS_SECRET_ACCESS_KEY": credentials["secret_access_key"],
        }

    def open_store(self) -> pyarrow.fs.S3FileSystem:
        return open_store(self.get_store_environment())

    def describe(self) -> Any:
        return json.loads(fetch_text(self.list_urls()[0] + "/v1/cluster"))

    def run_command(self, *arguments: str) -> str:
        environment = {"STAGEDEX_URL": self.list_urls()[0], "STAGEDEX_API_KEY": API_KEY}
        command = [EXECUTABLE, *arguments]
        return subprocess.check_output(command, env=environment, text=True)


@contextlib.contextmanager
def start_cluster(
    directory: Path, *flags: str, sizes: Sequence[str] = SMALL_SIZES
) -> Iterator[Cluster]:
    command = [EXECUTABLE, "up", f"--data-dir={directory}", "--port=0", *sizes, *flags]
    environment = {
        "STAGEDEX_API_KEY": API_KEY,
        "STAGEDEX_READ_API_KEY": READ_API_KEY,
        "STAGEDEX_LOG_FORMAT": "json",
    }
    with start_process(command, env=environment, stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdout.readline(), (
            "stagedex up exited before it was ready"
        )
        yield Cluster(directory)


@contextlib.contextmanager
def pause_processes(processes: list[dict[str, Any]]) -> Iterator[None]:
    for process in processes:
        os.kill(process["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            os.kill(process["pid"], signal.SIGCONT)


def build_with_lost_lease(cluster: Cluster, table: stagedex.Table) -> stagedex.BuildJob:
    """Start a build of `title`, and kill the workers while they hold its leases."""
    workers = cluster.list_processes("worker")
    wait_until(lambda: len(cluster.describe()["workers"]) == len(workers))
    for worker in workers:
        os.kill(worker["pid"], signal.SIGSTOP)
    try:
        job = table.create_index(stagedex.TextIndex("title"), task_row_count=20)
        wait_until(lambda: job.status()["attempt_count"])
    finally:
        for worker in workers:
            os.kill(worker["pid"], signal.SIGKILL)
    return job
