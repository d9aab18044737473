"""Time every feature through Python, the command line and plain HTTP, on a small and a large table.

`make bench-interfaces` runs it. The cluster and its store are in `TMPDIR`.
"""

import argparse
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from operator import methodcaller
from pathlib import Path
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import stagedex
from harness import Cluster, start_cluster
from interfaces import INDEXES, CommandInterface, HttpInterface, PythonInterface, RowCounter

SMALL_ROW_COUNT = 100
MAX_LIMIT = 100_000
IMPORT_PREFIX = "s3://stagedex/incoming"


@dataclass
class Case:
    name: str
    # Through Python, the command line and HTTP; `None` where an interface lacks the feature.
    operations: list[Callable[[], RowCounter] | None]
    expected_row_count: int
    # The version that the table is restored to before each operation.
    base_version: int | None = None


def write_inputs(cluster: Cluster, rows: pa.Table, name: str) -> dict[str, Path]:
    """Write `rows` in each format, and as an object below `IMPORT_PREFIX`."""
    paths = {kind: cluster.directory / f"{name}.{kind}" for kind in ["parquet", "arrows", "jsonl"]}
    pq.write_table(rows, paths["parquet"], row_group_size=1 << 16)
    with pa.ipc.new_stream(paths["arrows"], rows.schema) as writer:
        writer.write_table(rows, max_chunksize=8192)
    pl.DataFrame(rows).write_ndjson(paths["jsonl"])
    object_path = f"{IMPORT_PREFIX.removeprefix('s3://')}/{name}.parquet"
    with cluster.open_store().open_output_stream(object_path) as stream:
        stream.write(paths["parquet"].read_bytes())
    return paths


def create_cases(cluster: Cluster, table: stagedex.Table, rows: pa.Table) -> Iterator[Case]:
    """Each case must run before the next is created, since it leaves that one's base version."""
    row_count, url = len(rows), cluster.list_urls()[0]
    paths = write_inputs(cluster, rows, table.name)
    python = PythonInterface(table)
    interfaces = [python, CommandInterface(table, url), HttpInterface(table, url)]

    def bind_method(name: str, *arguments: Any) -> list[Callable[[], RowCounter] | None]:
        return [partial(methodcaller(name, *arguments), interface) for interface in interfaces]

    for name, kind in [("Append Parquet", "parquet"), ("Append Arrow", "arrows")]:
        yield Case(name, bind_method("write_file", "append", paths[kind]), row_count, 1)
    operations = bind_method("write_file", "append", paths["jsonl"])
    yield Case("Append JSON Lines", [None, *operations[1:]], row_count, 1)
    for name, convert_rows in [
        ("Append dicts", rows.to_pylist),
        ("Append pandas", rows.to_pandas),
        ("Append polars", partial(pl.DataFrame, rows)),
    ]:
        yield Case(name, [partial(python.add_rows, convert_rows()), None, None], row_count, 1)
    source = f"{IMPORT_PREFIX}/{table.name}.parquet"
    yield Case("Import", bind_method("import_objects", source), row_count, 1)

    version, half_count = table.describe()["version"], row_count // 2
    yield Case(
        "Upsert all", bind_method("write_file", "upsert", paths["arrows"]), row_count, version
    )
    yield Case("Delete half", bind_method("delete_rows", f"id < {half_count}"), half_count, version)
    yield Case("Build", bind_method("build_indexes"), row_count, version)
    yield Case("Verify", bind_method("verify_table"), row_count)

    def create_write_case(name: str, expected_count: int, method: str, *arguments: Any) -> Case:
        operations = bind_method(method, *arguments)
        return Case(name, operations, expected_count, table.describe()["version"])

    tags = pc.list_slice(pc.utf8_split_whitespace(rows["body"]), 0, 3)
    tag_rows = pa.table({"id": rows["id"], "tags": tags})
    path = write_inputs(cluster, tag_rows, "tags")["arrows"]
    yield create_write_case("Add a column", row_count, "add_column", "tags", "List(Utf8)")
    yield create_write_case("Update all", row_count, "write_file", "update", path)
    table.create_index(*INDEXES, stagedex.ScalarIndex("tags")).wait()
    table.create_index(stagedex.TextIndex("tags")).wait()
    version = table.describe()["version"]
    path = write_inputs(cluster, tag_rows.slice(1, 1), "tags")["arrows"]
    yield create_write_case("Update one", 1, "write_file", "update", path)
    yield create_write_case("Delete one", 1, "delete_rows", "id = 2")
    row_count -= 1
    yield create_write_case("Drop an index", row_count, "drop_index", "tags_text")
    yield create_write_case("Restore indexes", row_count, "restore_indexes", version)
    yield create_write_case("Purge", row_count, "purge_rows")
    purged_version = table.describe()["version"]
    yield create_write_case("Restore across a purge", row_count, "restore_indexes", version)
    table.restore(purged_version)

    vector, text = rows["embedding"][0].as_py(), rows["body"][0].as_py()
    words = " ".join(text.split()[:3])
    wide_fields = {"vector": vector, "columns": ["title", "embedding"], "limit": MAX_LIMIT}
    queries: list[tuple[str, dict[str, Any]]] = [
        ("Vector", {"vector": vector}),
        ("Filtered vector", {"vector": vector, "filter": "category < 3"}),
        ("Exhaustive", {"vector": vector, "exhaustive": True}),
        ("Text", {"text": words}),
        ("Phrase", {"phrase": words}),
        ("Hybrid", {"vector": vector, "text": words}),
        ("Filter", {"filter": "category < 3"}),
        ("Get one", {"filter": "id = 3"}),
        (
            "Vector, list filter",
            {"vector": vector, "filter": f"array_has_any(tags, {words.split()})"},
        ),
        ("Text of a list", {"text": words, "text_index": "tags_text"}),
        ("Vector, offset 80", {"vector": vector, "offset": 80}),
        ("100,000 by key", {"limit": MAX_LIMIT}),
        ("100,000 by text", {"text": text, "limit": MAX_LIMIT}),
        ("100,000 vectors", wide_fields),
    ]
    for name, fields in queries:
        fields = {"columns": ["title"], **fields}
        # This first query also fills the cache.
        expected_row_count = python.run_query(fields, False)()
        if expected_row_count == 0:
            raise RuntimeError(f"query {name!r} matches no row")
        yield Case(name, bind_method("run_query", fields, False), expected_row_count)
    operations = bind_method("run_query", wide_fields, True)
    yield Case("As dicts, text, Arrow", operations, min(row_count, MAX_LIMIT))


