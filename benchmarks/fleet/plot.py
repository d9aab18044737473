"""Draws the timeline of a rebuild: `python3 -m benchmarks.fleet.plot`. It needs matplotlib."""

import argparse
from pathlib import Path
from typing import Any

from matplotlib import pyplot

from .api import Record, read_records
from .summary import ACTIVITY_INTERVAL_MS

RESULTS_DIRECTORY = Path(__file__).parent / "results"
IMAGE_DIRECTORY = Path(__file__).parents[2] / "docs/images"
# The stages that each band of the timeline stands for.
BANDS = {
    "sample, train": ["sample", "train"],
    "shuffle": ["shuffle"],
    "merge": ["merge"],
    "partition": ["partition", "copies", "calibrate"],
    "scalar": ["scalar", "scalar_merge", "scalar_finish"],
    "text": ["text"],
    "text_merge": ["text_merge", "text_collect"],
}
EVENT_LABELS = {"append": "append", "pause": "paused", "freeze": "stopped for good"}


def sum_activity(activity: dict[str, list[int]], stages: list[str], length: int) -> list[int]:
    series = [activity[stage] for stage in stages if stage in activity]
    return [sum(values[i] for values in series if i < len(values)) for i in range(length)]


def plot_attempts(axes: Any, result: Record) -> None:
    interval = ACTIVITY_INTERVAL_MS / 1000
    length = int(result["seconds"] / interval) + 1
    bands = [sum_activity(result["activity"], stages, length) for stages in BANDS.values()]
    competing = result["competing_build"]
    offset = round(competing["delay"] / interval)
    activity = competing["activity"]
    bands.append([0] * offset + sum_activity(activity, list(activity), length - offset))
    times = [index * interval for index in range(length)]
    axes.stackplot(times, bands, labels=[*BANDS, "second build"], step="post")
    axes.set_ylabel("Running attempts")
    axes.legend(loc="upper right", ncols=2, frameon=False)


def plot_events(axes: Any, result: Record, records: list[Record]) -> None:
    labels = []
    for row, (action, label) in enumerate(EVENT_LABELS.items()):
        key = (result["build"]["build_id"], action)
        events = [r for r in records if (r.get("build_id"), r.get("action")) == key]
        if action == "append":
            appends = [a for event in [result, *events] for a in event.get("small_appends", [])]
            events = [{"unix_times": [append["unix_time"] for append in appends]}]
        series = [[time - result["unix_time"] for time in e["unix_times"]] for e in events]
        for times in series:
            style = "|-" if action == "pause" else "|"
            axes.plot(times, [row] * len(times), style, color=f"C{row}", linewidth=0.5)
        count = sum(map(len, series)) if action == "append" else len(series)
        labels.append(f"{label} ({count})")
    axes.set_yticks(range(len(labels)), labels)
    axes.set_ylim(-0.6, len(labels) - 0.4)


def plot_latency(axes: Any, result: Record) -> None:
    before, during = (load["seconds"] for load in result["queries"]["measurements"])
    times = [second + 0.5 for second in range(-len(before), len(during))]
    for name in ("p99", "p50"):
        axes.plot(times, [second[f"{name}_ms"] for second in before + during], label=name)
    axes.set(yscale="log", ylabel="Query latency, ms", xlabel="Seconds since submission")
    axes.legend(loc="upper right", ncols=2, frameon=False)


def plot_timeline(records: list[Record], name: str, path: Path) -> None:
    result = next(record for record in records if record.get("name") == name)
    figure, panels = pyplot.subplots(
        3, sharex=True, figsize=(9, 6), height_ratios=[3, 1, 2], layout="constrained"
    )
    plot_attempts(panels[0], result)
    plot_events(panels[1], result, records)
    plot_latency(panels[2], result)
    for axes in panels:
        axes.axvline(result["seconds"], color="black", linewidth=1)
    panels[0].set_title(
        f"{result['row_count'] / 1e6:.0f}M rows on {result['worker_count']} workers:"
        f" commit after {result['seconds']:.1f} s"
    )
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rebuilds", type=Path, default=RESULTS_DIRECTORY / "rebuilds.jsonl")
    parser.add_argument("--name", default="step1-6", help="the rebuild whose timeline is drawn")
    parser.add_argument("--output-directory", type=Path, default=IMAGE_DIRECTORY)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    plot_timeline(read_records([arguments.rebuilds]), arguments.name, directory / "rebuild.png")


if __name__ == "__main__":
    main()
