"""Counts the store reads of get, upsert, update and delete of one random string key.

Run it with `PYTHONPATH=python/src:python/tests`. The cluster and its store are in `TMPDIR`.
"""

import argparse
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import stagedex
from harness import Cluster, fetch_text, start_cluster, wait_until
from random_rows import format_keys, generate_rows

BATCH_ROW_COUNT = 250_000
ROUND_COUNT = 50
INDEXES = (stagedex.TextIndex("title"), stagedex.ScalarIndex("category"))


def read_counters(cluster: Cluster) -> np.ndarray:
    """Return the GETs and their bytes, of the query node and the leader together."""
    urls = cluster.list_urls() + cluster.list_urls("coordinator")
    usages = [json.loads(fetch_text(f"{url}/metrics.json"))["store"] for url in urls]
    return np.array([sum(usage[name] for usage in usages) for name in ("get_count", "read_bytes")])


def is_idle(cluster: Cluster) -> bool:
    """Whether the query node has stopped loading the table."""
    start_bytes = read_counters(cluster)[1]
    time.sleep(1)
    return bool(read_counters(cluster)[1] - start_bytes < 100_000)


def create_operations(table: stagedex.Table) -> dict[str, Callable[[str], int]]:
    """Each operation takes an existing key, and returns the number of rows that it found."""
    query, values = table.search().select("title", "category"), {"title": "w1", "category": 1}
    return {
        "get": lambda key: len(query.where("id = ?", key).to_arrow()),
        "range": lambda key: len(query.where("id >= ? AND id < ?", key, key + "0").to_arrow()),
        "upsert": lambda key: table.upsert([{"id": key, **values}])["row_count"],
        "update": lambda key: table.update([{"id": key, "category": 2}])["row_count"],
        "delete": lambda key: table.delete("id = ?", key)["row_count"],
    }


def measure_operations(
    cluster: Cluster, table: stagedex.Table, keys: list[str], names: list[str]
) -> None:
    """Consumes `keys`. The counts include polls, the commit, and the loading of the new version."""
    operations = {name: create_operations(table)[name] for name in names}
    samples: dict[str, list[list[float]]] = {name: [] for name in operations}
    expected_row_count = table.count_rows() - ROUND_COUNT * ("delete" in names)
    for _ in range(ROUND_COUNT):
        for name, run_operation in operations.items():
            start_counters, start_time = read_counters(cluster), time.perf_counter()
            assert run_operation(keys.pop()) == 1
            milliseconds = (time.perf_counter() - start_time) * 1000
            get_count, read_bytes = read_counters(cluster) - start_counters
            samples[name].append([get_count, read_bytes / 1e6, milliseconds])
    assert table.count_rows() == expected_row_count
    print("| First; median; maximum | Reads | MB | ms |")
    for name, rows in samples.items():
        columns = zip(*rows, strict=True)
        cells = [f"{it[0]:.4g}; {statistics.median(it):.4g}; {max(it):.4g}" for it in columns]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=500_000)
    parser.add_argument("--cache-size", default="8GiB", help="a small one makes queries cold")
    names = ["get", "range", "upsert", "update", "delete"]
    parser.add_argument("--operations", nargs="+", choices=names, default=names)
    arguments = parser.parse_args()
    row_count, random = arguments.rows, np.random.default_rng(0)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), sizes=[f"--cache-size={arguments.cache_size}"]) as cluster,
    ):
        table = cluster.connect().create_table("keys")
        batches = np.array_split(np.arange(row_count), -(-row_count // BATCH_ROW_COUNT))
        parts = [generate_rows(random, numbers).drop_columns("embedding") for numbers in batches]
        table.add(pa.concat_tables(parts))
        parts.clear()
        keys = format_keys(random.choice(row_count, 10 * ROUND_COUNT, replace=False)).to_pylist()
        for name in ["first build", "rebuild that compacts"]:
            stages = table.create_index(*INDEXES).wait(progress=False)["stages"]
            print({stage["name"]: (stage["start_ms"], stage["end_ms"]) for stage in stages})
            table.search("w1").to_arrow()
            wait_until(lambda: is_idle(cluster))
            print(f"{row_count:,} rows, after the {name}")
            measure_operations(cluster, table, keys, arguments.operations)


if __name__ == "__main__":
    main()
