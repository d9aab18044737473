"""Clusters of separate processes, each with its own flags, proxies and memory watchdog."""

import contextlib
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pyarrow.fs
import pyarrow.parquet

from .cluster import EXECUTABLE, find_free_port, is_listening, open_store
from .process import Process
from .proxies import HttpProxy, TcpProxy
from .waiting import SetupError

IMPORT_PREFIX = "s3://stagedex/incoming"
MAX_MEMORY_MIB = 2048
# The lowest `--memory-limit` of a query node.
MIN_NODE_MEMORY_MIB = 576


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
        return find_free_port()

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
        return pyarrow.fs.SubTreeFileSystem(
            "stagedex", open_store(self.environment | {"AWS_ENDPOINT_URL": self.store.url})
        )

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
