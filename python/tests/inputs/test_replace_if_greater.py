"""Imports that replace all rows, and resolve later writes with `if_greater`."""

import io
import itertools
import random
import threading

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import IMPORT_PREFIX, run_concurrently, wait_for
from stagedex import BuildError, ConflictError, TextIndex

from .test_import_modes import create_rows, fill_table, read_revisions, replace_rows

OPTIONS = {"mode": "replace", "if_greater": "revision"}


def assert_revisions(table, expected, build_id=None):
    """Compare the result of a scan and that of each index with the dict `expected`."""
    queries = [table.search(), table.search("item"), table.search().where("revision >= 0")]
    for query in [*queries, table.search([0, 1]).nprobes(10_000)]:
        query = query.staged_build(build_id) if build_id else query.consistency("strong")
        assert sorted(read_revisions(query)) == sorted(expected.items())
        assert query.execute().flat_scan_row_count == 0


def write_source_object(testbed, rows):
    content = io.BytesIO()
    pq.write_table(rows, content)
    testbed.write_object("incoming/rows.parquet", content.getvalue())


@pytest.mark.parametrize("compacts", [False, True])
def test_greater_rows_and_later_writes_stay(table, write_source, compacts):
    fill_table(table)
    table.upsert(pa.concat_tables([create_rows([1, 600], 9), create_rows([601], 5)]))
    since_version = table.upsert(create_rows([602], 4))["version"]
    table.upsert(pa.concat_tables([create_rows([2, 603, 1400], 6), create_rows([3, 604], 2)]))
    table.update([{"id": 605, "revision": 5}, {"id": 606, "revision": 7}])
    table.add(create_rows([2000, 2001], 1))
    table.delete("id IN (607, 608, 1401, 2001)")
    table.upsert(create_rows([608], 1))
    # The first matches only the table's row, and the second only those of the source.
    table.delete("id = 609 AND revision = 0")
    table.delete("id BETWEEN 610 AND 612 AND title = 'item revision5'")
    table.upsert(create_rows([611], 3))
    table.add_column("stock", "Int64")
    if compacts:
        table.rebuild_indexes(purge=True).wait()
    source = write_source(create_rows(range(500, 900), 5), create_rows(range(900, 1500), 5))
    status = table.import_parquet(source, since_version=since_version, **OPTIONS).wait()

    expected = dict.fromkeys(set(range(500, 1500)) - {607, 609, 610, 612, 1401}, 5)
    expected |= {2: 6, 3: 2, 600: 9, 603: 6, 606: 7, 608: 1, 611: 3, 1400: 6, 2000: 1}
    assert_revisions(table, expected)
    assert status["row_count"] == len(expected)
    titles = table.search().where("id IN (605, 606)").select("title").to_list()
    assert [row["title"] for row in titles] == ["item revision5", "item revision0"]
    assert table.list_versions()[-1]["operation"] == "replace"
    assert table.verify()["ok"]
    table.upsert(create_rows([2, 700], 10))
    table.rebuild_indexes(purge=True).wait()
    assert_revisions(table, expected | {2: 10, 700: 10})


@pytest.mark.parametrize(
    ("write", "message"),
    [
        (lambda table: table.update([{"id": 1, "title": "item"}]), "without raising"),
        (lambda table: table.upsert(create_rows([999], -1)), "without raising"),
        (lambda table: table.add(create_rows([5000], None)), "without raising"),
        (lambda table: table.restore(2), "restored or replaced"),
    ],
)
def test_write_that_does_not_raise_the_column_is_a_conflict(table, write_source, write, message):
    fill_table(table)
    job = replace_rows(
        table, write_source(create_rows(range(10), 1)), publish="manual", if_greater="revision"
    )
    job.wait()
    write(table)
    wait_for("the end of the import", lambda: job.status()["state"] != "staged")
    for attempt in (lambda: job, job.retry):
        with pytest.raises(BuildError, match=f"version 4 .*{message}") as failure:
            attempt().wait()
        assert failure.value.status["state"] == "conflict"
    assert table.count_rows() >= 1000


