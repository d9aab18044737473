"""Builds and imports that wait until a client publishes them."""

import json
import subprocess

import pyarrow.parquet as pq
import pytest
from harness import create_products, poll_until, start_cluster, wait_until
from stagedex import (
    BuildError,
    ConflictError,
    InvalidInputError,
    ScalarIndex,
    TextIndex,
    VectorIndex,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--query-nodes=2", "--import-prefixes=s3://stagedex/incoming"]
    flags += ["--cleanup-interval=500ms", "--pin-ttl=4s", "--version-retention=0s"]
    with start_cluster(tmp_path_factory.mktemp("staging"), *flags) as cluster:
        yield cluster


def list_keys(query):
    return [row["id"] for row in query.limit(10_000).to_list()]


def stage_stemmed_index(products, **options):
    products.create_index(TextIndex("title", name="words")).wait()
    index = TextIndex("title", name="words", tokenizer="english")
    job = products.create_index(index, publish="manual", **options)
    assert job.wait()["state"] == "staged"
    return job


def test_staged_index_answers_only_queries_that_name_it(products):
    job = stage_stemmed_index(products)
    served, staged = products.search("hats"), products.search("hats").staged_build(job.build_id)
    assert list_keys(served) == []
    assert list_keys(staged) == list(range(2, 200, 4))
    result = staged.execute()
    assert (result.version, result.indexes) == (served.execute().version, {"words": job.build_id})
    with pytest.raises(InvalidInputError, match="version and staged_build"):
        staged.version(result.version).execute()

    assert job.publish()["committed_version"] == result.version + 1
    assert job.publish()["committed_version"] == result.version + 1
    assert list_keys(served) == list(range(2, 200, 4))
    with pytest.raises(ConflictError, match="not staged"):
        staged.execute()


@pytest.mark.parametrize("shard_count", [1, 3])
def test_staged_compaction_follows_writes_on_every_node(cluster, connection, shard_count):
    table = connection.create_table(f"compacted-{shard_count}")
    for first_key in range(0, 1200, 200):
        table.add(create_products(first_key, 200))
    table.create_index(VectorIndex("embedding"), TextIndex("title"), ScalarIndex("id")).wait()
    table.delete("id >= 100 AND id < 300")
    job = table.rebuild_indexes(publish="manual", shard_count=shard_count)
    assert job.wait()["stages"][0]["name"] == "compact"
    tables = [cluster.connect([url]).open_table(table.name) for url in cluster.list_urls()]

    def compare_results():
        for other in tables:
            queries = [other.search(), other.search().where("id < 700"), other.search("word7")]
            queries.append(other.search([0.0] * 8).exhaustive())
            for query in (query.consistency("strong").limit(2000) for query in queries):
                assert query.staged_build(job.build_id).to_list() == query.to_list()
            keys = list_keys(other.search([0.0] * 8).nprobes(1000).staged_build(job.build_id))
            assert sorted(keys) == list_keys(table.search())

    for step in range(4):
        table.delete("id >= ? AND id < ?", 7 + 300 * step, 208 + 300 * step)
        compare_results()
        table.upsert(create_products(100 * step, 10))
        compare_results()
    staged = table.search("word7").staged_build(job.build_id)
    wait_until(lambda: staged.execute().flat_scan_row_count == 0)
    compare_results()
    expected = list_keys(table.search())
    job.publish()
    assert list_keys(table.search()) == expected
    assert table.verify()["ok"]


def test_aborted_build_is_refused_and_its_files_are_removed(cluster, products):
    job = stage_stemmed_index(products)
    assert job.cancel()["state"] == "aborted"
    with pytest.raises(ConflictError, match="is aborted"):
        job.publish()
    for build_id in (job.build_id, "unknown"):
        with pytest.raises(ConflictError):
            products.search("hats").staged_build(build_id).execute()
    wait_until(lambda: not list(cluster.directory.rglob(f"*{job.build_id}*/*")))
    retry = job.retry()
    assert retry.wait()["state"] == "staged"
    retry.cancel()


def test_unpublished_build_is_aborted_after_its_timeout(products):
    job = stage_stemmed_index(products, staged_timeout=3)
    wait_until(lambda: job.status()["state"] != "staged")
    with pytest.raises(BuildError, match="staged_timeout_ms = 3000"):
        job.wait()


def test_invalid_requests_are_refused(products):
    index = TextIndex("title")
    for options, message in [
        ({"publish": "later"}, "unknown variant"),
        ({"staged_timeout": 5}, "requires publish"),
        ({"publish": "manual", "staged_timeout": 0}, "must be from 1"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            products.create_index(index, **options)
    job = products.create_index(index)
    job.wait()
    with pytest.raises(ConflictError, match="is committed"):
        job.publish()


def test_staged_import_is_appended_when_it_is_published(cluster, table):
    table.add(create_products(0, 10))
    path = f"stagedex/incoming/{table.name}.parquet"
    pq.write_table(create_products(10, 10), path, filesystem=cluster.open_store())
    output = cluster.run_command("append", table.name, f"s3://{path}", "--publish=manual", "--json")
    job = table.get_build(json.loads(output)["build_id"])
    assert list_keys(table.search().staged_build(job.build_id)) == list(range(20))
    assert table.count_rows() == 10
    assert job.publish()["row_count"] == 10
    assert table.count_rows() == 20


def test_command_line_stages_compares_and_publishes(cluster, products, tmp_path):
    name, path = products.name, tmp_path / "queries.jsonl"
    cluster.run_command("build", name, "--text=title")
    flags = ["--text=title", "--tokenizer=english", "--publish=manual", "--json"]
    build = json.loads(cluster.run_command("build", name, *flags))
    assert build["state"] == "staged"
    flags = ["--text=hats", "--limit=1", f"--staged-build={build['build_id']}", "--json"]
    assert json.loads(cluster.run_command("query", name, *flags))["rows"][0]["id"] == 2

    path.write_text('{"text": "blue"}\n\n{"text": "hats"}\n')
    compare = ["build", "compare", name, build["build_id"], str(path)]
    comparison = json.loads(cluster.run_command(*compare, "--json"))
    assert comparison["mean_overlap"] == 0.5
    assert comparison["lowest_overlaps"] == [{"line": 3, "overlap": 0.0}]
    assert [comparison[side]["empty_result_count"] for side in ("served", "staged")] == [1, 0]
    assert "Mean overlap of 2 queries: 0.500" in cluster.run_command(*compare, "--min-overlap=0.5")
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command(*compare, "--min-overlap=0.6")
    assert "committed as version" in cluster.run_command(
        "build", "publish", name, build["build_id"]
    )


def test_staged_build_survives_its_leader(testbed):
    leader = testbed.start_coordinator()
    node = testbed.start_query_node()
    testbed.start_worker()
    table = node.connect().create_table("products")
    table.add(create_products(0, 100))
    job = table.create_index(TextIndex("title"), publish="manual")
    job.wait()
    leader.stop()
    assert list_keys(table.search("word7").staged_build(job.build_id)) == [7]
    testbed.start_coordinator()
    assert job.publish()["state"] == "committed"


def test_staged_build_survives_a_forward_step_of_the_store_clock(testbed):
    coordinator = testbed.start_coordinator("--lease-timeout=2s", store_proxy=True)
    testbed.start_worker()
    table = coordinator.create_table(create_products(0, 100))
    job = table.create_index(TextIndex("title"), publish="manual")
    job.wait()
    coordinator.stop()

    def postdate_clock(request):
        reply = request.forward()
        reply.headers["last-modified"] = "Fri, 01 Jan 2100 00:00:00 GMT"
        return reply

    coordinator.store_proxy.intercept_requests("HEAD", "/clock", postdate_clock)
    coordinator.start().wait_until_ready()
    assert not poll_until(lambda: job.status()["state"] == "aborted", 10)
    assert job.publish()["state"] == "committed"
