"""Every kind of query and write, with its fields near their limits, on the smallest query nodes.

It counts bytes and the CPU time of the nodes' threads, so the machine's load does not matter.
"""

import contextlib
import http.client
import random
import select
import signal
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from harness import (
    ARROW_MEDIA_TYPE,
    MIN_NODE_MEMORY_MIB,
    create_vectors,
    encode_parquet,
    poll_until,
)
from harness.data import encode_body
from stagedex import ScalarIndex, TextIndex, VectorIndex

from .test_memory import create_strings, measure_working_bytes, send_long_query

pytestmark = pytest.mark.slow

SEED = 44
ROW_COUNT = 400_000
LONG_TEXT_BYTES = 31 << 20
MAX_TIMEOUT_MS = 86_400_000
# It only ends a test that hangs. The requests take about 250 s of CPU time at a low priority.
TIMEOUT = 3600
# A client disconnects once its request has used a random CPU time in one of these ranges.
DISCONNECT_CPU_SECONDS = [(3, 4), (0.1, 1)]
# The promise is 1 s. The debug build that tests use is less optimized.
MAX_OVERRUN_CPU_SECONDS = 2
MAX_RETAINED_BYTES = 32 << 20
MAX_DICTIONARY_BYTES = 20 << 20
# These load shards and watch the resident size, also without a request.
BACKGROUND_THREAD_NAMES = ("load", "store-read", "stagedex")
CLOCK_TICKS_PER_SECOND = 100


class WorkMeter:
    """Sums the CPU time of the threads that run requests, those that have exited included."""

    def __init__(self, nodes):
        self.nodes, self.ticks_by_thread = nodes, {}

    def sample_threads(self):
        """Return the CPU time so far, and whether a thread is running or waits for a core."""
        is_busy = False
        for node in self.nodes:
            with contextlib.suppress(OSError):
                for path in list(Path(f"/proc/{node.child.pid}/task").iterdir()):
                    with contextlib.suppress(OSError):
                        name, _, rest = (path / "stat").read_text().split("(")[1].rpartition(") ")
                        if name not in BACKGROUND_THREAD_NAMES:
                            fields = rest.split()
                            self.ticks_by_thread[path] = int(fields[11]) + int(fields[12])
                            is_busy |= fields[0] == "R"
        return sum(self.ticks_by_thread.values()) / CLOCK_TICKS_PER_SECOND, is_busy

    def measure_until_idle(self, max_cpu_seconds):
        """Return the CPU time until no thread is busy. It gives up above `max_cpu_seconds`."""
        start_seconds, idle_count, used_seconds = self.sample_threads()[0], 0, 0
        while idle_count < 4 and used_seconds <= max_cpu_seconds:
            time.sleep(0.02)
            cpu_seconds, is_busy = self.sample_threads()
            idle_count, used_seconds = 0 if is_busy else idle_count + 1, cpu_seconds - start_seconds
        return used_seconds


def send_request(node, meter, request, max_cpu_seconds):
    """Return the status and the start of the body, or `None` after a disconnect."""
    path, body, headers = request
    content, media_type = encode_body(body)
    start_seconds = meter.sample_threads()[0]
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=TIMEOUT)
    with contextlib.closing(connection):
        try:
            headers = {"Content-Type": media_type} | headers
            connection.request("POST", f"/v1/tables/{path}", content, headers)
            while not select.select([connection.sock], [], [], 0.02)[0]:
                if meter.sample_threads()[0] - start_seconds > max_cpu_seconds:
                    return None
            response = connection.getresponse()
            return response.status, response.read()[:200] * (response.status != 200)
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)


