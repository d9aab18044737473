"""Times the synchronous and the asyncio client on one cluster, alternately.

Run it with `PYTHONPATH=python/src:python/tests`. The cluster and its store are in `TMPDIR`.
"""

import argparse
import asyncio
import json
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import stagedex
from harness import API_KEY, create_products, start_cluster

ROW_COUNT = 100_000
DIMENSION = 64
CONCURRENCY = 64


@dataclass(frozen=True)
class Workload:
    name: str
    # Takes a table of either client and the number of the call. Its result may be awaitable.
    call: Callable[[Any, int], Any]
    call_count: int
    concurrency: int = 1
    table_name: str = "products"


def query_by_key(table: Any, index: int) -> Any:
    return table.search().where("id = ?", index).select("title").to_list()


def query_all_rows(table: Any, index: int) -> Any:
    return table.search().select("title", "embedding").limit(ROW_COUNT).to_arrow()


def create_workloads() -> list[Workload]:
    rows = create_products(0, ROW_COUNT, DIMENSION)
    dicts = rows.slice(0, 10).to_pylist()
    return [
        Workload("one query", query_by_key, 2000),
        Workload(f"{CONCURRENCY} concurrent queries", query_by_key, 6400, CONCURRENCY),
        Workload("query of all rows", query_all_rows, 10),
        Workload("append of 10 dicts", lambda table, _: table.add(dicts), 100, table_name="log"),
        Workload("append of all rows", lambda table, _: table.add(rows), 3, table_name="log"),
    ]


def run_synchronous(urls: list[str], workload: Workload) -> None:
    def run_calls(first_index: int) -> None:
        for index in range(first_index, workload.call_count, workload.concurrency):
            workload.call(table, index)

    with stagedex.connect(urls, api_key=API_KEY) as connection:
        table = connection.open_table(workload.table_name)
        with ThreadPoolExecutor(workload.concurrency) as executor:
            list(executor.map(run_calls, range(workload.concurrency)))


def run_asyncio(urls: list[str], workload: Workload) -> None:
    async def run_calls(call: Callable[[int], Awaitable[object]], first_index: int) -> None:
        for index in range(first_index, workload.call_count, workload.concurrency):
            await call(index)

    async def run_tasks() -> None:
        async with stagedex.connect_async(urls, api_key=API_KEY) as connection:
            table = await connection.open_table(workload.table_name)
            async with asyncio.TaskGroup() as tasks:
                for first_index in range(workload.concurrency):
                    tasks.create_task(run_calls(lambda it: workload.call(table, it), first_index))

    asyncio.run(run_tasks())


Runner = Callable[[list[str], Workload], None]


def compare_clients(runners: dict[str, Runner], round_count: int) -> None:
    """Print each round's elapsed time and client CPU time, divided by the number of calls."""
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), sizes=["--workers=1", "--memory-limit=4GiB"]) as cluster,
    ):
        connection = cluster.connect()
        connection.create_table("log", auto_index=False)
        table = connection.create_table("products")
        table.add(create_products(0, ROW_COUNT, DIMENSION))
        table.create_index(stagedex.ScalarIndex("id")).wait()
        assert query_by_key(table, 7) == [{"id": 7, "title": "word7 item7"}]
        assert query_all_rows(table, 0).num_rows == ROW_COUNT
        for workload in create_workloads():
            samples: dict[str, list[tuple[float, float]]] = {name: [] for name in runners}
            for _ in range(round_count):
                for name, run_workload in runners.items():
                    start_time, start_cpu_time = time.perf_counter(), time.process_time()
                    run_workload(cluster.list_urls(), workload)
                    durations = (
                        time.perf_counter() - start_time,
                        time.process_time() - start_cpu_time,
                    )
                    samples[name].append(durations)
            for name, rounds in samples.items():
                elapsed_ms, cpu_ms = (
                    [round(1000 * seconds / workload.call_count, 3) for seconds in column]
                    for column in zip(*rounds, strict=True)
                )
                result = {"workload": workload.name, "client": name}
                print(json.dumps(result | {"elapsed_ms": elapsed_ms, "cpu_ms": cpu_ms}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-count", type=int, default=5)
    runners: dict[str, Runner] = {"synchronous": run_synchronous, "asyncio": run_asyncio}
    compare_clients(runners, parser.parse_args().round_count)
