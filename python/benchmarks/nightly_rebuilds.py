"""Ages a table by nights of writes and rebuilds under queries, and compares it with a fresh one.

It also searches the store's files for the bytes of rows that were deleted 16 nights before the end.
Run it with `PYTHONPATH=python/src:python/tests`. The cluster and its store are in `TMPDIR`.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import stagedex
from harness import Cluster, fetch_text, start_cluster, wait_until
from random_rows import CATEGORY_COUNT, DIMENSION, INDEXES, format_keys, generate_rows

WRITES_PER_NIGHT = 4
ERASURE_NIGHT_COUNT = 16
ERASED_ROW_COUNT = 8
QUERY_ROUND_COUNT = 150
UPSERT_COUNT = 20
REPEAT_COUNT = 5
PAGE_ROW_COUNT = 100_000
COLUMNS = ("title", "category", "embedding")


class AgedTable:
    """A table, and which of its row numbers are expected to be live."""

    def __init__(self, connection: stagedex.Connection, row_count: int) -> None:
        self.random = np.random.default_rng(0)
        self.table = connection.create_table("aged")
        self.table.add(generate_rows(self.random, np.arange(row_count)))
        self.table.create_index(*INDEXES).wait(progress=False)
        self.is_live = np.ones(row_count, bool)
        self.erased_numbers = np.array([], int)
        self.write_row_count = row_count // 1000

    def write_night(self) -> None:
        """Append, upsert and delete 0.4% of the initial row count each."""
        count = self.write_row_count
        for _ in range(WRITES_PER_NIGHT):
            self.table.add(generate_rows(self.random, np.arange(count) + len(self.is_live)))
            self.is_live = np.append(self.is_live, np.ones(count, bool))
            numbers = self.random.integers(len(self.is_live), size=count)
            numbers = np.setdiff1d(numbers, self.erased_numbers)
            self.table.upsert(generate_rows(self.random, numbers))
            self.is_live[numbers] = True
            self.delete_rows(self.random.integers(len(self.is_live), size=count))

    def delete_rows(self, numbers: np.ndarray) -> None:
        self.table.delete("id IN ?", format_keys(numbers).to_pylist())
        self.is_live[numbers] = False

    def erase_rows(self) -> list[tuple[str, bytes]]:
        """Delete some rows permanently, and return their keys and vectors as stored."""
        self.erased_numbers = self.random.choice(np.flatnonzero(self.is_live), ERASED_ROW_COUNT)
        query = self.table.search().where("id IN ?", format_keys(self.erased_numbers).to_pylist())
        rows = query.select("embedding").to_list()
        self.delete_rows(self.erased_numbers)
        vectors = [("vector", np.array(row["embedding"], np.float32).tobytes()) for row in rows]
        return vectors + [("key", row["id"].encode()) for row in rows]

    def run_nights(self, night_count: int) -> None:
        for _ in range(night_count):
            self.write_night()
            self.table.rebuild_indexes().wait(progress=False)

    def read_rows(self) -> pa.Table:
        """Return all rows in random order, and check that their keys are the expected ones."""
        query = self.table.search().select(*COLUMNS).limit(PAGE_ROW_COUNT)
        pages = [query.to_arrow()]
        while len(pages[-1]) == PAGE_ROW_COUNT:
            pages.append(query.where("id > ?", pages[-1]["id"][-1].as_py()).to_arrow())
        rows = pa.concat_tables(pages)
        expected_keys = format_keys(np.flatnonzero(self.is_live)).to_pylist()
        assert rows["id"].to_pylist() == sorted(expected_keys)
        return rows.take(self.random.permutation(len(rows)))


def run_queries(random: np.random.Generator, table: stagedex.Table) -> None:
    vector = random.standard_normal(DIMENSION).tolist()
    for query in [
        table.search(vector),
        table.search(vector).where("category = ?", int(random.integers(CATEGORY_COUNT))),
        table.search(f"w1 w{random.integers(1000)}").select("title"),
    ]:
        assert len(query.to_arrow()) == 10


def run_nights_under_queries(cluster: Cluster, aged: AgedTable, night_count: int) -> None:
    table = cluster.connect(retry_timeout=0).open_table(aged.table.name)
    random, round_count, start_time = np.random.default_rng(night_count), 0, time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        nights = executor.submit(aged.run_nights, night_count)
        while not nights.done():
            run_queries(random, table)
            round_count += 1
            time.sleep(0.02)
        nights.result()
    seconds = time.monotonic() - start_time
    print(f"{night_count} nights in {seconds:.0f} s, with {3 * round_count} queries", flush=True)


def count_stored_copies(cluster: Cluster, patterns: list[tuple[str, bytes]]) -> dict[str, int]:
    """Count the pairs of a pattern and a file of the store that contains it, by kind of pattern."""
    counts = Counter({kind: 0 for kind, _ in patterns})
    for path in filter(Path.is_file, (cluster.directory / "store").rglob("*")):
        # Cleanup runs meanwhile.
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes()
            counts.update(kind for kind, pattern in patterns if pattern in content)
    return dict(counts)


def sweep_old_versions(cluster: Cluster, table: stagedex.Table) -> None:
    wait_until(lambda: len(table.list_versions()) == 1)
    cluster.run_command("cleanup")


def measure_table(cluster: Cluster, table: stagedex.Table, rows: pa.Table) -> dict[str, float]:
    """Rebuild and query `table`, and then upsert each of `rows`."""
    usage_url, random = cluster.list_urls()[0] + "/metrics.json", np.random.default_rng(0)
    start_time = time.monotonic()
    stages = table.rebuild_indexes().wait(progress=False)["stages"]
    rebuild_ms = (time.monotonic() - start_time) * 1000
    files = table.list_files()
    start_cpu_seconds = json.loads(fetch_text(usage_url))["cpu_seconds"]
    for _ in range(QUERY_ROUND_COUNT):
        run_queries(random, table)
    cpu_seconds = json.loads(fetch_text(usage_url))["cpu_seconds"] - start_cpu_seconds
    upsert_times_ms = []
    for index in range(len(rows)):
        start_time = time.monotonic()
        table.upsert(rows.slice(index, 1))
        upsert_times_ms.append((time.monotonic() - start_time) * 1000)
    return {
        "MB": sum(file["size_bytes"] for file in files) / 1e6,
        "data files": sum(file["kind"] == "data" for file in files),
        "query CPU ms": cpu_seconds * 1000 / (3 * QUERY_ROUND_COUNT),
        "first upsert ms": upsert_times_ms[0],
        "median upsert ms": statistics.median(upsert_times_ms),
        "rebuild ms": rebuild_ms,
        "task ms": sum(stage["task_time_ms"] for stage in stages),
        "index task ms": sum(s["task_time_ms"] for s in stages if s["name"] != "compact"),
    }


def compare_tables(cluster: Cluster, aged: AgedTable) -> None:
    connection = cluster.connect()
    results: dict[str, list[dict[str, float]]] = {"aged": [], "fresh": []}
    for repeat in range(REPEAT_COUNT):
        aged.write_night()
        rows = aged.read_rows()
        fresh = connection.create_table(f"fresh-{repeat}")
        fresh.add(rows)
        fresh.create_index(*INDEXES).wait(progress=False)
        for name, table in (("aged", aged.table), ("fresh", fresh)):
            results[name].append(measure_table(cluster, table, rows.slice(0, UPSERT_COUNT)))
        connection.drop_table(fresh.name)
    print(f"| {aged.is_live.sum():,} rows | Aged | Fresh | Ratio of medians |")
    for figure in results["aged"][0]:
        old, new = ([run[figure] for run in runs] for runs in results.values())
        cells = [", ".join(f"{value:.5g}" for value in values) for values in (old, new)]
        ratio = statistics.median(old) / statistics.median(new)
        print(f"| {figure} | {' | '.join(cells)} | {ratio:.2f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--rows", type=int, default=100_000, help="before the first night")
    arguments = parser.parse_args()
    flags = ["--version-retention=0s", "--pin-ttl=10s", "--cleanup-interval=5s"]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *flags, sizes=()) as cluster,
    ):
        aged = AgedTable(cluster.connect(), arguments.rows)
        run_nights_under_queries(cluster, aged, max(0, arguments.nights - ERASURE_NIGHT_COUNT))
        patterns = aged.erase_rows()
        sweep_old_versions(cluster, aged.table)
        print("Copies of deleted rows:", count_stored_copies(cluster, patterns))
        run_nights_under_queries(cluster, aged, ERASURE_NIGHT_COUNT)
        sweep_old_versions(cluster, aged.table)
        print("Copies of deleted rows:", count_stored_copies(cluster, patterns), flush=True)
        compare_tables(cluster, aged)
        assert aged.table.verify()["ok"]


if __name__ == "__main__":
    main()