def create_han_text(generator, size_bytes):
    code_points = generator.integers(0x4E00, 0x4E00 + 3000, size_bytes // 3, "<u4")
    return code_points.tobytes().decode("utf-32-le")


def create_products(generator, keys):
    def prefix_numbers(prefix, numbers):
        return pc.binary_join_element_wise(prefix, pa.array(numbers).cast(pa.string()), "")

    words = [prefix_numbers("w", generator.zipf(1.2, len(keys)) % 2000) for _ in range(12)]
    tags = generator.integers(0, 900_000, 4 * len(keys))
    return pa.table(
        {
            "id": keys,
            "title": pc.binary_join_element_wise(*words, " "),
            "sku": prefix_numbers("s", generator.integers(10**11, 10**12, len(keys))),
            "code": prefix_numbers("c", keys % 20_000),
            "url": prefix_numbers("https://shop.test/" + "path/" * 140, keys),
            "price": generator.random(len(keys)),
            "tags": pa.ListArray.from_arrays(np.arange(len(keys) + 1, dtype=np.int32) * 4, tags),
            "embedding": create_vectors(len(keys), 8, int(keys[0])),
        }
    )


def create_tables(coordinator, generator):
    table = coordinator.create_table(replica_count=1)
    for keys in np.split(np.arange(ROW_COUNT), 4):
        table.add(create_products(generator, keys))
    indexes = (
        TextIndex(["title", "sku"], name="words"),
        ScalarIndex("code"),
        VectorIndex("embedding"),
    )
    table.create_index(*indexes, shard_count=2).wait()
    texts = {
        "repeated": "a " * (LONG_TEXT_BYTES // 2) + "b",
        "han": "b " + create_han_text(generator, LONG_TEXT_BYTES),
        "expanding": "b " + "\ufdfa" * (LONG_TEXT_BYTES // 3),
        "escaped": "b " + "\x01" * LONG_TEXT_BYTES,
    }
    for name, text in texts.items():
        rows = pa.table({"id": [1], "title": ["b"], "body": [text]})
        coordinator.create_table(rows, TextIndex("title"), name=name)
    rows = pa.table({"id": [1], "body": [texts["repeated"]]})
    coordinator.create_table(rows, TextIndex("body"), name="indexed")
    table = coordinator.create_table(name="articles")
    for first_key in range(0, 10_000, 2000):
        bodies = create_strings(2000, 20_000, first_key)
        table.add(pa.table({"id": range(first_key, first_key + 2000), "body": bodies}))
    # Its JSON has 4 GB.
    items = pa.StructArray.from_arrays([np.ones(1 << 20, bool)], ["n" * 4096])
    rows = pa.table({"id": [1], "items": pa.ListArray.from_arrays([0, len(items)], items)})
    coordinator.create_table(rows, name="structs")
    rows = pa.table({"id": range(200), "embedding": create_vectors(200, 65_536)})
    coordinator.create_table(rows, name="vectors")
    return texts


def join_tests(count, format_test):
    return " OR ".join(map(format_test, range(count)))


FILTERS = {
    "long patterns": join_tests(950, lambda index: f"code LIKE '%{index:04}{'_' * 1015}'"),
    "many patterns": join_tests(1300, lambda index: f"url ILIKE '%{index}_x%y%'"),
    "many keys": f"id IN ({','.join(map(str, range(0, 210_000, 3)))})",
    "long values": join_tests(1300, lambda index: f"url > 'z{index:0700}'"),
    "many elements": f"array_has_any(tags, [{','.join(map(str, range(0, 210_000, 3)))}])",
    "column pairs": join_tests(1000, lambda _: "url < code"),
    "text matches": join_tests(32, lambda index: f"text_match(title, 'w{index} w1 w2')"),
}


def list_queries(texts):
    words, vector = " ".join(f"w{index}" for index in range(1024)), [0.5] * 8
    page = {"limit": 100_000, "offset": 900_000}
    boost = {"filter": join_tests(1300, lambda index: f"title LIKE '%x{index}%'")}
    synonyms = {f"w{index}": [f"w{index + it}" for it in range(1, 150)] for index in range(64)}
    order = [{"column": name} for name in ("url", "title", "price")]
    bounds = [index / 1000 for index in range(1000)]
    products = {
        "page": page,
        "rows": {"limit": 100_000, "columns": ["url", "title", "embedding", "tags"]},
        "order": page | {"order_by": order},
        "collapse": {"limit": 100_000, "collapse": "url", "text": "w1 w2"},
        "collapse of few values": page | {"collapse": "code", "text": "w1 w2"},
        "facet of long values": {"facets": [{"column": "url"}]},
        "facet of short values": {"facets": [{"column": "sku", "limit": 10_000}]},
        "facets of lists": {"facets": [{"column": "tags", "limit": 10_000}] * 64},
        "range facets": {"facets": [{"column": "price", "bounds": bounds}] * 64, "count": True},
        "boosts": {"boosts": [boost] * 16},
        "boosted text": {"boosts": [boost] * 16, "text": "w1 w2"},
        "boosted vector": page | {"boosts": [boost] * 16, "vector": vector},
        "words": page | {"text": words, "combine": "max", "count": True},
        "highlighted words": {"text": words, "limit": 100_000, "highlight": ["title", "url"]},
        "unindexed words": {"text": "path shop", "text_columns": ["url"], "limit": 100_000},
        "phrase": {"phrase": "w1 " * 1024, "count": True},
        "prefix": page | {"text": "w1 s", "prefix": True, "operator": "and"},
        "edits": {"text": " ".join(f"s{10**11 + it}" for it in range(64)), "max_edits": 2},
        "synonyms": {"text": " ".join(synonyms), "synonyms": synonyms, "limit": 100_000},
        "vector": page | {"vector": vector, "nprobes": 2**32 - 1},
        "exhaustive vector": page | {"vector_key": 1, "exhaustive": True},
        "hybrid": page | {"vector": vector, "text": words, "candidate_count": 1_000_000},
    }
    for name, predicate in FILTERS.items():
        products[f"count of {name}"] = {"filter": predicate, "count": True}
        products[f"hybrid with {name}"] = {"filter": predicate, "vector": vector, "text": "w1"}
    queries = {name: ("products", query) for name, query in products.items()}
    phrase = "a " * 1023 + "b"
    for name in texts:
        queries[f"{name} column"] = name, {"columns": ["body"]}
        queries[f"{name} facet"] = name, {"facets": [{"column": "body"}]}
        queries[f"{name} highlight"] = name, {"text": "a b", "highlight": ["body"]}
        queries[f"{name} scan"] = name, {"phrase": phrase, "text_columns": ["body"]}
        queries[f"{name} pattern"] = name, {"filter": f"body ILIKE '%{'_a' * 500}c%'"}
    return queries | {
        "indexed phrase": ("indexed", {"phrase": phrase}),
        "highlighted phrase": ("indexed", {"phrase": "a " * 8, "highlight": ["body"]}),
        "facet response": ("articles", {"facets": [{"column": "body", "limit": 10_000}]}),
        "order of long values": (
            "articles",
            {"order_by": [{"column": "body"}] * 3, "limit": 10_000},
        ),
        "structs": ("structs", {"columns": ["items"]}),
        "long vectors": (
            "vectors",
            {"vector": [1] * 65_536, "limit": 200, "columns": ["embedding"]},
        ),
    }


def list_query_requests(texts):
    for name, (table, query) in list_queries(texts).items():
        request = f"{table}/query", query | {"timeout_ms": MAX_TIMEOUT_MS}
        yield name, (*request, {})
        if query.keys() & {"columns", "highlight"} or name == "facet response":
            yield f"{name} in Arrow", (*request, {"Accept": ARROW_MEDIA_TYPE})


def list_write_requests(coordinator, texts):
    """Create the tables that they change. The deletes of products match no row."""
    for name, text in texts.items():
        index = TextIndex("body", tokenizer="chinese" if name == "han" else "default")
        coordinator.create_table([{"id": 0, "body": "a"}], index, name=f"new_{name}")
        yield (
            f"append of {name} text",
            (f"new_{name}/append", pa.table({"id": [1], "body": [text]}), {}),
        )
    line = {"id": 1, "body": "a" * ((16 << 20) - 100)}
    wide_rows = pa.table({"id": range(8000)} | {f"c{index}": range(8000) for index in range(1023)})
    csv_header = ",".join(wide_rows.column_names)
    csv_rows = "".join(f"\n{key}" + "," * 1023 for key in range(20_000))
    csv_type = {"Content-Type": "text/csv"}
    appends = {
        "long_json_lines": ([line] * 4, {}),
        "long_csv_lines": (b"id,body" + f"\n1,{line['body']}".encode() * 4, csv_type),
        "wide_csv": ((csv_header + csv_rows).encode(), csv_type),
        "wide_parquet": (encode_parquet(wide_rows), {}),
        "long_vectors": (
            pa.table({"id": range(400), "embedding": create_vectors(400, 65_536)}),
            {},
        ),
    }
    for name, (body, headers) in appends.items():
        coordinator.create_table(name=name)
        yield f"append of {name}", (f"{name}/append", body, headers)
    coordinator.create_table(pa.table({"id": range(1_000_000)}), name="keys")
    yield "upsert of many keys", ("keys/upsert", pa.table({"id": np.arange(10_000_000)}), {})
    rows = pa.table({"id": [0] * 800, "body": ["old"] * 800})
    coordinator.create_table(rows, name="repeated_key")
    body = create_strings(1, 1 << 20)
    yield (
        "update of a repeated key",
        ("repeated_key/update", pa.table({"id": [0], "body": body}), {}),
    )
    table = coordinator.create_table(name="long_rows")
    for key in range(12):
        table.add(
            pa.table({"id": [key], "stock": [0], "body": create_strings(1, LONG_TEXT_BYTES, key)})
        )
    yield (
        "update of long rows",
        ("long_rows/update", pa.table({"id": range(12), "stock": [1] * 12}), {}),
    )
    for name in "long patterns", "long values", "column pairs":
        yield f"delete by {name}", ("products/delete", {"filter": FILTERS[name]}, {})


def run_probes(node):
    probes = [
        {"text": "w3 w700", "facets": [{"column": "code"}]},
        {"vector": [0.5] * 8, "filter": "price < 0.1"},
        {"limit": 100_000, "columns": ["url"]},
    ]
    responses = [send_long_query(node, **probe) for probe in probes]
    return [(it.require_success()["rows"], it.body.get("facets")) for it in responses]


def iterate_violations(nodes, meter, request, max_cpu_seconds):
    response = send_request(nodes[0], meter, request, max_cpu_seconds)
    overrun_seconds = meter.measure_until_idle(MAX_OVERRUN_CPU_SECONDS)
    peaks = [node.peak_memory_mib for node in nodes]
    print(f"{response}, then {overrun_seconds:.2f} s; peaks of {peaks} MiB")
    if exceeded := [node.peak_memory_mib for node in nodes if node.exceeds_memory_limit()]:
        yield f"a peak of {exceeded} MiB"
    elif response and response[0] not in (200, 413):
        yield f"the response {response}"
    if overrun_seconds > MAX_OVERRUN_CPU_SECONDS:
        yield f"over {MAX_OVERRUN_CPU_SECONDS} s of CPU time after the request"


def list_violations(nodes, requests):
    """Send each request once for each time of a disconnect. A violation restarts the nodes."""
    meter, generator, violations = WorkMeter(nodes), random.Random(SEED), []
    for name, request in generator.sample(requests, len(requests)):
        for cpu_seconds in DISCONNECT_CPU_SECONDS:
            print(name, end=": ")
            found = list(iterate_violations(nodes, meter, request, generator.uniform(*cpu_seconds)))
            violations += [f"{name}: {violation}" for violation in found]
            for node in nodes if found else ():
                node.stop()
                node.peak_memory_mib = 0
                node.start().wait_until_ready()
    return violations


def prepare_requests(testbed):
    """Return the query nodes, and the name and the content of each request."""
    signal.alarm(TIMEOUT)
    coordinator, _ = testbed.start_coordinator(), testbed.start_worker()
    texts = create_tables(coordinator, np.random.default_rng(SEED))
    requests = [*list_query_requests(texts), *list_write_requests(coordinator, texts)]
    nodes = [testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB) for _ in range(2)]
    return nodes, requests


def load_chinese_dictionary(node):
    """Return the memory that `node` keeps from its first Chinese text on."""
    initial_bytes = measure_working_bytes(node)
    rows = [{"id": 2, "body": "\u7ea2\u8272\u7684\u978b\u5b50"}]
    node.send_post("/v1/tables/new_han/append", rows, timeout=TIMEOUT).require_success()
    return min(max(0, measure_working_bytes(node) - initial_bytes), MAX_DICTIONARY_BYTES)


def test_requests_near_their_limits_stay_within_memory_and_end_with_their_client(testbed):
    nodes, requests = prepare_requests(testbed)
    # Only the first node receives writes.
    max_bytes = [MAX_RETAINED_BYTES + load_chinese_dictionary(nodes[0]), MAX_RETAINED_BYTES]
    print(f"limits of the retained bytes: {max_bytes}")
    expected = run_probes(nodes[0])
    assert list_violations(nodes, requests) == []
    assert run_probes(nodes[0]) == expected
    for node, limit in zip(nodes, max_bytes, strict=True):
        assert poll_until(lambda node=node, limit=limit: measure_working_bytes(node) <= limit, 300)
