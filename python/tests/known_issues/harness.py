"""Clusters of separate processes, each with its own flags, proxies and memory watchdog."""

import contextlib
import http.client
import io
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet
import stagedex
from cluster import EXECUTABLE, is_listening

from .proxies import HttpProxy, TcpProxy

TABLE = "products"
ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream"
IMPORT_PREFIX = "s3://stagedex/incoming"
MAX_MEMORY_MIB = 2048
# The lowest `--memory-limit` of a query node.
MIN_NODE_MEMORY_MIB = 576
# The time after which a test counts a request as hung.
HANG_TIMEOUT = 45
# The time in which a process must start. No test measures it, so it allows for a loaded machine.
START_TIMEOUT = 120


class SetupError(Exception):
    """The test could not create the state that it examines."""


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"expected {description}")


def poll_until(get_value, timeout):
    """Return the first true result of `get_value`, or its last one after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def wait_for(description, get_value, timeout=30):
    value = poll_until(get_value, timeout)
    require_condition(value, f"{description} within {timeout} s")
    return value


def run_concurrently(function, arguments, thread_count=None):
    with ThreadPoolExecutor(thread_count or len(arguments)) as executor:
        return list(executor.map(function, arguments))


def create_vectors(row_count, dimension, seed=0):
    values = np.random.default_rng(seed).standard_normal(row_count * dimension, np.float32)
    return pa.FixedSizeListArray.from_arrays(values, dimension)


def create_products(first_key, row_count, dimension=8):
    keys = range(first_key, first_key + row_count)
    titles = [f"word{key % 100} item{key}" for key in keys]
    vectors = create_vectors(row_count, dimension, first_key)
    return pa.table({"id": keys, "title": titles, "embedding": vectors})


def encode_parquet(rows, **options):
    body = io.BytesIO()
    pyarrow.parquet.write_table(rows, body, **options)
    return body.getvalue()


def encode_body(body):
    """Encode a dict as JSON, a list as JSON Lines and a table as Arrow. Bytes are Parquet."""
    if isinstance(body, bytes):
        return body, "application/vnd.apache.parquet"
    if isinstance(body, list):
        return "\n".join(map(json.dumps, body)).encode(), "application/x-ndjson"
    if isinstance(body, pa.Table):
        stream = io.BytesIO()
        with pa.ipc.new_stream(stream, body.schema) as writer:
            writer.write_table(body)
        return stream.getvalue(), ARROW_MEDIA_TYPE
    return None if body is None else json.dumps(body).encode(), "application/json"


def list_paths(table, kind, version=None):
    return [file["path"] for file in table.list_files(version) if file["kind"] == kind]


@dataclass
class Response:
    # 0 after a timeout or a closed connection.
    status: int
    body: Any

    def require_success(self):
        require_condition(200 <= self.status < 300, f"success, got {self}")
        return self.body

    def get_error_code(self):
        return self.body["error"]["code"] if self.status >= 400 else None


class Process:
    """One role. As a container's limit would, a watchdog kills it above `memory_limit_mib`."""

    def __init__(self, command, environment, log_path, port, memory_limit_mib):
        self.command, self.environment, self.log_path = command, environment, log_path
        self.port, self.url = port, f"http://127.0.0.1:{port}"
        self.memory_limit_mib, self.peak_memory_mib = memory_limit_mib, 0
        self.store_proxy = self.peer_proxy = None

    def start(self):
        with self.log_path.open("ab") as log:
            self.child = subprocess.Popen(
                self.command, env=self.environment, stdout=log, stderr=log
            )
        threading.Thread(target=self._watch_memory, args=(self.child,), daemon=True).start()
        return self

    def _watch_memory(self, child):
        while child.poll() is None:
            if self.exceeds_memory_limit():
                child.kill()
            time.sleep(0.02)

    def exceeds_memory_limit(self):
        with contextlib.suppress(OSError):
            status = Path(f"/proc/{self.child.pid}/status").read_text()
            if self.is_running() and (match := re.search(r"VmHWM:\s*(\d+)", status)):
                self.peak_memory_mib = max(self.peak_memory_mib, int(match[1]) >> 10)
        return self.peak_memory_mib > self.memory_limit_mib

    def is_running(self):
        return self.child.poll() is None

    def stop(self, signal_number=signal.SIGKILL):
        self.child.send_signal(signal_number)
        self.child.wait(60)

    def restart(self, signal_number=signal.SIGKILL):
        self.stop(signal_number)
        return self.start().wait_until_ready()

    def pause(self):
        self.child.send_signal(signal.SIGSTOP)

    def resume(self):
        self.child.send_signal(signal.SIGCONT)

    def restrict_to_cores(self, core_count):
        """Make the threads of the process compete for cores, even on an idle machine."""
        cores = sorted(os.sched_getaffinity(0))
        selected = {cores[(self.child.pid + index) % len(cores)] for index in range(core_count)}
        for thread in psutil.Process(self.child.pid).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, selected)

    def is_ready(self):
        return self.send_request("GET", "/readyz", timeout=5).status == 200

    def wait_for_start(self, description, has_started):
        """Return early after a kill by the watchdog, which is a result for the test to assert."""
        wait_for(
            f"{description} of {self.log_path}",
            lambda: has_started() or not self.is_running(),
            START_TIMEOUT,
        )
        require_condition(
            self.is_running() or self.exceeds_memory_limit(),
            f"a running process, but its log ends with: {self.log_path.read_bytes()[-1000:]}",
        )
        return self

    def wait_until_ready(self):
        return self.wait_for_start("/readyz", self.is_ready)

    def send_request(self, method, path, body=None, headers=None, timeout=HANG_TIMEOUT):
        """Send one attempt. A relative `path` is below that of `TABLE`."""
        path = path if path.startswith("/") else f"/v1/tables/{TABLE}/{path}".rstrip("/")
        content, media_type = encode_body(body)
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            connection.request(
                method, path, content, {"Content-Type": media_type} | (headers or {})
            )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error))
        finally:
            connection.close()
        is_json = response.getheader("Content-Type") == "application/json"
        return Response(response.status, json.loads(content) if is_json else content)

    def send_post(self, path, body=None, **options):
        return self.send_request("POST", path, body, **options)

    def send_query(self, **fields):
        return self.send_post("query", fields)

    def start_post(self, path, body):
        """Send a request, and return its connection without reading the response."""
        content, media_type = encode_body(body)
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=HANG_TIMEOUT)
        path = f"/v1/tables/{TABLE}/{path}"
        connection.request("POST", path, content, {"Content-Type": media_type})
        return contextlib.closing(connection)

    def get_body(self, path):
        return self.send_request("GET", path).require_success()

    def sum_metric(self, name, label=""):
        """Return the sum of the series of `stagedex_NAME` whose labels contain `label`."""
        pattern = rf"^stagedex_{name}(\{{.*\}})? (\S+)$"
        series = re.findall(pattern, self.get_body("/metrics").decode(), re.MULTILINE)
        return sum(float(value) for labels, value in series if label in labels)

    def connect(self, **options):
        return stagedex.connect(self.url, **options)

    def create_table(self, rows=None, *indexes, name=TABLE, **options):
        table = self.connect().create_table(name, **options)
        if rows is not None:
            table.add(rows)
        if indexes:
            table.create_index(*indexes).wait()
        return table

    def open_append(self, first_rows):
        """Upload part 0 of a new transaction, and return the transaction's path."""
        path = "transactions/" + self.send_post("transactions").require_success()["transaction_id"]
        self.send_post(f"{path}/parts/0", first_rows).require_success()
        return path

    def wait_for_build(self, job, timeout=HANG_TIMEOUT):
        """Return the job's status once it has ended, or after `timeout` seconds."""
        poll_until(lambda: job.status()["state"] != "running", timeout)
        return job.status()


