"""`--memory-limit` and the limit of responses. The watchdog kills a process above its limit."""

import contextlib
import random
import time
from functools import partial

import numpy as np
import pyarrow as pa
import pytest
from harness import (
    ARROW_MEDIA_TYPE,
    HANG_TIMEOUT,
    IMPORT_PREFIX,
    MIN_NODE_MEMORY_MIB,
    TABLE,
    create_products,
    create_vectors,
    encode_parquet,
    poll_until,
    require_condition,
    run_concurrently,
    wait_for,
)
from stagedex import ScalarIndex, TextIndex, VectorIndex

WORKER_MEMORY_MIB = 256
# A job fails for a missing larger worker after three lease timeouts.
JOB_PROGRESS_TIMEOUT = 30 + HANG_TIMEOUT
# A delete waits for up to 60 s in its queue.
DELETE_TIMEOUT = 60 + HANG_TIMEOUT
# For requests whose time depends on the machine's load. It only ends one that hangs.
LONG_TIMEOUT = 900
LONG_TIMEOUT_FIELD = {"timeout_ms": LONG_TIMEOUT * 1000}
ACCEPT_ARROW = {"Accept": ARROW_MEDIA_TYPE}


def assert_within_memory_limit(process, duration=0):
    is_exceeded = poll_until(process.exceeds_memory_limit, duration)
    assert not is_exceeded, f"{process.peak_memory_mib} MiB of {process.memory_limit_mib} MiB"


def create_strings(row_count, length, seed=0):
    letters = np.random.default_rng(seed).integers(97, 123, row_count * length, np.uint8)
    offsets = np.arange(row_count + 1, dtype=np.int32) * length
    return pa.StringArray.from_buffers(row_count, pa.py_buffer(offsets), pa.py_buffer(letters))


@pytest.fixture
def small_node(testbed):
    return testbed.start_cluster(memory_limit_mib=MIN_NODE_MEMORY_MIB)


def test_node_without_the_store_stays_within_its_limit_under_appends(testbed):
    node = testbed.start_cluster(memory_limit_mib=MIN_NODE_MEMORY_MIB, store_proxy=True)
    healthy_node = testbed.start_query_node()
    rows = create_products(0, 3000)
    healthy_node.create_table(rows, VectorIndex("embedding"), TextIndex("title"))
    for _ in range(2):
        testbed.repeat_call(0.05, lambda: healthy_node.send_post("append", rows.slice(0, 10)))
    testbed.repeat_call(0.05, lambda: node.send_query(text="word5", timeout_ms=1000))
    testbed.repeat_call(0.05, lambda: healthy_node.send_query(text="word5"))
    time.sleep(2)
    node.store_proxy.refuse_requests()
    assert_within_memory_limit(node, 40)


@pytest.mark.slow
def test_queries_of_many_small_data_files_stay_within_the_limit(testbed):
    coordinator, part_count = testbed.start_coordinator(), 8000
    coordinator.create_table()
    rows = create_products(0, 2 * part_count)
    path = coordinator.open_append(rows.slice(0, 2))

    def upload_part(index):
        coordinator.send_post(f"{path}/parts/{index}", rows.slice(2 * index, 2)).require_success()

    run_concurrently(upload_part, range(1, part_count), 16)
    coordinator.send_post(f"{path}/commit", {"part_count": part_count}).require_success()
    node = testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB)
    # A thread that has finished its load must wait for a core, so that the next starts another.
    node.restrict_to_cores(2)
    queries = [{}, {"text": "word7"}, {"vector": [1] * 8}, {"filter": "title = 'a'"}]
    statuses = {node.send_query(**query).status for query in queries}
    assert_within_memory_limit(node, 10)
    assert statuses == {200}


def test_small_commits_to_many_tables_stay_within_the_limit(testbed, small_node):
    coordinator, rows = testbed.coordinator, create_products(0, 2000, 256)
    names, indexes = list(map(str, range(64))), (VectorIndex("embedding"), TextIndex("title"))
    small_node.restrict_to_cores(2)
    run_concurrently(lambda name: coordinator.create_table(rows, *indexes, name=name), names)
    query = {"text": "word5", "vector": [1] * 256, "columns": ["embedding"]}
    for name in names:
        path = f"/v1/tables/{name}"
        testbed.repeat_call(1, partial(small_node.send_post, f"{path}/query", query))
        for _ in range(2):
            testbed.repeat_call(0.01, partial(coordinator.send_post, f"{path}/append", rows[:3]))
    assert_within_memory_limit(small_node, 30)
    assert small_node.is_running()


