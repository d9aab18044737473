"""Times a storefront's queries on Stagedex and on OpenSearch, which must both be running.

Each row joins the names and summaries of random Debian packages, from the output of
`apt-cache dumpavail`. It prints each server's mean CPU time and the median latencies of a query, in
milliseconds. OpenSearch has one merged segment, no request cache and exact counts.
"""

import argparse
import http.client
import itertools
import json
import random
import re
import statistics
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import stagedex

from examples.storefront.packages import create_rows

TABLE_NAME = "storefront"
BATCH_ROW_COUNT = 10_000
TEXT_COLUMNS = ["title", "body"]
PRICE_BOUNDS = [10, 50, 200]

Json = dict[str, Any]


class Server:
    def __init__(self, url: str, pid: int) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=3600)
        self.process = psutil.Process(pid)

    def send_request(self, method: str, path: str, body: Json | str | None = None) -> Json:
        text = json.dumps(body) if isinstance(body, dict) else body or ""
        self.connection.request(method, path, text.encode(), {"Content-Type": "application/json"})
        response = self.connection.getresponse()
        result: Json = json.load(response)
        if response.status != 200 or result.get("errors"):
            raise RuntimeError(f"{path} failed: {str(result)[:500]}")
        return result

    def measure_queries(self, queries: list[Callable[[], object]]) -> tuple[float, float]:
        """Return the mean CPU time and the median latency, in milliseconds."""
        start_cpu_time, latencies = sum(self.process.cpu_times()[:2]), []
        for run_query in queries:
            start_time = time.perf_counter()
            run_query()
            latencies.append(time.perf_counter() - start_time)
        cpu_time = sum(self.process.cpu_times()[:2]) - start_cpu_time
        return 1000 * cpu_time / len(queries), 1000 * statistics.median(latencies)


def generate_batches(
    packages: list[Json], row_count: int, has_string_keys: bool
) -> Iterator[pa.RecordBatch]:
    generator, source = np.random.default_rng(1), pa.RecordBatch.from_pylist(packages)
    for start in range(0, row_count, BATCH_ROW_COUNT):
        keys = range(start, min(row_count, start + BATCH_ROW_COUNT))
        first, *others = map(source.take, generator.integers(len(source), size=(5, len(keys))))
        yield pa.record_batch(
            {
                "id": [create_key(key, has_string_keys) for key in keys],
                "title": pc.binary_join_element_wise(first["name"], first["summary"], " "),
                "body": pc.binary_join_element_wise(*(it["summary"] for it in others), ". "),
                "section": first["section"],
                "family": first["family"],
                "price": generator.lognormal(3, 1.2, len(keys)).round(2),
                "sales": generator.pareto(0.8, len(keys)).astype(np.int64) + 1,
            }
        )


def create_key(row_index: int, is_string: bool) -> int | str:
    """String keys are in random order."""
    return f"{row_index * 0x9E3779B97F4B % 2**48:012x}" if is_string else row_index


def load_stagedex(database: stagedex.Connection, batches: Iterator[pa.RecordBatch]) -> None:
    table, first = database.create_table(TABLE_NAME), next(batches)
    table.add(pa.RecordBatchReader.from_batches(first.schema, itertools.chain([first], batches)))
    scalar_indexes = [stagedex.ScalarIndex(name) for name in ("section", "family")]
    table.create_index(stagedex.TextIndex(TEXT_COLUMNS), *scalar_indexes).wait()


def load_opensearch(server: Server, batches: Iterator[pa.RecordBatch]) -> None:
    # Like the tokenizer `default`, this splits at every character but letters and digits.
    analyzer = {"type": "pattern", "pattern": r"[^\p{L}\p{N}]+"}
    types = {"section": "keyword", "family": "keyword", "price": "double", "sales": "long"}
    types |= dict.fromkeys(TEXT_COLUMNS, "text") | {"id": "keyword"}
    settings = {
        "number_of_replicas": 0,
        "refresh_interval": -1,
        "requests.cache.enable": False,
        "analysis": {"analyzer": {"default": analyzer}},
    }
    mappings = {"properties": {name: {"type": type_name} for name, type_name in types.items()}}
    server.send_request("PUT", f"/{TABLE_NAME}", {"settings": settings, "mappings": mappings})
    for rows in batches:
        lines = "".join(f'{{"index": {{}}}}\n{json.dumps(row)}\n' for row in rows.to_pylist())
        server.send_request("POST", f"/{TABLE_NAME}/_bulk", lines)
    for action in ("_refresh", "_forcemerge?max_num_segments=1", "_refresh"):
        server.send_request("POST", f"/{TABLE_NAME}/{action}")


