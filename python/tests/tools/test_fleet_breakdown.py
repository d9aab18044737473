"""`benchmarks.fleet breakdown` on records whose tables can be computed by hand."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness import REPOSITORY

SUBMISSION_TIME = 1000


def create_attempt(worker: int, start: float, end: float, cpu: float = 4, **fields) -> dict:
    """Its thread waits for reads whenever it does not compute."""
    waits = dict.fromkeys(("memory_wait_us", "thread_wait_us", "write_wait_us"), 0)
    return {
        "worker": str(worker),
        "stage": "shuffle",
        "task_id": f"task-{worker}",
        "is_catch_up": False,
        "start_ms": start * 1000,
        "end_ms": end * 1000,
        "outcome": "accepted",
        "times": {"cpu_us": cpu * 1e6, "read_wait_us": (end - start - cpu) * 1e6, **waits},
    } | fields


def create_sample(end: float, user: float, idle: float) -> dict:
    zeros = ("iowait_cores", "received_mb", "sent_mb", "disk_read_mb", "disk_written_mb")
    return dict.fromkeys(zeros, 0) | {
        "host": "worker",
        "unix_time": SUBMISSION_TIME + end,
        "seconds": 10,
        "worker_cores": user,
        "worker_user_cores": user - 0.1,
        "user_cores": user,
        "system_cores": 0.9 - user - idle,
        "stolen_cores": 0.1,
        "idle_cores": idle,
    }


def print_breakdown(directory: Path, last_attempts: list[dict]) -> list[str]:
    """Workers 1 to 9 end their only task after 5 to 9 s, and `last_attempts` follow."""
    attempts = [create_attempt(worker, 0, max(worker, 5)) for worker in range(1, 10)]
    buckets = {
        "4": {"count": 99, "compute": 0.297, "transit": 0.099},
        "128": {"count": 1, "queue": 0.1},
    }
    samples = [{"unix_time": SUBMISSION_TIME + 1, "unloaded_mb": {}, "buckets": buckets}]
    load = {"name": "event", "p50_ms": 5, "p99_ms": 101, "seconds": [], "tier_samples": samples}
    result = {
        "row_count": 10_000_000,
        "estimate": {"thread_count": 10},
        "unix_time": SUBMISSION_TIME,
        "seconds": 30,
        "timeline": {"attempts": attempts + last_attempts},
        "queries": {"measurements": [load]},
    }
    records = [
        result,
        create_sample(10, user=0.4, idle=0.45),
        create_sample(20, user=0.1, idle=0.8),
    ]
    path = directory / "records.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    command = [
        sys.executable,
        "-m",
        "benchmarks.fleet",
        "breakdown",
        path,
        "--limit-microseconds=6",
    ]
    return subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines()


def test_shares_end_at_the_90th_percentile_and_queries_are_ranked(tmp_path: Path) -> None:
    lines = print_breakdown(tmp_path, [create_attempt(10, 15, 20)])
    assert lines[0].endswith("commit after 30.0 s. That is 5.0 times the limit of 6.0 s.")
    # Until 9 s, the ten workers held a lease for 55 of their 90 s.
    assert (
        "| shuffle (10) | 0.0 | 5.0 | 9.0 | 20.0 | 30% | 15% | 0% | 10%"
        " | 45%: no task 39%, store reads 6% | started late 1 |"
    ) in lines
    assert "| Whole run | 5.0 | 101.0 | compute 3.0, transit 1.0 | queue 100 |" in lines


@pytest.mark.parametrize(
    ("cause", "last_attempts"),
    [
        ("store reads", [create_attempt(10, 0, 20)]),
        ("slower machine", [create_attempt(10, 0, 20, cpu=19)]),
        ("fault", [create_attempt(10, 0, 15, outcome="lost"), create_attempt(10, 15, 20)]),
    ],
)
def test_cause_of_the_last_task(tmp_path: Path, cause: str, last_attempts: list[dict]) -> None:
    lines = print_breakdown(tmp_path, last_attempts)
    assert next(it for it in lines if it.startswith("| shuffle (")).endswith(f"| {cause} 1 |")
