"""Appends, imports and rebuilds."""

import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from ..fleet.api import FleetError, get_table_url, send_request, wait_until
from ..fleet.load import (
    SMALL_APPEND_COUNT,
    append_during_build,
    append_in_steps,
    append_rows,
    create_table,
    list_generator_flags,
    list_new_ids,
)
from ..fleet.roles import get_role_url
from ..fleet.store import send_store_request
from ..fleet.summary import format_appends
from .capacity import restart_with_disks
from .cluster import IMPORT_PREFIX
from .session import MAX_BUSY_P99_FACTOR, Session

APPEND_PERCENTAGES = [1.5, 20, 100]
UNINDEXED_TABLE = "unindexed"
MAX_SMALL_APPEND_DELAY_MS = 100
REPEATED_REBUILD_COUNT = 4
TIGHT_ROOM_FACTOR = 1.25


def measure_appends(session: Session, name: str = "append", **overrides: Any) -> None:
    """One append each of 1.5%, 20% and 100% of the table."""
    arguments = session.cluster.create_arguments(table=UNINDEXED_TABLE, **overrides)
    create_table(arguments, arguments.table)
    ids = list_new_ids(arguments, session.cluster.describe_table())
    upload_seconds = append_rows(arguments, ids, 0)["seconds"]
    session.measure_baseline()
    for percent in APPEND_PERCENTAGES:
        arguments = session.cluster.create_arguments(append_percent=percent, **overrides)
        table = session.cluster.describe_table()
        with session.measure_event(f"{name} {percent}%") as report:
            append = append_rows(arguments, list_new_ids(arguments, table), table["version"])
            report["figure"] = next(format_appends({"large_append": append}))
            if percent == APPEND_PERCENTAGES[0]:
                report["figure"] += f", {upload_seconds:.1f} s without indexes"
                is_met = append["seconds"] <= 2 * upload_seconds + 3
                report["requirements"]["twice the upload time plus 3 s"] = is_met


def measure_appends_without_workers(session: Session) -> None:
    """The same appends, with no worker."""
    for host in session.cluster.worker_hosts:
        session.cluster.kill_process("worker", host)
    measure_appends(session, "append without workers")


def measure_appends_to_query_node(session: Session) -> None:
    """The same appends, sent to a query node."""
    url = get_role_url("query-node", session.cluster.query_hosts[0])
    measure_appends(session, "append to a query node", url=url)


def measure_imports(session: Session) -> None:
    """One import each of 1.5%, 20% and 100% of the table."""
    cluster = session.cluster
    session.measure_baseline()
    for percent in APPEND_PERCENTAGES:
        arguments = cluster.create_arguments(append_percent=percent)
        ids = list_new_ids(arguments, cluster.describe_table())
        prefix, directory = f"stagedex/{IMPORT_PREFIX}/{ids.start}/", cluster.directory / "import"
        flags = [f"--rows={len(ids)}", f"--first-id={ids.start}", *list_generator_flags(arguments)]
        command = [arguments.bench_executable, "generate", directory, *flags]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        for path in directory.iterdir():
            url = f"{get_role_url('store', arguments.store_hosts[0])}/{prefix}{path.name}"
            send_store_request(url, "--upload-file", str(path))
            path.unlink()
        with session.measure_event(f"import {percent}%"):
            run_import(get_table_url(arguments), f"s3://{prefix}")


def run_import(table_url: str, source: str) -> None:
    build_id = send_request(f"{table_url}/imports", {"source": source})["build_id"]
    url = f"{table_url}/builds/{build_id}"
    wait_until(lambda: send_request(url)["state"] != "running", "the import ends")
    if error := send_request(url)["error"]:
        raise FleetError(f"the import did not commit: {error}")


def measure_saturated_store(session: Session) -> None:
    """30 appends during a rebuild, with a quarter of the store's bandwidth."""
    cluster, table = session.cluster, session.cluster.describe_table()
    tables = [cluster.create_arguments(), cluster.create_arguments(table=UNINDEXED_TABLE)]
    create_table(tables[1], tables[1].table)
    ids = list_new_ids(tables[0], table)
    session.measure_baseline()
    cluster.store.bytes_per_second /= 4
    with session.measure_event("saturated store") as report, ThreadPoolExecutor() as pool:
        series = [pool.submit(append_in_steps, target, ids, table["version"]) for target in tables]
        build = cluster.run_build()
        indexed, unindexed = (
            statistics.median(append["seconds"] for append in appends.result()) * 1000
            for appends in series
        )
        report["figure"] = f"{build}; median append {indexed:.0f} ms, {unindexed:.0f} unindexed"
        report["requirements"]["append delay"] = indexed <= unindexed + MAX_SMALL_APPEND_DELAY_MS


