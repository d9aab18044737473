"""A storefront's search of Debian's package list.

  apt-cache dumpavail | python -m examples.storefront.packages load
  python -m examples.storefront.packages search 'vidoe edi' --section video

It connects to STAGEDEX_URL, with STAGEDEX_API_KEY.
"""

import argparse
import re
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any

import stagedex
from stagedex import ScalarIndex, TextIndex

TABLE_NAME = "packages"
PAGE_LENGTH = 10
SIZE_BOUNDS_KIB = [100, 1_000, 10_000]
SYNONYMS = {"photo": ["image", "picture"], "movie": ["video"]}


def parse_stanzas(text: str) -> Iterator[dict[str, str]]:
    for stanza in text.split("\n\n"):
        if fields := dict(re.findall(r"^([\w-]+): (.*)", stanza, re.MULTILINE)):
            yield fields


def create_rows(text: str) -> list[dict[str, Any]]:
    """Return one row for each package. Its popularity is the number of packages that name it."""
    packages = {fields["Package"]: fields for fields in parse_stanzas(text)}
    reference_counts: Counter[str] = Counter()
    for fields in packages.values():
        relations = ",".join(fields.get(name, "") for name in ("Depends", "Recommends", "Suggests"))
        reference_counts.update(set(re.findall(r"(?:^|[,|]) *([\w.+-]+)", relations)))
    return [
        {
            "name": name,
            "summary": fields.get("Description", ""),
            "section": fields.get("Section", "unknown"),
            "family": fields.get("Source", name).split()[0],
            "size_kib": int(fields.get("Installed-Size", 0)),
            "popularity": reference_counts[name],
        }
        for name, fields in sorted(packages.items())
    ]


def load_packages(database: stagedex.Connection, text: str) -> stagedex.Table:
    table = database.create_table(TABLE_NAME, key="name")
    table.add(create_rows(text))
    table.create_index(TextIndex(["name", "summary"]), ScalarIndex("section")).wait()
    return table


def search_packages(
    table: stagedex.Table, text: str, section: str | None = None, page_index: int = 0
) -> stagedex.QueryResult:
    query = table.search().text(
        text,
        operator="and",
        weights={"name": 2},
        combine="max",
        prefix=True,
        max_edits=2,
        synonyms=SYNONYMS,
    )
    if section is not None:
        query = query.where("section = ?", section)
    return (
        query.boost("popularity", midpoint=10, weight=0.5)
        .boost_where("name = ?", text, weight=2)
        .collapse("family")
        .count()
        .facet("section", limit=5)
        .facet("size_kib", bounds=SIZE_BOUNDS_KIB)
        .select("summary")
        .highlight("name", "summary")
        .offset(page_index * PAGE_LENGTH)
        .limit(PAGE_LENGTH)
        .execute()
    )


def mark_ranges(text: str, ranges: Sequence[Sequence[int]]) -> str:
    for start, end in reversed(ranges):
        text = f"{text[:start]}[{text[start:end]}]{text[end:]}"
    return text


def format_result(result: stagedex.QueryResult) -> str:
    lines = [f"{result.match_count} packages"]
    for row, ranges in zip(result.rows.to_pylist(), result.highlights or [], strict=True):
        lines.append(": ".join(mark_ranges(row[it], ranges[it]) for it in ("name", "summary")))
    sections, sizes = result.facets or ([], [])
    lines.append("Sections: " + ", ".join(f"{it['value']} ({it['count']})" for it in sections))
    lines.append("From KiB: " + ", ".join(f"{it['from'] or 0} ({it['count']})" for it in sizes))
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("load", help="create the table from a package list on standard input")
    search = commands.add_parser("search")
    search.add_argument("text")
    search.add_argument("--section")
    search.add_argument("--page-index", type=int, default=0)
    arguments = parser.parse_args()
    database = stagedex.connect()
    if arguments.command == "load":
        print(f"Loaded {load_packages(database, sys.stdin.read()).count_rows()} packages")
    else:
        table = database.open_table(TABLE_NAME)
        result = search_packages(table, arguments.text, arguments.section, arguments.page_index)
        print(format_result(result))


if __name__ == "__main__":
    main()