def create_requests(words: list[str], key: int | str) -> dict[str, tuple[Json, Json]]:
    """Return the request of each feature for Stagedex, and for OpenSearch."""
    first, last = words
    text = f"{first} {last}"
    typo = f"{first} {last[:2]}{last[3]}{last[2]}{last[4:]}"

    def match_text(query: str, **options: object) -> Json:
        fields = {"query": query, "fields": TEXT_COLUMNS, "type": "most_fields"}
        return {"query": {"multi_match": fields | options}}

    def complete_prefix(length: int) -> tuple[Json, Json]:
        query = f"{first} {last[:length]}"
        return {"text": query, "prefix": True}, match_text(query, type="bool_prefix")

    plain = match_text(text)
    ranges = [
        {"from": a, "to": b}
        for a, b in zip([None, *PRICE_BOUNDS], [*PRICE_BOUNDS, None], strict=True)
    ]
    facets = [{"column": "section"}, {"column": "price", "bounds": PRICE_BOUNDS}]
    aggregations = {
        "section": {"terms": {"field": "section"}},
        "price": {"range": {"field": "price", "ranges": ranges}},
    }
    decay = {"exp": {"price": {"origin": 30, "scale": 20}}}
    exclusion = {"must": plain["query"], "must_not": {"match": {"title": "library"}}}
    other_keys: Json = {"filter": f"id <> {key!r}"}
    peer_other_keys: Json = {"query": {"bool": exclusion | {"must_not": {"term": {"id": key}}}}}
    requests: dict[str, tuple[Json, Json]] = {
        "text": ({}, {}),
        "operator and": (
            {"operator": "and"},
            match_text(text, type="cross_fields", operator="and"),
        ),
        "phrase": ({"text": None, "phrase": text}, match_text(text, type="phrase")),
        "combine max": (
            {"combine": "max", "text_weights": {"title": 3}},
            match_text(text, type="cross_fields", fields=["title^3", "body"]),
        ),
        "count": ({"count": True}, {"track_total_hits": True}),
        "facets": ({"facets": facets}, {"aggs": aggregations}),
        "order_by": ({"order_by": [{"column": "price"}]}, {"sort": ["price"]}),
        "collapse": ({"collapse": "family"}, {"collapse": {"field": "family"}}),
        "NOT text_match": (
            {"filter": "NOT text_match(title, 'library')"},
            {"query": {"bool": exclusion}},
        ),
        "key <>": (other_keys, peer_other_keys),
        "key <>, count": (
            other_keys | {"count": True},
            peer_other_keys | {"track_total_hits": True},
        ),
        "boosts": (
            {"boosts": [{"column": "price", "origin": 30, "half_life": 20}]},
            {
                "query": {
                    "function_score": plain
                    | {"functions": [{"weight": 1}, decay], "score_mode": "sum"}
                }
            },
        ),
        "prefix of 1": complete_prefix(1),
        "prefix of 3": complete_prefix(3),
        "max_edits": (
            {"text": typo, "max_edits": 2},
            match_text(typo, fuzziness="AUTO:4,8", prefix_length=1),
        ),
        "synonyms": ({"synonyms": {first: ["image", "video"]}}, match_text(f"{text} image video")),
        "highlight": (
            {"highlight": TEXT_COLUMNS},
            {"highlight": {"fields": {name: {} for name in TEXT_COLUMNS}}},
        ),
    }
    defaults = plain | {"_source": False, "track_total_hits": False}
    return {
        name: ({"text": text} | ours, defaults | peer) for name, (ours, peer) in requests.items()
    }


def generate_words(packages: list[Json], generator: random.Random) -> list[str]:
    while True:
        words = re.findall(r"\b[a-z]{4,}\b", generator.choice(packages)["summary"].lower())
        if len(words) >= 2:
            return generator.sample(words, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("package_list", type=Path)
    parser.add_argument(
        "--stagedex",
        nargs=2,
        metavar=("URL", "PID"),
        required=True,
        help="a query node without an API key",
    )
    parser.add_argument("--opensearch", nargs=2, metavar=("URL", "PID"))
    parser.add_argument("--row-count", type=int, default=0, help="load this many rows first")
    parser.add_argument("--string-keys", action="store_true", help="instead of ascending integers")
    parser.add_argument("--query-count", type=int, default=500)
    parser.add_argument("--feature", default="", help="a pattern of the features to time")
    arguments = parser.parse_args()
    packages = create_rows(arguments.package_list.read_text())
    ours = Server(arguments.stagedex[0], int(arguments.stagedex[1]))
    peer = arguments.opensearch and Server(arguments.opensearch[0], int(arguments.opensearch[1]))
    database = stagedex.connect(arguments.stagedex[0])
    has_string_keys = arguments.string_keys
    if arguments.row_count:
        list_batches = partial(generate_batches, packages, arguments.row_count, has_string_keys)
        load_stagedex(database, list_batches())
        if peer:
            load_opensearch(peer, list_batches())
    base_query, generator = database.open_table(TABLE_NAME).search(), random.Random()
    sides: list[tuple[Server, int, Callable[[Json], object]]] = [
        (ours, 0, partial(ours.send_request, "POST", f"/v1/tables/{TABLE_NAME}/query")),
        (ours, 0, lambda request: base_query._replace_fields(**request).execute()),
    ]
    if peer:
        sides.append((peer, 1, partial(peer.send_request, "POST", f"/{TABLE_NAME}/_search")))
    print(f"{'':15}", "    CPU    HTTP", "    CPU  Python", "peer CPU   HTTP")
    for name in filter(re.compile(arguments.feature).search, create_requests(["first", "last"], 0)):
        # The first round warms up caches and the JVM, with other words.
        for _ in range(2):
            word_lists = [generate_words(packages, generator) for _ in range(arguments.query_count)]
            keys = (create_key(generator.randrange(1000), has_string_keys) for _ in word_lists)
            pairs = [create_requests(*it)[name] for it in zip(word_lists, keys, strict=True)]
            times: list[float] = []
            for server, index, send_query in sides:
                server.connection.close()
                times += server.measure_queries(
                    [partial(send_query, pair[index]) for pair in pairs]
                )
        print(f"{name:15}", *(f"{milliseconds:7.2f}" for milliseconds in times), flush=True)


if __name__ == "__main__":
    main()
