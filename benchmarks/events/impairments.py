"""A query node that keeps answering, but is slow or lacks its disk or the store."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from unittest.mock import patch

from ..fleet.api import is_ready
from ..fleet.faults import throttle_process
from ..fleet.roles import get_role_url
from .nodes import measure_seconds
from .session import MAX_BUSY_P99_FACTOR, Session

EJECTION_SECONDS = 5
MAX_COMMIT_DELAY_SECONDS = 10

# A library for LD_PRELOAD. A query node uses positional I/O only for its --cache-dir.
HANGING_DISK_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static ssize_t call_when_released(long number, int file, const void *buffer, size_t size, off_t offset) {
    while (access(getenv("HANG_FLAG_PATH"), F_OK) == 0) usleep(100000);
    return syscall(number, file, buffer, size, offset);
}

ssize_t pread64(int file, void *buffer, size_t size, off_t offset) {
    return call_when_released(SYS_pread64, file, buffer, size, offset);
}

ssize_t pwrite64(int file, const void *buffer, size_t size, off_t offset) {
    return call_when_released(SYS_pwrite64, file, buffer, size, offset);
}
"""


@contextmanager
def hang_disk(cache_directory: Path, flag_path: Path) -> Iterator[None]:
    flag_path.touch()
    # On any file system, a truncated file misses the page cache, so the node calls pread64.
    for path in cache_directory.rglob("*.blocks"):
        os.truncate(path, 0)
    try:
        yield
    finally:
        flag_path.unlink()


def measure_impairment(
    session: Session,
    name: str,
    fault: Callable[[str], AbstractContextManager[None]],
    requires_ejection: bool = True,
) -> None:
    """Impairs the first node at 60% of the highest rate. Reports the first 5 s, the time after them,
    and a rebuild."""
    cluster, host = session.cluster, session.cluster.query_hosts[0]
    load = {"rate": session.measure_baseline_at(0.6), "skip_recall": True, "ready_count": 1}
    with session.measure_event("rebuild without a fault", after=0, **load) as report:
        usual_seconds = measure_seconds(cluster.run_build)
        report["may_be_slow"] = True
    cluster.wait_until_loaded()
    cluster.wait_until_ready(cluster.query_hosts)
    with fault(host):
        with session.measure_event(f"{name}, first 5 s", after=0, **load) as report:
            time.sleep(EJECTION_SECONDS)
            report["may_be_slow"] = True
            if requires_ejection:
                report["requirements"]["ejection"] = not is_ready(get_role_url("query-node", host))
        report = session.measure_steady_load(duration=2 * session.options.duration, **load)
        session.report_event(name, report | {"max_p99_factor": MAX_BUSY_P99_FACTOR})
        with session.measure_event(f"{name}, rebuild", after=0, **load) as report:
            delay = measure_seconds(cluster.run_build) - usual_seconds
            report |= {"figure": f"commit {delay:+.1f} s", "may_be_slow": True}
            report["requirements"]["commit delay"] = delay <= MAX_COMMIT_DELAY_SECONDS


def measure_slow_node(session: Session) -> None:
    """One node at a third of its speed, at 60% of the highest rate. The others may need it."""
    get_pid = session.cluster.get_query_pid
    measure_impairment(
        session,
        "slow node",
        lambda host: throttle_process(get_pid(host), 1 / 3),
        requires_ejection=False,
    )


def measure_denied_node(session: Session) -> None:
    """One node gets 403 from the store, at 60% of the highest rate."""
    measure_impairment(session, "denied node", session.cluster.deny_query_node)


def measure_hung_disk(session: Session) -> None:
    """The cache disk of one node hangs, at 60% of the highest rate. It needs a C compiler."""
    cluster, hosts = session.cluster, session.cluster.query_hosts
    library_path, flag_path = cluster.directory / "hanging_disk.so", cluster.directory / "hang"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library_path)]
    subprocess.run(command, input=HANGING_DISK_SOURCE, text=True, check=True)
    cluster.stop_query_nodes(hosts)
    with patch.dict(os.environ, LD_PRELOAD=str(library_path), HANG_FLAG_PATH=str(flag_path)):
        cluster.start_query_nodes(hosts[:1], has_disk=True)
    cluster.start_query_nodes(hosts[1:], has_disk=True)
    measure_impairment(
        session, "hung disk", lambda host: hang_disk(cluster.directory / host / "cache", flag_path)
    )
