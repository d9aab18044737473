"""Events that take capacity from a loaded tier, or add load to it."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from ..fleet.load import send_rows
from ..fleet.queries import run_query_load
from .session import Session, get_phase

MAX_P99_MS = 250
WRITER_COUNT, WRITE_ROW_COUNT = 4, 10


def measure_zone_loss(session: Session) -> None:
    """One of three zones of two nodes each is killed, at 40% of the highest rate."""
    cluster, rate = session.cluster, session.measure_baseline_at(0.4)
    zone_count = session.options.zones
    # Without zones, the worst case is the loss of a shard's two owners, which have equal shares.
    by_share = sorted(cluster.query_hosts, key=lambda it: cluster.count_share_bytes(it, "loaded"))
    hosts = cluster.query_hosts[::zone_count] if zone_count else by_share[:2]
    with run_query_load(
        cluster.create_arguments(rate=rate, duration=0, skip_recall=True)
    ) as report:
        time.sleep(1)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda host: cluster.kill_process("query-node", host), hosts))
        time.sleep(2 * session.options.duration)
    # A connection to a killed node is the load balancer's failure, so it is only reported.
    phase, prefixes = report["measurements"][-1], [f"{it.partition(':')[0]}:" for it in hosts]
    lost_count = sum(
        error["count"]
        for error in phase["errors"]
        if not error["status"] and error["body"].startswith(tuple(prefixes))
    )
    phase["failed_count"] -= lost_count
    report["figure"] = f"{lost_count} sent to killed nodes"
    requirements = {"worst second": get_phase(report)["worst_second_p99_ms"] < MAX_P99_MS}
    session.report_event("zone loss", report | {"may_be_slow": True, "requirements": requirements})


def measure_spike(session: Session) -> None:
    """150% of the highest rate."""
    capacity, duration = 2 * session.measure_baseline_at(0.5), 2 * session.options.duration
    report = session.measure_steady_load(
        rate=int(1.5 * capacity), duration=duration, skip_recall=True
    )
    phase = report["measurements"][-1]
    goodput = (phase["query_count"] - phase["failed_count"]) / duration / capacity
    report["requirements"] |= {"goodput": goodput >= 0.9, "p99": phase["p99_ms"] < MAX_P99_MS}
    report["figure"] = f"goodput {goodput:.0%} of {capacity}, {phase['refused_count']} refused"
    # Refusals are the expected result of this event.
    phase["failed_count"] -= phase["refused_count"]
    phase["errors"] = [error for error in phase["errors"] if error["status"] != 429]
    session.report_event("spike", report | {"may_be_slow": True})


def measure_writes_without_workers(session: Session) -> None:
    """Appends of 10 rows from 4 clients, with no worker, at 50% of the highest rate."""
    cluster, rate = session.cluster, session.measure_baseline_at(0.5)
    for host in cluster.worker_hosts:
        cluster.kill_process("worker", host)
    first_ids, stop_event = count(session.options.rows, WRITE_ROW_COUNT), threading.Event()
    start_version = cluster.describe_table()["version"]

    def repeat_appends() -> None:
        while not stop_event.is_set():
            first_id = next(first_ids)
            send_rows(cluster.create_arguments(), range(first_id, first_id + WRITE_ROW_COUNT))

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        try:
            with session.measure_event(
                "writes without workers", rate=rate, after=0, skip_recall=True
            ) as report:
                writers = [pool.submit(repeat_appends) for _ in range(WRITER_COUNT)]
                time.sleep(6 * session.options.duration)
                write_count = cluster.describe_table()["version"] - start_version
                report |= {"figure": f"{write_count} writes", "may_be_slow": True}
        finally:
            stop_event.set()
            # Its merges release the writes that are waiting.
            cluster.start_process("worker", cluster.worker_hosts[0])
    for writer in writers:
        writer.result()