def test_group_does_not_hide_a_write_that_does_not_raise_the_column(testbed):
    coordinator = testbed.start_coordinator(store_proxy=True)
    testbed.start_worker()
    table = coordinator.create_table([{"id": 0, "revision": 0}])
    write_source_object(testbed, pa.table({"id": [1], "revision": [1]}))
    coordinator.store_proxy.delay_requests(0.3, "PUT", "/heads/")

    def upsert_row(key):
        return coordinator.send_post("upsert", [{"id": key, "revision": 1}]).require_success()

    # Until one version has both writes of a new key.
    for start in itertools.count(100, 100):
        keys = [*range(start, start + 20), *[start + 50] * 2]
        results = run_concurrently(upsert_row, keys)
        if results[-1]["version"] == results[-2]["version"]:
            break
    job = table.import_parquet(IMPORT_PREFIX, since_version=results[-1]["version"] - 1, **OPTIONS)
    status = coordinator.wait_for_build(job)
    assert status["state"] == "conflict"
    assert "without raising" in status["error"]


def test_staged_replacement_keeps_up_with_writes(table, write_source):
    fill_table(table)
    source, expected = write_source(create_rows(range(900), 5)), dict.fromkeys(range(900), 5)
    job = replace_rows(table, source, publish="manual", if_greater="revision")
    job.wait()
    for key in range(3):
        table.upsert(create_rows([key, 2000 + key], 6))
        table.delete(f"id = {100 + key} OR id = {1999 + key}")
        expected |= {key: 6, 2000 + key: 6}
        expected = {id_: it for id_, it in expected.items() if id_ not in (100 + key, 1999 + key)}
        assert_revisions(table, expected, job.build_id)
    table.rebuild_indexes().wait()
    table.create_index(TextIndex("title", tokenizer="english")).wait()
    table.update([{"id": 950, "revision": 1}])
    assert job.publish()["state"] == "committed"
    assert_revisions(table, expected | {950: 1})
    assert table.verify()["ok"]


@pytest.mark.parametrize("catches_up", [False, True])
def test_write_stays_if_a_later_filter_deletes_its_replacement(table, write_source, catches_up):
    fill_table(table)
    source = write_source(create_rows([1], 1), create_rows([2], 5))
    job = replace_rows(table, source, publish="manual", if_greater="revision")
    job.wait()
    table.upsert(create_rows([2], 3))
    if catches_up:
        assert_revisions(table, {1: 1, 2: 5}, job.build_id)
    assert table.delete("title = 'item revision5'")["row_count"] == 0
    assert_revisions(table, {1: 1, 2: 3}, job.build_id)
    job.publish()
    assert_revisions(table, {1: 1, 2: 3})
    assert table.verify()["ok"]


@pytest.mark.parametrize("compacts", [False, True])
@pytest.mark.parametrize("revision", [0, 3])
def test_compaction_revives_no_row_of_a_repeated_key(table, write_source, compacts, revision):
    fill_table(table)
    since_version = table.add(create_rows([2], revision))["version"] - 1
    table.delete("id = 3")
    if compacts:
        table.rebuild_indexes(purge=True).wait()
    source = write_source(create_rows([1], 1))
    table.import_parquet(source, since_version=since_version, **OPTIONS).wait()
    assert_revisions(table, {1: 1, 2: revision})


def test_replacement_drops_the_older_copy_of_a_deleted_write(testbed, node):
    table = node.create_table(create_rows([1, 2, 3], 0), TextIndex("title"))
    copy = create_rows([2], 0).set_column(1, "title", [["copy"]])
    since_version = table.add(copy)["version"] - 1
    table.delete("title = 'copy' OR id = 3")
    table.rebuild_indexes(purge=True).wait()
    write_source_object(testbed, create_rows([1], 1))
    table.import_parquet(IMPORT_PREFIX, since_version=since_version, **OPTIONS).wait()
    assert read_revisions(table.search().consistency("strong")) == [(1, 1)]


