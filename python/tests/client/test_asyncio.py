"""Concurrency and cancellation in the asyncio client. `test_failures.py` covers both clients."""

import asyncio
import contextlib
import inspect
import random
import subprocess
import sys
import threading
from urllib.parse import urlsplit

import pyarrow as pa
import pytest
import stagedex
from harness import API_KEY, HANG_TIMEOUT, pause_processes
from harness.proxies import HttpProxy

# An unawaited coroutine is a fault of the client.
pytestmark = pytest.mark.filterwarnings("error:coroutine .* was never awaited")


@pytest.fixture
def proxy(cluster):
    with HttpProxy(urlsplit(cluster.list_urls()[0]).port) as proxy:
        yield proxy


def run_with_table(urls, table, use_table, **options):
    """Return the result of `use_table`, after which no task may remain or have failed unseen."""

    async def run_test():
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
        async with (
            asyncio.timeout(HANG_TIMEOUT),
            stagedex.connect_async(urls, api_key=API_KEY, **options) as connection,
        ):
            result = await use_table(await connection.open_table(table.name))
        await asyncio.sleep(0)
        assert asyncio.all_tasks() == {asyncio.current_task()}
        assert not errors
        return result

    return asyncio.run(run_test())


async def wait_for_event(event):
    assert await asyncio.to_thread(event.wait, HANG_TIMEOUT)


async def cancel_task(task):
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


def record_paths(proxy):
    paths, handle_http = [], proxy.handle_http

    def record_path(request):
        paths.append(request.path)
        return handle_http(request)

    proxy.handle_http = record_path
    return paths


@pytest.mark.parametrize("name", ["Connection", "Table", "Query", "BuildJob"])
def test_both_clients_have_the_same_methods_and_parameters(name):
    def describe_methods(handle_type):
        return {
            name: inspect.signature(method).parameters
            for name, method in inspect.getmembers(handle_type, callable)
            if not name.startswith("_")
        }

    methods = describe_methods(getattr(stagedex, name))
    assert methods and methods == describe_methods(getattr(stagedex, f"Async{name}"))


def test_type_checker_sees_the_signatures_of_both_clients(tmp_path):
    program = """
from typing import assert_type
import stagedex

table = assert_type(stagedex.connect().open_table("items"), stagedex.Table)
assert_type(table.add([{"id": 1}], idempotency_key="load"), stagedex.WriteResult)
assert_type(table.rebuild_indexes().retry().wait(), stagedex.BuildStatus)
assert_type(table.search("red").limit(1).execute(), stagedex.QueryResult)
table.add([], unknown=1)  # type: ignore[call-arg]

async def use_table() -> None:
    table = assert_type(await stagedex.connect_async().open_table("items"), stagedex.AsyncTable)
    assert_type(await table.rebuild_indexes(), stagedex.AsyncBuildJob)
    assert_type(await table.search("red").limit(1).execute(), stagedex.QueryResult)
    table.add([])  # type: ignore[unused-coroutine]
"""
    # Following these packages would take ten times as long.
    config = "[mypy]\n[mypy-numpy.*,pandas.*,polars.*,pyarrow.*]\nfollow_imports = skip\n"
    (tmp_path / "mypy.ini").write_text(config)
    command = [sys.executable, "-m", "mypy", "--strict", "-c", program]
    subprocess.run(command, cwd=tmp_path, check=True)


def test_synchronous_client_works_inside_an_event_loop(products, small_parts):
    async def use_client():
        products.add({"id": key} for key in range(200, 500))
        return products.count_rows("id >= 0")

    assert asyncio.run(use_client()) == 500


def test_results_equal_those_of_the_synchronous_client(cluster, products):
    async def use_table(table):
        job = await table.create_index(stagedex.TextIndex("title"))
        assert (await job.wait())["state"] == "committed"
        for row_count in (3, 150):
            query, expected = (
                each.search("red").select("title", "embedding").limit(row_count)
                for each in (table, products)
            )
            products.describe()
            assert await query.to_arrow() == expected.to_arrow()
            assert await query.to_list() == expected.to_list()
            assert (await query.to_pandas()).equals(expected.to_pandas())
            assert (await query.to_polars()).equals(expected.to_polars())
        with pytest.raises(stagedex.InvalidInputError, match="'title'"):
            await table.upsert([{"id": 1, "title": "a"}, {"id": 2, "title": 2}])

    run_with_table(cluster.list_urls(), products, use_table)


@pytest.mark.parametrize("max_concurrency", [1, 8])
def test_concurrent_tasks_read_their_writes_within_max_concurrency(proxy, table, max_concurrency):
    connections = set()

    def record_connection(request):
        connections.add(request.client_address)
        return request.forward()

    async def use_table(table):
        async def add_and_read(key):
            await table.add([{"id": key}])
            assert await table.search().where("id = ?", key).to_list() == [{"id": key}]

        await asyncio.gather(*map(add_and_read, range(40)))

    proxy.handle_http = record_connection
    run_with_table(proxy.url, table, use_table, max_concurrency=max_concurrency)
    assert len(connections) == max_concurrency
    assert table.count_rows() == 40


@pytest.mark.parametrize("max_concurrency", [0, 1.5, None])
def test_invalid_max_concurrency_is_refused(max_concurrency):
    with pytest.raises(stagedex.InvalidInputError, match="max_concurrency"):
        stagedex.connect_async(max_concurrency=max_concurrency)


