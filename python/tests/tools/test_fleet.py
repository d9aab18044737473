"""Runs the scenario of benchmarks/fleet/README.md at a tiny size, on loopback addresses."""

import json
import os
import secrets
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from harness import API_KEY, BENCH_EXECUTABLE, EXECUTABLE, REPOSITORY

ENVIRONMENT = {
    **os.environ,
    "AWS_ACCESS_KEY_ID": "access-key",
    "AWS_SECRET_ACCESS_KEY": "secret-key",
    "STAGEDEX_API_KEY": API_KEY,
    "STAGEDEX_CLUSTER_KEY": "fleet-test-cluster-key",
    "STAGEDEX_THREADS": "1",
    "STAGEDEX_CLEANUP_INTERVAL": "1s",
    # The delay makes the build outlast the faults and the appends.
    "STAGEDEX_LATENCY": "20ms",
}
SCENARIO_COMMAND = (
    "--deleted-percent=10 run scenario --name=rebuild --task-row-count=50 --mix=full --rate=50"
    " --profile-queries=2 --duration=1 --after=4"
    " --competing-build-delay=0.5 --append-percent=20 --append-interval=0.01"
)
MACHINE_COUNTS = {"store": 2, "coordinator": 1, "query-node": 2, "worker": 4}


def test_rebuild_with_faults_appends_a_competing_build_and_queries(tmp_path: Path) -> None:
    network = f"127.{secrets.randbelow(200) + 10}"
    hosts = {
        role: [f"{network}.{role_index}.{index + 1}:17700" for index in range(count)]
        for role_index, (role, count) in enumerate(MACHINE_COUNTS.items())
    }
    fleet = [
        *(sys.executable, "-m", "benchmarks.fleet"),
        f"--url=http://{hosts['coordinator'][0]}",
        f"--executable={EXECUTABLE}",
        f"--bench-executable={BENCH_EXECUTABLE}",
        f"--store-hosts={network}.0.[1-2]:17700",
        f"--worker-hosts={','.join(hosts['worker'])}",
        f"--query-hosts={','.join(hosts['query-node'])}",
        f"--output-directory={tmp_path}",
        *("--distribution=manifold", "--float16", "--part-row-count=400", "--rows=9000"),
    ]
    with ExitStack() as stack:

        def run_commands(*commands: tuple[str, str]) -> None:
            """Runs each command on its host, all at once."""
            processes = []
            for host, command in commands:
                arguments = [*fleet, f"--directory={tmp_path / host}", *command.split()]
                processes.append(subprocess.Popen(arguments, cwd=REPOSITORY, env=ENVIRONMENT))
            assert [process.wait() for process in processes] == [0] * len(commands)

        for role, role_hosts in hosts.items():
            stack.callback(run_commands, *((host, f"stop {role}") for host in role_hosts))
            run_commands(*((host, f"start {role} --host={host}") for host in role_hosts))
        upload = "upload --steal --machine-count=3 --machine-index"
        # The third machine never starts, so the others must steal its share.
        run_commands(("loader", f"{upload}=0"), ("loader", f"{upload}=1"))
        for command in ("commit", "merge-neighbors", "build", "--deleted-percent=10 delete"):
            run_commands(("client", command))
        run_commands(
            (hosts["worker"][0], "fault pause worker --duration=1"),
            (hosts["query-node"][0], "fault slow query-node --duration=1"),
            (hosts["worker"][1], "fault kill worker"),
            (hosts["store"][0], "monitor --interval=0.2 --duration=2"),
            ("client", SCENARIO_COMMAND),
        )
        run_commands(("client", f"summarize-machines {tmp_path / 'machine.jsonl'}"))

    output = tmp_path / "results.jsonl"
    records = [json.loads(line) for line in output.read_text().splitlines()]
    results = {record.get("action") or record.get("name"): record for record in records}
    rebuild = results["rebuild"]
    assert (rebuild["row_count"], rebuild["appended_row_count"]) == (8100, 1620)
    assert rebuild["queries"]["profiles"]["vector"]["vector_index"]["scanned_row_count"] > 0
    assert results["delete"]["row_count"] == 900 and len(results["slow"]["unix_times"]) == 2
    assert rebuild["queries"]["recall"] >= 0.95 and results["verify"]["ok"]
    assert rebuild["competing_build"]["state"] == "conflict"
    assert results["pause"]["stages"] and results["kill"]["stages"]
    assert rebuild["attempt_outcomes"]["lost"] >= 1
    queries = rebuild["queries"]["measurements"][-1]
    assert queries["failed_count"] == 0 and len(queries["seconds"]) >= rebuild["seconds"] + 3
    lines = (tmp_path / "intervals-rebuild.jsonl").read_text().splitlines()
    *intervals, report = map(json.loads, lines)
    kinds = [kind for interval in intervals for kind in interval["kinds"].values()]
    logged_count = sum(sum(kind["latency_counts"].values()) for kind in kinds)
    assert logged_count == sum(phase["query_count"] for phase in report["phases"].values())
    assert results["summarize-machines"]["roles"]["store"]["store_cores"]["max"] > 0
    assert results["find-orphans"]["object_count"] >= 11
    breakdown = subprocess.check_output(
        [*fleet, "breakdown", output, tmp_path / "machine.jsonl"], cwd=REPOSITORY, text=True
    )
    rows = {line.split(" | ")[0]: line for line in breakdown.splitlines()}
    assert f"| all tasks ({rebuild['attempt_outcomes']['accepted']})" in rows, breakdown
    assert "store reads" in rows["| all tasks"] and "compute" in rows["| Whole run"], breakdown


def test_stripe_is_an_orphan_only_without_its_file(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")
    from fleet.checks import list_orphans

    prefix = "data/tables/products/files"
    referenced = {f"{prefix}/0a/3-ff/a1-model"}
    stripes = {f"{prefix}/1b/3-ff/a1-model-stripe-0", f"{prefix}/2c/3-ff/a1-model-v2-stripe-1"}
    orphans = [f"{prefix}/3d/3-ff/a2-model-stripe-0", f"{prefix}/4e/3-ff/a1-model"]
    assert list_orphans(referenced | stripes | set(orphans), referenced) == orphans