def time_case(case: Case, table: stagedex.Table, min_seconds: float) -> list[str]:
    """Run the operations in turn for `min_seconds`, and return their medians in milliseconds."""
    durations: list[list[float]] = [[] for _ in case.operations]
    deadline = time.monotonic() + min_seconds
    while not any(durations) or time.monotonic() < deadline:
        for operation, values in zip(case.operations, durations, strict=True):
            if operation is None:
                continue
            if case.base_version is not None:
                table.restore(case.base_version)
            start_time = time.perf_counter()
            count_rows = operation()
            values.append(1000 * (time.perf_counter() - start_time))
            if (row_count := count_rows()) != case.expected_row_count:
                raise RuntimeError(f"{case.name}: {row_count} rows, not {case.expected_row_count}")
    medians = [statistics.median(values) if values else None for values in durations]
    return ["" if ms is None else f"{ms:.{1 if ms < 10 else 0}f}" for ms in medians]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=200_000, help="of the large table")
    parser.add_argument("--min-seconds", type=float, default=0.3, help="for repeating each case")
    arguments = parser.parse_args()
    cells: dict[str, list[str]] = defaultdict(list)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), f"--import-prefixes={IMPORT_PREFIX}", sizes=()) as cluster,
    ):
        flags = [f"--rows={arguments.row_count}", "--dimension=64"]
        cluster.run_command("generate", f"{directory}/rows", *flags)
        all_rows = pq.read_table(sorted(Path(directory).glob("rows/*.parquet")))
        for rows in [all_rows.slice(0, SMALL_ROW_COUNT), all_rows]:
            table = cluster.connect().create_table(f"rows-{len(rows)}", auto_index=False)
            for case in create_cases(cluster, table, rows):
                cells[case.name] += time_case(case, table, arguments.min_seconds)
    print(f"| ms | Python, {SMALL_ROW_COUNT} rows | CLI | HTTP ", end="")
    print(f"| Python, {len(all_rows):,} rows | CLI | HTTP |\n| --- |{' --: |' * 6}")
    for name, values in cells.items():
        print(f"| {name} | {' | '.join(values)} |")


if __name__ == "__main__":
    main()