def test_connection_outlives_its_event_loop(cluster, products):
    connection = stagedex.connect_async(cluster.list_urls(), api_key=API_KEY, max_concurrency=2)
    table = asyncio.run(connection.open_table(products.name))

    async def count_concurrently():
        return await asyncio.gather(*(table.count_rows("id < ?", key) for key in range(9)))

    assert asyncio.run(count_concurrently()) == asyncio.run(count_concurrently()) == [*range(9)]
    asyncio.run(connection.close())


def test_queries_get_their_own_responses_among_cancelled_ones(cluster, products):
    generator = random.Random(0)

    async def use_table(table):
        async def run_queries(key):
            query, cancelled_count = table.search().where("id = ?", key), 0
            for _ in range(20):
                task = asyncio.create_task(table.search().where("id = ?", key + 100).to_list())
                for _ in range(generator.randrange(20)):
                    await asyncio.sleep(0)
                cancelled_count += task.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await task
                assert await query.to_list() == [{"id": key}]
            return cancelled_count

        return sum(await asyncio.gather(*map(run_queries, range(8))))

    assert run_with_table(cluster.list_urls(), products, use_table, max_concurrency=6) > 0


def test_timeout_of_the_caller_is_not_retried(cluster, products):
    async def use_table(table):
        with pause_processes(cluster.list_processes("query-node")), pytest.raises(TimeoutError):
            async with asyncio.timeout(0.1):
                await table.search().to_list()
        assert await table.count_rows() == 200

    run_with_table(cluster.list_urls(), products, use_table, max_concurrency=1)


@pytest.mark.parametrize(
    ("row_count", "path_part", "stored_count"),
    [(1, "/append", 1), (300, "/transactions", 0), (300, "/parts/1", 0), (300, "/commit", 300)],
)
def test_cancelled_write_is_atomic_and_its_key_completes_it(
    proxy, table, small_parts, row_count, path_part, stored_count
):
    rows = [{"id": key} for key in range(row_count)]

    async def use_table(table):
        with proxy.hold_first_response("POST", path_part) as has_arrived:
            task = asyncio.create_task(table.add(rows, idempotency_key="load"))
            await wait_for_event(has_arrived)
            await cancel_task(task)
        assert await table.count_rows() == stored_count
        assert (await table.add(rows, idempotency_key="load"))["version"] == 2
        assert await table.count_rows() == row_count

    run_with_table(proxy.url, table, use_table)


def test_blocked_source_stalls_neither_the_loop_nor_its_cancellation(proxy, table, small_parts):
    is_blocked, is_released, is_cancelled = (threading.Event() for _ in range(3))
    batch, abort_statuses = pa.record_batch({"id": range(100)}), []

    def read_batches():
        yield from [batch] * 4
        is_blocked.set()
        is_released.wait(HANG_TIMEOUT)

    def abort_after_cancellation(request):
        is_cancelled.wait(HANG_TIMEOUT)
        reply = request.forward()
        abort_statuses.append(reply.status)
        return reply

    async def use_table(table):
        reader = pa.RecordBatchReader.from_batches(batch.schema, read_batches())
        task = asyncio.create_task(table.add(reader))
        await wait_for_event(is_blocked)
        while not any(path.endswith("/keep-alive") for path in paths):
            assert await table.count_rows() == 0
            await asyncio.sleep(0.05)
        await cancel_task(task)
        is_cancelled.set()

    proxy.intercept_requests("POST", "/abort", abort_after_cancellation)
    paths = record_paths(proxy)
    try:
        run_with_table(proxy.url, table, use_table)
    finally:
        is_released.set()
    assert abort_statuses == [204]
    assert table.count_rows() == 0


def test_cancelled_adds_of_blocked_sources_do_not_block_later_calls(proxy, table):
    is_blocked, is_released = threading.Event(), threading.Event()

    def read_rows():
        is_blocked.set()
        is_released.wait()
        yield {"id": 1}

    async def use_table(table):
        task = asyncio.create_task(table.add(read_rows()))
        await wait_for_event(is_blocked)
        await cancel_task(task)
        await table.add([{"id": 2}])

    try:
        run_with_table(proxy.url, table, use_table, max_concurrency=1)
    finally:
        is_released.set()
    assert table.search().consistency("strong").to_list() == [{"id": 2}]


def test_write_that_is_cancelled_during_its_conversion_is_never_sent(proxy, table):
    async def use_table(table):
        with proxy.hold_first_response("GET", table.name) as has_arrived:
            task = asyncio.create_task(table.add([{"id": 1}]))
            await wait_for_event(has_arrived)
            await cancel_task(task)
            # This needs the only permit for a conversion, and the only one for a request.
            await table.add([{"id": 2}])

    run_with_table(proxy.url, table, use_table, max_concurrency=1)
    assert table.search().consistency("strong").to_list() == [{"id": 2}]


def test_cancelled_wait_leaves_the_build_running(proxy, products):
    async def use_table(table):
        job = await table.create_index(stagedex.ScalarIndex("id"), publish="manual")
        with proxy.hold_first_response("GET", "wait_ms") as has_arrived:
            task = asyncio.create_task(job.wait())
            await wait_for_event(has_arrived)
            await cancel_task(task)
        assert (await job.wait())["state"] == "staged"
        assert (await job.publish())["state"] == "committed"

    run_with_table(proxy.url, products, use_table)