def test_append_of_sparse_json_objects_stays_within_the_limit(small_node):
    small_node.create_table()
    rows = [{"id": key, "attributes": {f"key{key % 1000}": "a"}} for key in range(100_000)]
    response = small_node.send_post("append", rows)
    assert_within_memory_limit(small_node)
    assert response.status == 200
    query = small_node.connect().open_table(TABLE).search().select("attributes")
    for row in query.where("id IN (0, 54321, 99999)").to_list():
        values = {name: value for name, value in row["attributes"].items() if value}
        assert values == rows[row["id"]]["attributes"]


def test_json_line_of_many_sparse_objects_is_refused_within_the_limit(small_node):
    small_node.create_table()
    items = [{f"key{index}": "a" for index in range(1000)}] + [{}] * 300_000
    response = small_node.send_post("append", [{"id": 1, "items": items}])
    assert_within_memory_limit(small_node)
    assert response.status == 413


def test_wide_struct_is_refused_or_takes_appends_within_the_limit(small_node):
    small_node.create_table([{"id": 0}])
    fields = ", ".join(f'"k{index}": Int64' for index in range(50_000))
    small_node.send_post("columns", {"name": "wide", "type": f"Struct({fields})"})
    response = small_node.send_post("append", [{"id": key} for key in range(20_000)])
    assert_within_memory_limit(small_node)
    assert response.status == 200


@pytest.mark.parametrize("compression", [None, "lz4", "zstd"])
@pytest.mark.parametrize("nesting", ["none", "list", "dictionary"])
def test_string_views_that_share_400_gb_are_refused_at_once(node, nesting, compression):
    node.create_table()
    row_count, value = 100_000, "é".encode() * (2 << 20)
    views = np.zeros((row_count, 4), np.uint32)
    views[:, 0], views[:, 1] = len(value), int.from_bytes(value[:4], "little")
    buffers = [None, pa.py_buffer(views.tobytes()), pa.py_buffer(value)]
    titles = pa.Array.from_buffers(pa.string_view(), row_count, buffers)
    indexes = np.arange(row_count + 1, dtype=np.int32)
    if nesting == "list":
        titles = pa.ListArray.from_arrays(indexes, titles)
    elif nesting == "dictionary":
        titles = pa.DictionaryArray.from_arrays(indexes[:-1], titles, safe=False)
    names = pa.array(["a name of over twelve bytes"] * row_count, pa.string_view())
    rows = pa.table({"id": range(row_count), "name": names, "title": titles})
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression=compression)
    with pa.ipc.new_stream(sink, rows.schema, options=options) as writer:
        writer.write_table(rows)
    body, headers = sink.getvalue().to_pybytes(), {"Content-Type": ARROW_MEDIA_TYPE}
    assert node.send_post("append", body, headers=headers, timeout=15).status == 413


def test_concurrent_deletes_with_long_filters_stay_within_the_limit(small_node):
    small_node.create_table([{"id": 1, "stock": 1}])
    body = {"filter": f"stock IN ({','.join(str(100 + index % 900) for index in range(130_000))})"}
    statuses = run_concurrently(
        lambda _: small_node.send_post("delete", body, timeout=DELETE_TIMEOUT).status, range(32)
    )
    assert_within_memory_limit(small_node)
    assert set(statuses) <= {200, 429}


def test_concurrent_deletes_by_an_unindexed_column_stay_within_the_limit(testbed, small_node):
    owners = create_strings(500_000, 64)
    testbed.coordinator.create_table(pa.table({"id": range(len(owners)), "owner": owners}))
    bodies = [{"filter": f"owner = '{owner}'"} for owner in owners[:128]]
    statuses = run_concurrently(
        lambda body: small_node.send_post("delete", body, timeout=DELETE_TIMEOUT).status, bodies
    )
    assert_within_memory_limit(small_node)
    assert set(statuses) <= {200, 429}


def test_concurrent_queries_of_several_shards_stay_within_the_limit(testbed):
    testbed.start_coordinator()
    testbed.start_worker()
    node, *_ = [
        testbed.start_query_node(cache_size="128MiB", memory_limit_mib=640) for _ in range(4)
    ]
    table = testbed.coordinator.create_table()
    for index in range(4):
        # The files interleave their keys, so that every query returns rows of every shard.
        keys = np.arange(10_000) * 4 + index
        table.add(
            pa.table(
                {
                    "id": keys,
                    "title": ["item"] * len(keys),
                    "body": create_strings(10_000, 1000, index),
                }
            )
        )
    table.create_index(TextIndex("title"), shard_count=4).wait()
    assert_concurrent_queries_stay_within_the_limit(
        testbed, node, {"limit": 8000, "columns": ["body"]}
    )


