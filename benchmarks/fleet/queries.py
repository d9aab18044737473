"""Runs `stagedex-bench traffic` around an event, and measures the query nodes' usage."""

import argparse
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import Any

from .api import FleetError, is_ready, wait_until
from .load import get_ground_truth_path, list_generator_flags
from .roles import list_query_urls
from .summary import merge_errors, summarize_profiles
from .tier_samples import sample_tier
from .usage import UsageReader

MIN_RECALL = 0.95


def add_query_arguments(parser: argparse.ArgumentParser, after_seconds: float) -> None:
    add = parser.add_argument_group("query load").add_argument
    add("--mix", choices=["standard", "full"], default="standard")
    add("--kinds", help="equal shares of these kinds; see `stagedex-bench traffic --help`")
    add("--rate", type=int, default=5000, help="queries a second; with 0 only recall is measured")
    add("--clients", type=int, help="instead of --rate, clients that each wait for their answer")
    add("--warm-up", type=float, default=0, help="seconds of queries before --duration")
    add("--duration", type=float, default=10, help="seconds of queries without the event")
    add("--after", type=float, default=after_seconds, help="seconds of queries after the event")
    add("--ready-count", type=int, help="the query nodes to wait for; by default all")
    add("--sample-interval", type=float, default=3, help="seconds between reads of their metrics")
    add("--skip-recall", action="store_true")
    add("--profile-queries", type=int, default=0, help="of each kind, after the load")


@contextmanager
def run_query_load(
    arguments: argparse.Namespace, has_event: bool = True
) -> Iterator[dict[str, Any]]:
    """Measures `--duration` seconds as "idle", and from the entry until `--after` seconds after the
    exit as "event". It then fills the yielded dictionary with the report."""
    urls, ground_truth = list_query_urls(arguments), get_ground_truth_path(arguments)
    if not urls:
        raise FleetError("query load needs --query-hosts")
    count = arguments.ready_count or len(urls)
    wait_until(lambda: sum(map(is_ready, urls)) >= count, f"{count} query nodes are ready")
    command = [
        arguments.bench_executable,
        "traffic",
        f"--table={arguments.table}",
        f"--deleted-percent={arguments.deleted_percent}",
        f"--deleted-end-id={arguments.rows}",
        f"--profile-queries={arguments.profile_queries}",
        f"--interval-log={arguments.output_directory / f'intervals-{arguments.name}.jsonl'}",
        *list_generator_flags(arguments),
    ]
    command += [f"--url={','.join(urls)}", f"--mix={arguments.mix}", f"--rate={arguments.rate}"]
    command += [f"--kinds={arguments.kinds}"] if arguments.kinds else []
    command += [f"--clients={arguments.clients}"] if arguments.clients else []
    command += [] if arguments.skip_recall else [f"--ground-truth={ground_truth}"]
    report: dict[str, Any] = {"mix": arguments.kinds or arguments.mix, "rate": arguments.rate}
    pipe, phases = subprocess.PIPE, []
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:

        @contextmanager
        def measure_phase(name: str) -> Iterator[None]:
            print(name, file=process.stdin, flush=True)
            unix_time = round(time.time(), 2)
            with sample_tier(arguments) as samples:
                yield
            phase = {"name": name, "unix_time": unix_time, "tier_samples": samples}
            phases.append(phase | {"usage": tier.read_increase()})

        try:
            if not process.stdout or not process.stdout.readline():
                raise FleetError(f"stagedex-bench traffic exited with status {process.wait()}")
            tier = UsageReader("query-node", arguments.query_hosts)
            for name, seconds in (("warm-up", arguments.warm_up), ("idle", arguments.duration)):
                if seconds:
                    with measure_phase(name):
                        time.sleep(seconds)
            with measure_phase("event") if has_event else nullcontext():
                yield report
                time.sleep(arguments.after)
            output, _ = process.communicate()
        finally:
            process.kill()
    if process.returncode != 0:
        raise FleetError(f"stagedex-bench traffic exited with status {process.returncode}")
    report |= json.loads(output)
    loads = report.pop("phases")
    for load in loads.values():
        load["errors"] = merge_errors(load["errors"])
    report["profiles"] = {kind: summarize_profiles(it) for kind, it in report["profiles"].items()}
    report["measurements"] = [phase | loads[phase["name"]] for phase in phases]
    report["peak_memory_bytes"] = list(tier.peak_memory_bytes.values())


def list_query_failures(report: dict[str, Any]) -> list[str]:
    failed_count = sum(phase["failed_count"] for phase in report["measurements"])
    failures = [f"{failed_count} queries failed or were wrong"] if failed_count else []
    if report["recall_error"]:
        failures.append(f"recall was not measured: {report['recall_error']:.200}")
    elif report["recall"] is not None and report["recall"] < MIN_RECALL:
        failures.append(f"recall@10 is below {MIN_RECALL}")
    return failures