@pytest.mark.parametrize("seed", range(3))
def test_compactions_do_not_change_the_rows_that_a_replacement_keeps(table, write_source, seed):
    """All rows have one of few keys and the same revision, so only a title identifies a write."""
    generator, serials = random.Random(seed), itertools.count()

    def append_rows():
        titles = [f"row{next(serials)}" for _ in range(20)]
        rows = create_rows(generator.choices(range(5), k=20), 0).set_column(1, "title", [titles])
        return table.add(rows)["version"], titles

    since_version, live_titles = append_rows()
    old_titles = set(live_titles)
    table.create_index(TextIndex("title")).wait()

    def write_rows():
        for _ in range(2):
            live_titles.extend(append_rows()[1])
            titles = [live_titles.pop(generator.randrange(len(live_titles))) for _ in range(4)]
            table.delete(f"title IN {tuple(titles)}")

    for _ in range(3):
        write_rows()
        table.rebuild_indexes(purge=True).wait()
    options = {"since_version": since_version, "publish": "manual", **OPTIONS}
    job = table.import_parquet(write_source(create_rows([100], 1)), **options)
    job.wait()
    write_rows()
    job.publish()
    rows = (
        table.search().where("id < 100").select("title").consistency("strong").limit(999).to_list()
    )
    assert sorted(row["title"] for row in rows) == sorted(set(live_titles) - old_titles)
    assert table.verify()["ok"]


def test_invalid_column_or_value_fails_the_import(table, write_source):
    fill_table(table)
    for rows, column, message in [
        (create_rows([5000], None), "revision", "null, NaN or omitted"),
        (create_rows([1], 1), "embedding", "numbers, times or strings"),
        (create_rows([1], 1), "unknown", "unknown"),
    ]:
        with pytest.raises(BuildError, match=message) as failure:
            replace_rows(table, write_source(rows), if_greater=column).wait()
        assert failure.value.status["state"] == "failed"
    assert table.count_rows() == 1000


def test_empty_table_and_repeated_keys_of_the_source(table, write_source):
    table.import_parquet(write_source(create_rows([1, 2], 2)), **OPTIONS).wait()
    source = write_source(create_rows([1, 2, 2], 1), create_rows([1, 3, 3], 3))
    table.import_parquet(source, since_version=table.describe()["version"], **OPTIONS).wait()
    assert sorted(read_revisions(table.search())) == [(1, 1), (1, 3), (2, 2), (3, 3), (3, 3)]


def test_no_write_is_undone_across_cleanup_and_crashes(testbed):
    timers = ["--version-retention=1s", "--pin-ttl=2s", "--cleanup-interval=500ms"]
    node = testbed.start_cluster("--lease-timeout=2s", *timers)
    table = node.create_table()
    fill_table(table)
    write_source_object(testbed, create_rows(range(500, 1500), 5))
    job = replace_rows(table, IMPORT_PREFIX, publish="manual", if_greater="revision")
    expected, is_done, results = dict.fromkeys(range(500, 1500), 5), threading.Event(), []

    def write_rows(client):
        generator, writer = random.Random(client), node.connect().open_table(table.name)
        for revision in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count(6)):
            key, choice = client + 50 * generator.randrange(40), generator.randrange(6)
            if choice < 2:
                result = writer.delete(f"id = {key}" + " AND revision >= 0" * choice)
                expected.pop(key, None)
            else:
                result = (writer.upsert if choice < 4 else writer.update)(
                    create_rows([key], revision)
                )
                expected.update({key: revision} if result["row_count"] else {})
            results.append(result)

    def wait_for_writes():
        result_count = len(results)
        wait_for("further writes", lambda: len(results) > result_count + 100)

    clients = [testbed.start_thread(write_rows, client) for client in range(8)]
    try:
        assert node.wait_for_build(job)["state"] == "staged"
        wait_for_writes()
        earlier_version = results[-1]["version"]
        response = node.send_query(staged_build=job.build_id, limit=1).require_success()
        assert response["version"] >= earlier_version
        testbed.coordinator.restart()
        wait_for_writes()
        node.send_post(f"builds/{job.build_id}/publish").require_success()
        testbed.worker.stop()
        testbed.start_worker()
        wait_for("the commit", lambda: job.status()["state"] not in ("staged", "running"))
        assert job.wait()["state"] == "committed"
        wait_for_writes()
    finally:
        is_done.set()
    for client in clients:
        client.result()
    assert_revisions(table, expected)
    assert table.verify()["ok"]

    wait_for("the expiry of version 3", lambda: table.list_versions()[0]["version"] > 3)
    with pytest.raises(ConflictError, match="since_version 3 has expired"):
        table.import_parquet(IMPORT_PREFIX, since_version=3, **OPTIONS)
