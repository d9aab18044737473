"""One process of a `Testbed`, and requests to it."""

import contextlib
import http.client
import json
import os
import re
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
import stagedex

from .data import encode_body
from .waiting import poll_until, require_condition, wait_for

TABLE = "products"
# The time after which a test counts a request as hung.
HANG_TIMEOUT = 45
# The time in which a process must start. No test measures it, so it allows for a loaded machine.
START_TIMEOUT = 120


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
        """Return once every thread has stopped, or the process has exited."""
        self.child.send_signal(signal.SIGSTOP)
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, self.child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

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