def test_concurrent_cheap_queries_of_many_nodes_stay_within_the_limit(testbed):
    table = testbed.start_coordinator().create_table()
    testbed.start_worker()
    node, *_ = [
        testbed.start_query_node(cache_size="128MiB", memory_limit_mib=640) for _ in range(8)
    ]
    for index in range(8):
        table.add(pa.table({"id": np.arange(10_000) * 8 + index, "title": ["item"] * 10_000}))
    table.create_index(TextIndex("title"), shard_count=8).wait()
    assert_concurrent_queries_stay_within_the_limit(testbed, node, {"limit": 10_000, "columns": []})


def assert_concurrent_queries_stay_within_the_limit(testbed, node, query):
    node.send_query(consistency="strong").require_success()
    time.sleep(3)
    deadline = time.monotonic() + 15

    def repeat_query(_):
        while time.monotonic() < deadline and node.is_running():
            with node.start_post("query", query) as connection:
                response = connection.getresponse()
                while response.read(1 << 20):
                    pass
            time.sleep(0 if response.status == 200 else 0.5)

    for index in range(400):
        testbed.start_thread(repeat_query, index)
    assert_within_memory_limit(node, 15)


def send_long_query(node, **fields):
    query = fields | {"consistency": "strong"} | LONG_TIMEOUT_FIELD
    return node.send_post("query", query, timeout=LONG_TIMEOUT)


def measure_working_bytes(node):
    return node.sum_metric("memory_used_bytes") - node.sum_metric("cache_memory_bytes")


def test_large_results_of_peers_leave_no_memory_in_use(testbed):
    table = testbed.start_coordinator().create_table(replica_count=1)
    testbed.start_worker()
    for index, keys in enumerate(np.split(np.arange(150_000), 3)):
        table.add(pa.table({"id": keys, "url": create_strings(len(keys), 1000, index)}))
    table.create_index(ScalarIndex("id"), shard_count=3).wait()
    nodes = [testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB) for _ in range(3)]

    def has_received_facet():
        request_count = nodes[1].sum_metric("peer_requests_total")
        send_long_query(nodes[1], limit=0, facets=[{"column": "url"}]).require_success()
        return nodes[1].sum_metric("peer_requests_total") > request_count

    wait_for("a facet from the peers", has_received_facet, LONG_TIMEOUT)
    for node in nodes:
        assert_within_memory_limit(node)
        assert poll_until(lambda node=node: measure_working_bytes(node) < 32 << 20, 120)


def test_prefix_of_many_terms_in_many_columns_stays_within_the_limit(testbed, small_node):
    row_count, empty_names = 600_000, [f"note{index}" for index in range(47)]
    columns = {name: pa.nulls(row_count, pa.string()) for name in empty_names}
    numbers = [f"s{key:012}" for key in range(row_count)]
    table = testbed.coordinator.create_table(
        pa.table({"id": range(row_count), "sku": numbers} | columns)
    )
    table.create_index(TextIndex(["sku", *empty_names], name="words")).wait()
    response = send_long_query(small_node, text="s0", prefix=True)
    assert_within_memory_limit(small_node)
    assert response.status in (200, 413)


def test_highlights_of_a_row_with_millions_of_matches_stay_within_the_limit(testbed, small_node):
    rows = pa.table({"id": [1], "body": ["matrix " + "0 " * 7_000_000]})
    testbed.coordinator.create_table(rows, TextIndex("body"))
    response = send_long_query(small_node, text="matrix 0", highlight=["body"])
    assert_within_memory_limit(small_node)
    assert len(response.require_success()["highlights"][0]["body"]) == 7_000_001


def test_query_that_fitted_still_fits_after_a_phrase_search_of_a_long_row(testbed, small_node):
    rows = pa.table({"id": [1], "body": ["a " * (15 << 20) + "b"]})
    testbed.coordinator.create_table(rows, TextIndex("body"), name="phrases")
    create_long_rows(testbed, 40_000)
    query = {"limit": 40_000, "columns": ["body"]}
    send_long_query(small_node, **query).require_success()
    # Its two lists of positions take 60 MiB each.
    phrase = {"phrase": "a a a", "consistency": "strong"} | LONG_TIMEOUT_FIELD
    response = small_node.send_post("/v1/tables/phrases/query", phrase, timeout=LONG_TIMEOUT)
    assert len(response.require_success()["rows"]) == 1

    def has_freed_positions():
        """A sample can include a job that is ending. The query keeps idle threads from exiting."""
        working_bytes = measure_working_bytes(small_node)
        assert send_long_query(small_node, **query).status == 200
        return working_bytes < 60 << 20

    assert poll_until(has_freed_positions, 120)