def measure_slow_store(session: Session) -> None:
    """One-row appends, with 400 ms and then 2 s of store latency."""
    cluster = session.cluster
    session.measure_baseline()
    for seconds in (0.4, 2):
        table = cluster.describe_table()
        ids = range(table["row_count"], table["row_count"] + SMALL_APPEND_COUNT)
        with session.measure_event(f"store latency {seconds} s") as report:
            cluster.store.latency_seconds = seconds
            appends = append_in_steps(cluster.create_arguments(), ids, table["version"])
            report["figure"] = next(format_appends({"small_appends": appends}))


def measure_rebuild(
    session: Session, name: str, max_p99_factor: float | None = None, **overrides: Any
) -> None:
    """`overrides` apply to the queries and to the build."""
    cluster = session.cluster
    version = cluster.describe_table()["version"]
    with session.measure_event(name, **overrides) as report, ThreadPoolExecutor() as pool:
        appends = pool.submit(append_during_build, cluster.create_arguments(), version)
        report |= {"figure": cluster.run_build(**overrides), "max_p99_factor": max_p99_factor}
        appends.result()


def measure_busy_rebuild(session: Session, name: str = "busy rebuild", **overrides: Any) -> None:
    """A rebuild with 1.5% appended, at 70% of the highest rate."""
    rate = session.measure_baseline_at(0.7)
    name = f"{name} at {rate} queries a second"
    measure_rebuild(session, name, MAX_BUSY_P99_FACTOR, rate=rate, skip_recall=True, **overrides)


def measure_busy_resharding(session: Session) -> None:
    """The same, and the shard count doubles."""
    measure_busy_rebuild(session, "resharding", shard_count=2 * session.options.shard_count)


def measure_busy_rebuild_on_disk(session: Session) -> None:
    """The same, on nodes with `--cache-dir` and memory for 1.25 times their resident files."""
    cluster = session.cluster
    cluster.restart_tier(has_disk=True)
    cluster.wait_until_ready(cluster.query_hosts)
    cluster.wait_until_loaded()
    sizes = [cluster.read_metric(host, "cache_memory_bytes") or 0 for host in cluster.query_hosts]
    limit = restart_with_disks(session, int(TIGHT_ROOM_FACTOR * max(sizes)))
    measure_busy_rebuild(session, f"rebuild on disk ({limit})")


def measure_busy_rebuild_without_room(session: Session) -> None:
    """The same, on nodes without a disk that together have room for 1.25 times the indexes.
    The queries end if the build has waited for them for --duration, and it must then commit."""
    cluster = session.cluster
    cache_bytes = TIGHT_ROOM_FACTOR * cluster.get_index_bytes() / len(cluster.query_hosts)
    cluster.restart_tier(f"--cache-size={int(cache_bytes)}")
    rate, version = session.measure_baseline_at(0.7), cluster.describe_table()["version"]
    name, arguments = f"rebuild without room at {rate} queries a second", cluster.create_arguments()

    def has_wait_reason() -> bool:
        builds = send_request(f"{get_table_url(arguments)}/builds")["builds"]
        return any(build["wait_reason"] for build in builds)

    with ThreadPoolExecutor() as pool:
        with session.measure_event(name, rate=rate, skip_recall=True) as report:
            appends = pool.submit(append_during_build, arguments, version)
            build = pool.submit(cluster.run_build)
            wait_until(lambda: build.done() or has_wait_reason(), "the build ends or waits")
            wait([build], session.options.duration)
            appends.result()
            figure = build.result() if build.done() else "the build waits"
            report |= {"figure": figure, "max_p99_factor": MAX_BUSY_P99_FACTOR}
        print(f"after the queries: {build.result()}", flush=True)


def measure_rebuilds(session: Session) -> None:
    """A rebuild with 1.5% appended, on nodes that are two thirds full."""
    cluster = session.cluster
    cluster.restart_tier(f"--cache-size={int(1.5 * cluster.get_index_bytes())}")
    # Only a build adapts the number of shards to the nodes' size.
    cluster.run_build()
    session.measure_baseline()
    measure_rebuild(session, "rebuild, two thirds full")


def measure_repeated_rebuilds(session: Session) -> None:
    """Rebuilds in a row, whose replaced indexes fill the caches."""
    session.cluster.restart_tier(f"--cache-size={4 * session.cluster.get_index_bytes()}")
    session.measure_baseline()
    for number in range(1, REPEATED_REBUILD_COUNT + 1):
        measure_rebuild(session, f"rebuild {number}", after=3 * session.options.after)