class Testbed:
    """A file store, and the processes that a test starts on it."""

    __test__ = False

    def __init__(self, directory, stack):
        self.directory, self.stack, self.processes = directory, stack, []
        self.environment = {
            "STAGEDEX_STORE": "s3://stagedex/data",
            "STAGEDEX_CLUSTER_KEY": uuid.uuid4().hex,
            "STAGEDEX_IMPORT_PREFIXES": IMPORT_PREFIX,
            "AWS_ACCESS_KEY_ID": "test-access-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret-key",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
            "TMPDIR": str(directory),
        }
        port = self.reserve_port()
        self.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
        flags = [f"--data-dir={directory}/store", f"--listen=127.0.0.1:{port}"]
        self.store = self.start_process("store", *flags, port=port)
        self.store.wait_for_start("the listener", lambda: is_listening(port))

    def reserve_port(self):
        """Return a port that the system assigns to nobody else, even while its process is down."""
        reservation = self.stack.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def create_proxy(self, target):
        return self.stack.enter_context(HttpProxy(target.port))

    def start_process(
        self,
        role,
        *flags,
        port=None,
        memory_limit_mib=MAX_MEMORY_MIB,
        store_proxy=None,
        **variables,
    ):
        """`store_proxy` is an `HttpProxy`, or True for a new one."""
        if store_proxy is True:
            store_proxy = self.create_proxy(self.store)
        if store_proxy:
            variables = {"AWS_ENDPOINT_URL": store_proxy.url} | variables
        log_path = self.directory / f"{len(self.processes)}-{role}.log"
        command, environment = [EXECUTABLE, role, *flags], self.environment | variables
        process = Process(command, environment, log_path, port, memory_limit_mib).start()
        process.store_proxy = store_proxy
        self.processes.append(process)
        self.stack.callback(process.stop)
        return process

    def start_listener(self, role, *flags, has_peer_proxy=False, must_be_ready=True, **options):
        """With `has_peer_proxy`, other nodes reach the process through a `TcpProxy`."""
        port = self.reserve_port()
        peer_proxy = self.stack.enter_context(TcpProxy(port)) if has_peer_proxy else None
        flags += (f"--advertise={peer_proxy.url}",) if peer_proxy else ()
        process = self.start_process(
            role, f"--listen=127.0.0.1:{port}", *flags, port=port, **options
        )
        process.peer_proxy = peer_proxy
        return process.wait_until_ready() if must_be_ready else process

    def start_coordinator(self, *flags, **options):
        self.coordinator = self.start_listener("coordinator", *flags, **options)
        return self.coordinator

    def start_query_node(
        self, *flags, cache_size="256MiB", thread_count=2, memory_limit_mib=1280, **options
    ):
        flags += (f"--cache-size={cache_size}", f"--threads={thread_count}")
        flags += (f"--memory-limit={memory_limit_mib}MiB",)
        return self.start_listener(
            "query-node", *flags, memory_limit_mib=memory_limit_mib, **options
        )

    def start_worker(self, thread_count=2, memory_limit_mib=1024, **options):
        """Start a worker, and wait until it has connected to the leader."""
        flags = [f"--threads={thread_count}", f"--memory-limit={memory_limit_mib}MiB"]
        worker = self.start_process("worker", *flags, memory_limit_mib=memory_limit_mib, **options)

        def is_connected():
            workers = self.coordinator.get_body("/v1/cluster")["workers"]
            return any(entry["pid"] == worker.child.pid for entry in workers)

        self.worker = worker.wait_for_start("the connection", is_connected)
        return worker

    def start_cluster(self, *coordinator_flags, **query_node_options):
        """Start one process of each role, and return the query node."""
        self.start_coordinator(*coordinator_flags)
        self.start_worker()
        return self.start_query_node(**query_node_options)

    def start_thread(self, function, *arguments, **options):
        """Return the future of a call. Only the end of the test's processes may have to end it."""
        executor = ThreadPoolExecutor(1)
        self.stack.callback(executor.shutdown, wait=False)
        return executor.submit(function, *arguments, **options)

    def repeat_call(self, interval, function):
        """Call `function` on a thread until the test ends, with `interval` seconds in between."""
        is_stopped = threading.Event()
        self.stack.callback(is_stopped.set)

        def run_loop():
            while not is_stopped.wait(interval):
                function()

        self.start_thread(run_loop)

    def open_bucket(self):
        store = pyarrow.fs.S3FileSystem(
            access_key=self.environment["AWS_ACCESS_KEY_ID"],
            secret_key=self.environment["AWS_SECRET_ACCESS_KEY"],
            region=self.environment["AWS_REGION"],
            endpoint_override=self.store.url,
        )
        return pyarrow.fs.SubTreeFileSystem("stagedex", store)

    def list_objects(self, prefix):
        """Return the size of each object below the directory `prefix`, by key."""
        selector = pyarrow.fs.FileSelector(prefix, allow_not_found=True, recursive=True)
        entries = self.open_bucket().get_file_info(selector)
        return {entry.path: entry.size for entry in entries if entry.is_file}

    def read_object(self, key):
        with self.open_bucket().open_input_file(key) as file:
            return file.read()

    def write_object(self, key, content):
        with self.open_bucket().open_output_stream(key, compression=None) as file:
            file.write(content)

    def damage_object(self, key):
        content = bytearray(self.read_object(key))
        content[len(content) // 2] ^= 1
        self.write_object(key, content)

    def find_object_file(self, key):
        """Return the file in which the file store keeps `key`."""
        content = self.read_object(key)
        for path in (self.directory / "store/objects").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if path.read_bytes().startswith(content):
                    return path
        raise SetupError(f"no file of the store has the content of {key}")