def test_large_queries_beside_a_fragmented_cache_stay_within_the_limit(testbed):
    testbed.start_coordinator()
    create_long_rows(testbed, 200_000, 6000)
    node = testbed.start_query_node(cache_size="1024MiB", memory_limit_mib=2048, thread_count=4)

    def read_rows(seed):
        keys = random.Random(seed).sample(range(200_000), 100)
        return send_long_query(node, filter=f"id IN {tuple(keys)}", columns=["body"], limit=100)

    # The store's blocks take a quarter more memory than the allocator counts.
    run_concurrently(read_rows, range(400), 32)
    require_condition(node.sum_metric("cache_memory_bytes") > 900 << 20, "a full cache")
    response = send_long_query(node, limit=60_000, columns=["body"])
    assert_within_memory_limit(node)
    assert len(response.require_success()["rows"]) == 60_000


def create_long_rows(testbed, row_count, length=4200):
    table = testbed.coordinator.create_table()
    for first_key in range(0, row_count, 10_000):
        keys = range(first_key, first_key + 10_000)
        table.add(pa.table({"id": keys, "body": create_strings(10_000, length, first_key)}))


def test_concurrent_oversized_responses_stay_within_the_limit(testbed, small_node):
    create_long_rows(testbed, 40_000)
    query = {"limit": 32_000, "columns": ["body"], "consistency": "strong"} | LONG_TIMEOUT_FIELD
    options = {"headers": ACCEPT_ARROW, "timeout": LONG_TIMEOUT}
    statuses = run_concurrently(
        lambda _: small_node.send_post("query", query, **options).status, range(12)
    )
    assert_within_memory_limit(small_node)
    assert 200 in statuses


def test_oversized_response_holds_its_memory_until_its_client_stalls(testbed, small_node):
    create_long_rows(testbed, 50_000)
    query = {"limit": 45_000, "columns": ["body"], "consistency": "strong", "timeout_ms": 60_000}

    def send_query():
        with small_node.start_post("query", query) as connection:
            return connection.getresponse().status

    with small_node.start_post("query", query) as slow_connection:
        slow_response = slow_connection.getresponse()
        assert slow_response.status == 200
        second_query = testbed.start_thread(send_query)
        while not second_query.done() and slow_response.read1(1 << 16):
            time.sleep(0.005)
        assert_within_memory_limit(small_node)
        assert second_query.result() in (200, 429)
        time.sleep(2)
        assert poll_until(lambda: send_query() == 200, HANG_TIMEOUT)
    assert_within_memory_limit(small_node)


def test_query_of_400_mib_stays_within_the_limit(testbed, small_node):
    create_long_rows(testbed, 100_000)
    query = {"limit": 100_000, "columns": ["body"], "consistency": "strong"}
    response = small_node.send_post("query", query, headers=ACCEPT_ARROW)
    assert_within_memory_limit(small_node)
    assert response.status in (200, 413)


@pytest.mark.parametrize(("row_count", "length"), [(2000, 140_000), (70_000, 4000)])
def test_arrow_response_of_267_mib_stays_within_the_limit(testbed, row_count, length):
    table = testbed.start_coordinator().create_table()
    rows = pa.table({"id": range(row_count), "body": create_strings(row_count, length)})
    for index in range(10):
        table.add(rows.take(np.arange(index, row_count, 10)))
    node = testbed.start_query_node(cache_size="64MiB", memory_limit_mib=1088)
    query = {"limit": row_count, "columns": ["body"], "consistency": "strong", "timeout_ms": 60_000}
    response = node.send_post("query", query, headers=ACCEPT_ARROW)
    assert_within_memory_limit(node)
    assert pa.ipc.open_stream(response.require_success()).read_all().equals(rows)


