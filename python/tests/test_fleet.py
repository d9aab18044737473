"""Runs the scenario of docs/scaling.md at a tiny size, with a loopback address for each machine."""

import json
import os
import secrets
import subprocess
import sys
from contextlib import ExitStack

from cluster import API_KEY, EXECUTABLE, REPOSITORY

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
MACHINE_COUNTS = {"store": 2, "coordinator": 1, "query-node": 2, "worker": 4}


def start_command(*arguments: str) -> subprocess.Popen:
    command = [sys.executable, "-m", "benchmarks.fleet", *arguments]
    return subprocess.Popen(command, cwd=REPOSITORY, env=ENVIRONMENT)


def run_command(*arguments: str) -> int:
    return start_command(*arguments).wait()


def test_rebuild_with_faults_appends_a_competing_build_and_queries(tmp_path):
    network = f"127.{secrets.randbelow(200) + 10}"
    hosts = {
        role: [f"{network}.{role_index}.{index + 1}" for index in range(count)]
        for role_index, (role, count) in enumerate(MACHINE_COUNTS.items())
    }
    binary, stores = f"--binary={EXECUTABLE}", f"--store-hosts={','.join(hosts['store'])}"
    output = tmp_path / "results.jsonl"
    table = [f"--url=http://{hosts['coordinator'][0]}:7700", f"--output={output}"]
    rows = [*table, binary, f"--directory={tmp_path}", "--part-row-count=1000"]
    build = ["build", *table, binary, stores, f"--worker-hosts={','.join(hosts['worker'])}"]
    with ExitStack() as stack:
        for role, role_hosts in hosts.items():
            for host in role_hosts:
                directory = f"--directory={tmp_path / host}"
                assert run_command("start", role, binary, stores, directory, f"--host={host}") == 0
                stack.callback(run_command, "stop", role, directory)
        for index in range(2):
            share = [f"--machine-index={index}", "--machine-count=2", "--part-count=9"]
            assert run_command("upload", *rows, *share) == 0
        assert run_command("commit", *table, "--part-count=9") == 0
        assert run_command(*build) == 0

        commands = [["append", *rows, "--part-count=2", "--interval=0.1"]]
        for action, host in zip(["pause", "kill"], hosts["worker"], strict=False):
            flags = [f"--directory={tmp_path / host}", "--pause-duration=1"]
            commands.append(["fault", action, "worker", *table, *flags])
        load = [f"--query-hosts={','.join(hosts['query-node'])}", "--rate=50"]
        times = ["--before-submission=1", "--after-commit=4", "--competing-build-delay=0.5"]
        commands.append([*build, "--name=rebuild", "--task-row-count=50", *load, *times])
        processes = [start_command(*command) for command in commands]
        for process in processes:
            stack.callback(process.kill)
        assert [process.wait() for process in processes] == [0] * len(commands)
        assert run_command("verify", *table) == 0
        assert run_command("find-orphans", *table, stores) == 0

    records = [json.loads(line) for line in output.read_text().splitlines()]
    results = {record.get("action") or record.get("name"): record for record in records}
    rebuild = results["rebuild"]
    assert (rebuild["row_count"], rebuild["appended_row_count"]) == (9000, 2000)
    assert rebuild["competing_build"]["state"] == "conflict"
    assert results["pause"]["stages"] and results["kill"]["stages"]
    assert rebuild["attempt_outcomes"]["lost"] >= 1
    queries = rebuild["queries"]["measurements"][-1]
    assert queries["failed_count"] == 0 and len(queries["seconds"]) >= rebuild["seconds"] + 3
    assert results["find-orphans"]["object_count"] >= 11
