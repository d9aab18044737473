"""Runs the one-machine benchmarks at a tiny size."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from harness import API_KEY, BENCH_EXECUTABLE, EXECUTABLE, REPOSITORY, start_cluster


def run_benchmark(arguments: str) -> str:
    return subprocess.check_output([BENCH_EXECUTABLE, *arguments.split()], text=True)


def test_query_benchmark_leaves_other_tables_unchanged(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, cluster.connect() as connection:
        table = connection.create_table("products", auto_index=False)
        table.add([{"id": 1}])
        expected = table.describe()
        run_benchmark(
            f"queries --url {cluster.list_urls()[0]} --api-key {API_KEY} --rows 2000 --rate 20"
            " --duration 200ms --recall-queries 0 steady"
        )
        assert table.describe() == expected
        assert connection.open_table("stagedex_benchmark").count_rows() == 2000


def test_coordinator_benchmark_commits_and_sweeps_a_synthetic_table() -> None:
    report = json.loads(run_benchmark("coordinator --rows 20000000 --workers 20 --json"))
    counts = {phase["phase"]: phase["count"] for phase in report["phases"]}
    assert counts["sweep objects"] > 100


def test_operations_benchmark_runs_every_operation() -> None:
    assert "upsert scattered keys" in run_benchmark("operations --rows 1000")


def run_event(output_directory: Path, arguments: str) -> list[dict[str, Any]]:
    """Returns the report of each case's queries."""
    command = [
        *(sys.executable, "-m", "benchmarks.events", f"--output-directory={output_directory}"),
        *(f"--executable={EXECUTABLE}", f"--bench-executable={BENCH_EXECUTABLE}"),
        *("--rate=50", "--after=0.5", "--workers=1", *arguments.split()),
    ]
    subprocess.run(command, cwd=REPOSITORY, check=True)
    lines = (output_directory / "results.jsonl").read_text().splitlines()
    return [json.loads(line)["queries"] for line in lines]


def test_no_query_fails_in_the_append_events(tmp_path: Path) -> None:
    flags = "--rows=5000 --duration=0.5 --query-nodes=2 --threads=1"
    reports = run_event(tmp_path, f"appends-without-workers {flags}")
    assert len(reports) == 3
    for report in reports:
        (phase,) = report["measurements"]
        assert phase["failed_count"] == 0 < phase["query_count"]


def test_large_responses_stay_within_the_memory_limit_of_a_query_node(tmp_path: Path) -> None:
    flags = "--rows=100000 --query-nodes=1 --threads=2 --query-node-flags=--memory-limit=700MiB"
    reports = run_event(tmp_path, f"stalled-clients --duration=2 {flags}")
    assert 0 < reports[-1]["peak_memory_bytes"][0] <= 700 << 20