def create_long_keys(testbed, row_count, length, **columns):
    table = testbed.coordinator.create_table()
    for seed in range(row_count // 5000):
        keys = create_strings(5000, length, seed)
        table.add(
            pa.table({"id": keys, "batch": [seed] * 5000, "title": ["item"] * 5000} | columns)
        )
    return table


@pytest.mark.parametrize("headers", [{}, ACCEPT_ARROW], ids=["json", "arrow"])
def test_list_of_long_keys_stays_within_the_limit(testbed, small_node, headers):
    create_long_keys(testbed, 70_000, 8000)
    query = {"limit": 100_000, "columns": [], "consistency": "strong", "timeout_ms": 60_000}
    statuses = [
        small_node.send_post("query", query | fields, headers=headers).status
        for fields in ({}, {"filter": "batch = 3"})
    ]
    assert_within_memory_limit(small_node)
    assert statuses == [413, 200]


def test_long_keys_of_many_tables_load_within_the_limit(testbed, small_node):
    rows, names = pa.table({"id": create_strings(5000, 4000)}), [f"t{i}" for i in range(28)]
    for name in names:
        testbed.coordinator.create_table(rows, name=name)

    def send_query(name):
        query = {"filter": "id = ''", "consistency": "strong"}
        return small_node.send_post(f"/v1/tables/{name}/query", query).status

    def wait_unless_killed(description, is_done):
        wait_for(description, lambda: small_node.exceeds_memory_limit() or is_done(), 120)

    def wait_for_answer(name):
        # An overloaded node may refuse an attempt, or exceed its timeout.
        wait_unless_killed(f"status 200 for {name}", lambda: send_query(name) == 200)

    def has_loaded():
        metrics = small_node.send_request("GET", "/metrics")
        return metrics.status == 200 and metrics.body.count(b'state="loading"} 0') == len(names)

    run_concurrently(wait_for_answer, names)
    wait_unless_killed("the end of the loads", has_loaded)
    assert_within_memory_limit(small_node)


def assert_loads_within_the_limit(testbed, query_filter):
    node = testbed.start_query_node(cache_size="64MiB", memory_limit_mib=MIN_NODE_MEMORY_MIB)

    def has_loaded():
        metrics = node.send_request("GET", "/metrics")
        return metrics.status != 200 or b'state="loading"} 0' in metrics.body

    response = node.send_query(filter=query_filter, consistency="strong", timeout_ms=60_000)
    assert_within_memory_limit(node, 2)
    wait_for("the end of the loads", has_loaded, 180)
    assert_within_memory_limit(node)
    assert len(response.require_success()["rows"]) == 1


@pytest.mark.parametrize("is_shuffled", [False, True], ids=["sorted", "shuffled"])
def test_integer_keys_of_a_narrow_table_load_within_the_limit(testbed, is_shuffled):
    table, keys = testbed.start_coordinator().create_table(), np.arange(2_000_000)
    if is_shuffled:
        np.random.default_rng(0).shuffle(keys)
    for index in range(24):
        table.add(pa.table({"id": keys + index * len(keys)}))
    assert_loads_within_the_limit(testbed, "id = 5")


def test_upsert_of_20_million_keys_stays_within_the_limit(small_node):
    small_node.create_table([{"id": 0}])
    rows = pa.table({"id": np.arange(20_000_000)})
    body = encode_parquet(rows, use_dictionary=False, column_encoding="DELTA_BINARY_PACKED")
    response = small_node.send_post("upsert", body)
    assert_within_memory_limit(small_node)
    assert response.status in (200, 413)


@pytest.mark.parametrize(("page_mib", "expected_status"), [(200, 200), (600, 413)])
def test_append_of_a_huge_page_stays_within_the_limit(small_node, page_mib, expected_status):
    small_node.create_table()
    keys = range(page_mib)
    bodies = (random.Random(key).randbytes(40_000).hex().ljust(1 << 20) for key in keys)
    rows = pa.table({"id": keys, "body": pa.array(bodies, pa.string(), size=page_mib)})
    options = {"compression": "zstd", "use_dictionary": False, "write_statistics": False}
    response = small_node.send_post(
        "append", encode_parquet(rows, data_page_size=1 << 30, **options)
    )
    assert_within_memory_limit(small_node)
    assert response.status == expected_status, response


def test_appends_to_tables_with_large_models_stay_within_the_limit(testbed):
    coordinator = testbed.start_coordinator()
    testbed.start_worker(thread_count=4, memory_limit_mib=2048)
    rows = pa.table({"id": range(2100), "embedding": create_vectors(2100, 4096)})
    # Each model has 32 MiB.
    index = VectorIndex("embedding", partition_count=2048)
    names = [f"table{number}" for number in range(14)]
    run_concurrently(lambda name: coordinator.create_table(rows, index, name=name), names, 4)
    node = testbed.start_query_node(memory_limit_mib=MIN_NODE_MEMORY_MIB)
    statuses = {node.send_post(f"/v1/tables/{name}/append", rows[:1]).status for name in names}
    assert_within_memory_limit(node)
    assert statuses == {200}


@pytest.fixture
def large_node(testbed):
    """A node with memory for a response of over 512 MiB."""
    return testbed.start_cluster(memory_limit_mib=2048)


def assert_exceeds_response_limit(node, query):
    response = node.send_post("query", query, headers=ACCEPT_ARROW)
    assert response.status == 413
    assert f"the limit is {512 << 20}" in response.body["error"]["message"]


def test_response_of_null_vectors_over_512_mib_is_refused(large_node):
    table = large_node.create_table(pa.table({"id": range(100_000)}))
    table.add_column("embedding", "vector[1536]")
    query = {"limit": 100_000, "columns": ["embedding"], "consistency": "strong"}
    assert_exceeds_response_limit(large_node, query)
    # In JSON, a null vector is short.
    assert len(large_node.send_query(**query).require_success()["rows"]) == 100_000


def test_response_of_long_rows_over_512_mib_is_refused(testbed, large_node):
    table = testbed.coordinator.create_table()
    for first_key in range(0, 18_000, 1000):
        keys = range(first_key, first_key + 1000)
        is_long = [key % 1000 < 30 for key in keys]
        bodies = [str(key).ljust(1 << 20 if key % 1000 < 30 else 1) for key in keys]
        table.add(pa.table({"id": keys, "is_long": is_long, "body": bodies}))
    query = {"filter": "is_long", "limit": 1000, "columns": ["body"], "consistency": "strong"}
    assert_exceeds_response_limit(large_node, query)


def assert_job_ends_within_memory_limit(job, worker, *, may_fail=False):
    """With `may_fail`, the job may instead fail with the memory that it needs."""

    def get_progress():
        status = job.status()
        return status["state"] == "running" and worker.is_running() and [status["attempt_count"]]

    while (progress := get_progress()) and poll_until(
        lambda: get_progress() != progress, JOB_PROGRESS_TIMEOUT
    ):
        pass
    assert_within_memory_limit(worker)
    status = job.status()
    if not (may_fail and status["state"] == "failed" and "--memory-limit" in status["error"]):
        assert status["state"] == "committed", status["error"]


@pytest.fixture
def small_worker(testbed):
    testbed.start_coordinator()
    return testbed.start_worker(memory_limit_mib=WORKER_MEMORY_MIB)


def create_table_with_long_row(testbed):
    letters = np.random.default_rng(0).integers(97, 123, 30 << 20, np.uint8)
    letters[::9] = ord(" ")
    return testbed.coordinator.create_table([{"id": 1, "body": letters.tobytes().decode()}])


def test_text_row_that_almost_fits_its_worker_stays_within_the_limit(testbed):
    testbed.start_coordinator()
    worker = testbed.start_worker(memory_limit_mib=600)
    job = create_table_with_long_row(testbed).create_index(TextIndex("body", tokenizer="ngram5"))
    assert_job_ends_within_memory_limit(job, worker, may_fail=True)


@pytest.mark.parametrize("tokenizer", ["ngram3", "ngram5"])
def test_text_index_of_a_row_of_30_mib_stays_within_the_limit(testbed, small_worker, tokenizer):
    table = create_table_with_long_row(testbed)
    job = table.create_index(TextIndex("body", tokenizer=tokenizer))
    assert_job_ends_within_memory_limit(job, small_worker, may_fail=True)


@pytest.mark.parametrize(
    ("tokenizer", "text_mib"), [("chinese", 10), ("chinese", 8), ("default", 20)]
)
def test_chinese_row_without_separators_stays_within_the_limit(
    testbed, small_worker, tokenizer, text_mib
):
    character_count = (text_mib << 20) // 3
    code_points = np.random.default_rng(0).integers(0x4E00, 0x4E00 + 3000, character_count, "<u4")
    body = code_points.tobytes().decode("utf-32-le")
    table = testbed.coordinator.create_table([{"id": 1, "body": body}])
    job = table.create_index(TextIndex("body", tokenizer=tokenizer))
    assert_job_ends_within_memory_limit(job, small_worker, may_fail=True)


def create_table_with_long_words(testbed):
    letters = np.random.default_rng(0).integers(97, 123, 10 << 20, np.uint8)
    letters[::40] = ord(" ")
    return testbed.coordinator.create_table([{"id": 1, "body": letters.tobytes().decode()}])


def test_ngram_row_that_fits_its_worker_is_indexed(testbed, small_worker):
    table = create_table_with_long_words(testbed)
    job = table.create_index(TextIndex("body", tokenizer="ngram4"))
    assert_job_ends_within_memory_limit(job, small_worker)


def test_text_row_whose_vocabulary_has_just_doubled_stays_within_the_limit(testbed):
    testbed.start_coordinator()
    worker = testbed.start_worker(memory_limit_mib=435)
    job = create_table_with_long_words(testbed).create_index(TextIndex("body", tokenizer="ngram5"))
    assert_job_ends_within_memory_limit(job, worker, may_fail=True)


def create_han_row(text_mib, alphabet_size):
    generator, character_count = np.random.default_rng(0), (text_mib << 20) // 3
    code_points = generator.integers(0x4E00, 0x4E00 + alphabet_size, character_count, "<u4")
    return pa.table({"id": [1], "body": [code_points.tobytes().decode("utf-32-le")]})


def test_chinese_row_that_fits_its_worker_is_indexed(testbed, small_worker):
    table = testbed.coordinator.create_table(create_han_row(14, 30))
    job = table.create_index(TextIndex("body", tokenizer="chinese"))
    assert_job_ends_within_memory_limit(job, small_worker)


@pytest.mark.parametrize(("short_row_count", "column_count"), [(3000, 1), (0, 33)])
def test_ngram_row_with_other_rows_or_columns_stays_within_the_limit(
    testbed, short_row_count, column_count
):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker(memory_limit_mib=512)
    bodies = ["short row"] * short_row_count + create_strings(1, 63 << 19).to_pylist()
    columns = {f"title{index}": ["a"] * len(bodies) for index in range(1, column_count)}
    table = coordinator.create_table(pa.table({"id": range(len(bodies)), "body": bodies} | columns))
    job = table.create_index(TextIndex(["body", *columns], name="text", tokenizer="ngram3"))
    assert_job_ends_within_memory_limit(job, worker, may_fail=column_count > 1)


def test_row_of_consecutive_marks_stays_within_the_limit(testbed, small_worker):
    body = "\u0e01" + "\u0e48" * ((20 << 20) // 3)
    table = testbed.coordinator.create_table(pa.table({"id": [1], "body": [body]}))
    assert_job_ends_within_memory_limit(table.create_index(TextIndex("body")), small_worker)


def test_long_row_with_few_terms_is_indexed_on_a_small_worker(testbed, small_worker):
    table = testbed.coordinator.create_table([{"id": 1, "body": "repeated words " * (1 << 20)}])
    assert_job_ends_within_memory_limit(table.create_index(TextIndex("body")), small_worker)


def test_import_of_many_row_groups_stays_within_the_limit(testbed, small_worker):
    keys = np.arange(6000, dtype=np.int32)
    rows = pa.table({"id": keys} | {f"column{index}": keys for index in range(100)})
    content = encode_parquet(rows, row_group_size=1, use_dictionary=False)
    testbed.write_object("incoming/rows.parquet", content)
    job = testbed.coordinator.create_table().import_parquet(IMPORT_PREFIX)
    assert_job_ends_within_memory_limit(job, small_worker, may_fail=True)


def test_purge_of_rows_of_30_mib_stays_within_the_limit(testbed, small_worker):
    table = testbed.coordinator.create_table()
    for key in range(5):
        images = [random.Random(key).randbytes(30 << 20), b""]
        table.add(pa.table({"id": [key, 100 + key], "image": images}))
    table.create_index(ScalarIndex("id")).wait()
    table.delete("id >= 100")
    job = table.rebuild_indexes(purge=True)
    assert_job_ends_within_memory_limit(job, small_worker, may_fail=True)
    small_worker.stop()
    worker = testbed.start_worker(memory_limit_mib=352)
    assert_job_ends_within_memory_limit(table.rebuild_indexes(purge=True), worker)


def replace_worker_after_planning(testbed, start_build):
    """Plan a build for a worker of 8 GiB, and return it with the small worker that runs it."""
    large_worker = testbed.start_worker(memory_limit_mib=8192)
    large_worker.pause()
    job = start_build()
    wait_for("a lease", lambda: job.status()["attempt_count"])
    large_worker.stop()
    return job, testbed.start_worker(memory_limit_mib=WORKER_MEMORY_MIB)


def test_scalar_merge_that_was_planned_for_a_larger_worker_stays_within_the_limit(testbed):
    table = testbed.start_coordinator("--lease-timeout=3s").create_table()
    for first_key in range(0, 1_000_000, 250_000):
        keys = range(first_key, first_key + 250_000)
        table.add(pa.table({"id": keys, "url": create_strings(250_000, 150, first_key)}))
    job, worker = replace_worker_after_planning(
        testbed, lambda: table.create_index(ScalarIndex("url"), task_row_count=50_000)
    )
    assert_job_ends_within_memory_limit(job, worker)


@pytest.mark.slow
def test_vector_index_of_256_shards_stays_within_the_limit(testbed):
    table = testbed.start_coordinator().create_table()
    worker = testbed.start_worker(thread_count=6, memory_limit_mib=WORKER_MEMORY_MIB)
    for first_key in range(0, 256 * 2000, 2000):
        keys = range(first_key, first_key + 2000)
        table.add(pa.table({"id": keys, "embedding": create_vectors(2000, 32, first_key)}))
    job = table.create_index(VectorIndex("embedding"), shard_count=256)
    assert_job_ends_within_memory_limit(job, worker)


def test_key_lookup_that_was_planned_for_a_larger_worker_stays_within_the_limit(testbed):
    table = testbed.start_coordinator("--lease-timeout=3s").create_table()
    generator, titles = np.random.default_rng(0), pa.nulls(4_000_000, pa.string())
    for _ in range(16):
        table.add(pa.table({"id": generator.integers(2**62, size=len(titles)), "title": titles}))
    job, worker = replace_worker_after_planning(
        testbed, lambda: table.create_index(TextIndex("title"))
    )
    assert_job_ends_within_memory_limit(job, worker)


@pytest.mark.parametrize("has_disk", [False, True])
@pytest.mark.parametrize("cache_size", [0, 1, 23])
def test_query_node_with_a_cache_of_a_few_bytes_writes_and_searches(testbed, cache_size, has_disk):
    testbed.start_coordinator()
    testbed.start_worker()
    flags = [f"--cache-dir={testbed.directory}/cache"] if has_disk else []
    node = testbed.start_query_node(*flags, cache_size=cache_size)
    table = node.create_table([{"id": 1, "embedding": [1.0, 0.5]}], VectorIndex("embedding"))
    table.upsert([{"id": 2, "embedding": [0.5, 1.0]}])
    assert [row["id"] for row in table.search([0.0, 1.0]).to_list()] == [2, 1]


def test_text_that_no_index_covers_loads_within_the_limit(testbed):
    coordinator, worker = testbed.start_coordinator(), testbed.start_worker()
    index = TextIndex("body", tokenizer="ngram5")
    table = coordinator.create_table([{"id": -1, "body": "a"}], index, auto_index=False)
    worker.stop()
    for first_key in range(0, 7 * 800_000, 800_000):
        keys = range(first_key, first_key + 800_000)
        table.add(pa.table({"id": keys, "body": create_strings(len(keys), 30, first_key)}))
    node = testbed.start_query_node(thread_count=8, must_be_ready=False)
    assert_within_memory_limit(node, 60)


def test_search_of_long_keys_stays_within_the_limit(testbed, small_node):
    create_long_keys(testbed, 70_000, 8000)
    query = {"text": "item", "limit": 100_000, "columns": [], "timeout_ms": 60_000}
    response = small_node.send_query(**query, consistency="strong")
    assert_within_memory_limit(small_node)
    assert response.status == 413


def test_vector_search_of_long_keys_stays_within_the_limit(testbed, small_node):
    create_long_keys(testbed, 70_000, 8000, embedding=create_vectors(5000, 8))
    query = {"vector": [0.0] * 8, "limit": 100_000, "columns": [], "timeout_ms": 60_000}
    response = small_node.send_query(**query, consistency="strong")
    assert_within_memory_limit(small_node)
    assert response.status == 413


def test_list_of_long_keys_of_several_shards_stays_within_the_limit(testbed):
    testbed.start_coordinator()
    testbed.start_worker()
    create_long_keys(testbed, 70_000, 8000).create_index(TextIndex("title"), shard_count=7).wait()
    node, *_ = [
        testbed.start_query_node(memory_limit_mib=limit)
        for limit in [MIN_NODE_MEMORY_MIB, 1280, 1280, 1280]
    ]
    query = {"columns": [], "consistency": "strong", "timeout_ms": 60_000}
    node.send_query(**query).require_success()
    response = node.send_query(**query, limit=100_000)
    assert_within_memory_limit(node)
    assert response.status == 413, response


def test_json_response_that_barely_fits_stays_within_the_limit(testbed):
    testbed.start_coordinator()
    create_long_rows(testbed, 100_000, 4600)
    node = testbed.start_query_node()
    query = {"limit": 100_000, "columns": ["body"], "consistency": "strong", "timeout_ms": 60_000}
    # A kill by the watchdog closes the connection.
    with contextlib.suppress(ConnectionError), node.start_post("query", query) as connection:
        assert connection.getresponse().status in (200, 413)
    assert_within_memory_limit(node)


def test_response_that_barely_fits_stays_within_the_limit(testbed, small_node):
    create_long_keys(testbed, 100_000, 2000)
    query = {"limit": 100_000, "columns": [], "consistency": "strong", "timeout_ms": 60_000}
    response = small_node.send_query(**query)
    assert_within_memory_limit(small_node)
    assert response.status in (200, 413)


def test_append_of_a_long_chinese_row_stays_within_the_limit(small_node):
    small_node.create_table([{"id": 0, "body": "a"}], TextIndex("body", tokenizer="chinese"))
    small_node.send_post("append", create_han_row(28, 3000), timeout=60)
    assert_within_memory_limit(small_node, 5)
