"""What imports do to repeated keys, to grouped writes and to values that their source lacks."""

import contextlib
import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import IMPORT_PREFIX, require_condition, run_concurrently, wait_until
from harness.data import encode_parquet
from stagedex import BuildError, ConflictError, InvalidInputError

from .test_replace_if_greater import OPTIONS, write_source_object


def create_rows(*rows):
    """Each of `rows` has a key, a tag and a revision."""
    return pa.table(list(zip(*rows, strict=True)), names=["id", "tag", "revision"])


def read_tags(table):
    rows = table.search().select("tag").consistency("strong").limit(1000).to_list()
    return "".join(sorted(row["tag"] for row in rows))


def write_named_objects(testbed, names):
    """Each object has the key 1, and its name as the tag."""
    for revision, name in enumerate(names):
        rows = create_rows((1, name, revision))
        testbed.write_object(f"incoming/{name}.parquet", encode_parquet(rows))


@pytest.mark.parametrize("template", ["day-{}", "{}/rows", "day={}/rows", "day=1/hour={}/rows"])
def test_upsert_orders_numbered_objects_by_value(testbed, node, template):
    table = node.create_table()
    write_named_objects(testbed, [template.format(day) for day in (2, 9, 10)])
    table.import_parquet(IMPORT_PREFIX, mode="upsert").wait()
    assert read_tags(table) == template.format(10)


def test_upsert_needs_if_greater_to_repeat_a_key_in_objects_of_ambiguous_order(testbed, node):
    table = node.create_table()
    write_named_objects(testbed, ["202701091530", "20270110"])
    with pytest.raises(BuildError, match="repeats a key, and its rows have no order"):
        table.import_parquet(IMPORT_PREFIX, mode="upsert").wait()
    table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater="revision").wait()
    assert read_tags(table) == "20270110"


@pytest.mark.parametrize(
    "values",
    [
        ("20270109153000", "202701101530"),
        ("2027010915", "20270110"),
        ("1700000000123", "1700000500"),
        ("1700000000.25", "1700000000.5"),
    ],
    ids=str,
)
def test_partitions_of_two_precisions_have_no_order(testbed, node, values):
    table = node.create_table()
    write_named_objects(testbed, [f"run={value}/rows" for value in values])
    with pytest.raises(BuildError, match="repeats a key, and its rows have no order"):
        table.import_parquet(IMPORT_PREFIX, mode="upsert").wait()


PASSAGES = [(1, "a", 1), (1, "b", 2), (1, "c", 3)]


@pytest.mark.parametrize("is_staged", [False, True])
@pytest.mark.parametrize(
    ("source_rows", "write", "expected", "discarded_count"),
    [
        (PASSAGES, lambda table: None, "abc", 0),
        ([(1, "x", 0), (1, "y", 3)], lambda table: None, "xy", 0),
        ([(1, "x", 1), (1, "y", 2)], lambda table: None, "abc", 2),
        (PASSAGES, lambda table: table.add(create_rows((1, "d", 4))), "abcd", 3),
        (PASSAGES, lambda table: table.add(create_rows((1, "d", 3))), "abcd", 3),
        (PASSAGES, lambda table: table.add(create_rows((1, "d", 0))), "abcd", 3),
        ([(1, "x", 0), (1, "y", 5)], lambda table: table.add(create_rows((1, "d", 4))), "xy", 0),
        (PASSAGES, lambda table: table.upsert(create_rows((1, "d", 4))), "d", 3),
        (PASSAGES, lambda table: table.delete("tag = 'c'"), "ab", 1),
        ([(1, "a", 5), (1, "y", 5)], lambda table: table.delete("tag = 'a'"), "y", 1),
        ([(1, "x", 5), (2, "y", 5)], lambda table: table.delete("tag <= 'c'"), "y", 1),
    ],
)
def test_replace_decides_on_all_rows_of_a_key(
    table, write_source, source_rows, write, expected, discarded_count, is_staged
):
    since_version = table.add(create_rows(*PASSAGES))["version"]
    source = write_source(*map(create_rows, source_rows))
    if not is_staged:
        write(table)
    job = table.import_parquet(source, since_version=since_version, publish="manual", **OPTIONS)
    job.wait()
    if is_staged:
        write(table)
    status = job.publish()
    assert read_tags(table) == expected
    assert status["discarded_row_count"] == discarded_count


@pytest.mark.parametrize("is_staged", [False, True])
@pytest.mark.parametrize("text", ["tag = 'd'", "id = 1 AND tag = 'd'"])
@pytest.mark.parametrize(("stored_tag", "expected"), [("d", "a"), ("b", "ab")])
def test_replace_compares_the_rows_that_a_delete_leaves(
    table, write_source, stored_tag, expected, text, is_staged
):
    """The filter matches the greatest row of the source, and with tag "d" also the table's."""
    since_version = table.add(create_rows((1, "a", 5), (1, stored_tag, 8)))["version"]
    source = write_source(create_rows((1, "x", 4), (1, "d", 9)))
    if not is_staged:
        table.delete(text)
    job = table.import_parquet(source, since_version=since_version, publish="manual", **OPTIONS)
    job.wait()
    if is_staged:
        table.delete(text)
    assert job.publish()["discarded_row_count"] == 2
    assert read_tags(table) == expected
    assert table.verify()["ok"]


@pytest.mark.parametrize("staged_write_count", [0, 1, 2])
@pytest.mark.parametrize(("revision", "state"), [(9, "committed"), (10, "conflict")])
def test_replace_revives_no_row_that_was_updated_and_deleted(
    table, write_source, revision, state, staged_write_count
):
    since_version = table.add(create_rows((1, "a", 1), (1, "b", 9)))["version"]
    source = write_source(create_rows((1, "a", 1), (1, "b", revision)))
    writes = [
        lambda: table.update(create_rows((1, "c", 5)), if_greater="revision"),
        lambda: table.delete("tag = 'c'"),
    ]
    for write in writes[: 2 - staged_write_count]:
        write()
    job = table.import_parquet(source, since_version=since_version, publish="manual", **OPTIONS)
    with contextlib.suppress(BuildError):
        job.wait()
    for write in writes[2 - staged_write_count :]:
        write()
    with contextlib.suppress(BuildError, ConflictError):
        job.publish()
    assert (job.status()["state"], read_tags(table)) == (state, "b")


def test_replace_needs_since_version_after_a_replace_that_kept_a_write(table, write_source):
    since_version = table.add(create_rows((1, "a", 1)))["version"]
    source = write_source(create_rows((1, "a", 1)))
    table.add(create_rows((2, "b", 2)))
    table.import_parquet(source, since_version=since_version, **OPTIONS).wait()
    with pytest.raises(InvalidInputError, match="since_version is required"):
        table.import_parquet(source, **OPTIONS)
    assert read_tags(table) == "ab"


def test_replace_resolves_repeated_keys_within_the_memory_limit(testbed):
    def create_revisions(keys, revision):
        return pa.table({"id": keys, "revision": np.full(len(keys), revision)})

    node, keys = testbed.start_coordinator(), np.arange(200_000)
    worker = testbed.start_worker(memory_limit_mib=256)
    table = node.create_table(create_revisions(keys[:1], 3))
    rows = create_revisions(np.repeat(keys, 30), 3)
    testbed.write_object("incoming/rows.parquet", encode_parquet(rows))
    since_version = table.import_parquet(IMPORT_PREFIX).wait()["committed_version"]
    table.add(create_revisions(keys, 4))
    job = table.import_parquet(IMPORT_PREFIX, since_version=since_version, **OPTIONS)
    # The import computes for over 10 s on an idle machine, and its speed is not under test.
    wait_until(lambda: not worker.is_running() or job.status()["state"] != "running", 600)
    assert not worker.exceeds_memory_limit()
    assert job.wait()["discarded_row_count"] == len(rows)


def test_replace_names_the_key_of_an_append_that_it_cannot_resolve(table, write_source):
    since_version = table.add(create_rows((7, "a", 1)))["version"]
    table.add(create_rows((7, "b", 1)))
    source = write_source(create_rows((7, "x", 2)))
    with pytest.raises(BuildError, match=r"key 7 .* without raising") as failure:
        table.import_parquet(source, since_version=since_version, **OPTIONS).wait()
    assert (failure.value.status["state"], read_tags(table)) == ("conflict", "ab")


@pytest.mark.parametrize(("revision", "expected"), [(2, "abc"), (3, "abc"), (4, "x")])
def test_upsert_replaces_all_rows_of_a_key_or_none(table, write_source, revision, expected):
    table.add(create_rows(*PASSAGES))
    source = write_source(create_rows((1, "x", revision)))
    status = table.import_parquet(source, mode="upsert", if_greater="revision").wait()
    assert read_tags(table) == expected
    assert (status["row_count"], status["discarded_row_count"]) == (revision > 3, revision <= 3)


@pytest.mark.parametrize(("revision", "is_erased"), [(1, False), (2, True)])
def test_replace_erases_no_value_of_a_column_added_meanwhile(
    table, write_source, revision, is_erased
):
    since_version = table.add(create_rows((7, "a", 1)))["version"]
    source = write_source(create_rows((7, "x", revision)))
    job = table.import_parquet(source, since_version=since_version, publish="manual", **OPTIONS)
    job.wait()
    table.add_column("note", "string")
    table.update([{"id": 7, "revision": 2, "note": "kept"}])
    if is_erased:
        with pytest.raises(BuildError, match=r'lacks column "note".* key 7'):
            job.publish()
    else:
        job.publish()
    assert table.search().select("note").consistency("strong").to_list()[0]["note"] == "kept"


@pytest.fixture
def coordinator(testbed):
    """A leader whose slow commits make concurrent writes form groups."""
    coordinator = testbed.start_coordinator(store_proxy=True)
    testbed.start_worker()
    testbed.start_query_node()
    coordinator.store_proxy.delay_requests(0.05, "PUT", "/heads/")
    return coordinator


@pytest.mark.parametrize("revision", [5, 20])
def test_replace_sees_the_delete_of_a_group_that_writes_the_key_again(
    testbed, coordinator, revision
):
    keys = range(20)
    table = coordinator.create_table(create_rows(*[(key, f"old{key}", 10) for key in keys]))
    since_version = table.describe()["version"]
    write_source_object(testbed, create_rows(*[(key, "x", 30) for key in keys]))

    def send_write(index):
        key = index // 2
        if index % 2 == 0:
            return table.delete(f"tag = 'old{key}'")
        return table.upsert(create_rows((key, "w", revision)), if_greater="revision")

    results = run_concurrently(send_write, range(2 * len(keys)))
    pairs = list(zip(results[::2], results[1::2], strict=True))
    require_condition(any(a["version"] == b["version"] for a, b in pairs), "a group of one key")
    table.import_parquet(IMPORT_PREFIX, since_version=since_version, **OPTIONS).wait()
    # The source's row stays only if an upsert left its delete nothing to match.
    tags = ["w" * b["row_count"] if a["row_count"] else "x" for a, b in pairs]
    assert read_tags(table) == "".join(sorted(tags))


def test_group_without_net_change_is_a_write(testbed, coordinator):
    table = coordinator.create_table([{"id": -1}], auto_index=False)
    # Deletes of no rows keep the leader busy, and are no writes.
    for key in range(100):
        since_version = table.describe()["version"]
        writes = [lambda: table.delete("id = -2")] * 8
        writes += [lambda key=key: table.upsert([{"id": key}])]
        writes += [lambda key=key: table.delete(f"id = {key}")] * 4
        results = run_concurrently(lambda write: write(), writes)
        versions = [result["version"] for result in results if result["row_count"]]
        if len(versions) == 2 and versions[0] == versions[1]:
            break
    require_condition(len(versions) == 2 and versions[0] == versions[1], "a group of both writes")
    write_source_object(testbed, pa.table({"id": [key]}))
    job = table.import_parquet(IMPORT_PREFIX, mode="replace", since_version=since_version)
    assert coordinator.wait_for_build(job)["state"] == "conflict"


def test_upsert_takes_no_column_from_the_directories_of_its_source(cluster, table):
    table.add([{"id": 1, "status": "live"}])
    prefix = f"stagedex/incoming/{table.name}/status=pending/prices/"
    pq.write_table(pa.table({"id": [1]}), f"{prefix}0.parquet", filesystem=cluster.open_store())
    with pytest.raises(BuildError, match="an upsert takes none from its path"):
        table.import_parquet(f"s3://{prefix}", mode="upsert").wait()


def test_upsert_does_not_replace_a_stored_index_by_row_numbers(table, write_source):
    frame = pd.DataFrame({"id": [1, 2, 3]}, index=[501, 777, 903])
    table.import_parquet(write_source(pa.Table.from_pandas(frame))).wait()
    changes = pa.Table.from_pandas(pd.DataFrame({"id": [3, 9, 1, 2]}).iloc[[0, 2, 3]])
    with pytest.raises(BuildError, match="index"):
        table.import_parquet(write_source(changes), mode="upsert").wait()


@pytest.mark.parametrize("mode", ["upsert", "replace"])
@pytest.mark.parametrize("height", [None, 2])
def test_import_erases_no_struct_field_that_it_omits(table, write_source, mode, height):
    size_type = pa.struct([("width", pa.int64()), ("height", pa.int64())])
    sizes = pa.array([{"width": 1, "height": height}, None], size_type)
    version = table.add(pa.table({"id": [1, 2], "size": sizes}))["version"]
    field = pa.field("size", pa.struct([("width", pa.int64())]), metadata={"stagedex:objects": ""})
    rows = pa.table([[1, 2], [{"width": 5}] * 2], pa.schema([("id", pa.int64()), field]))
    since_version = version if mode == "replace" else None
    job = table.import_parquet(write_source(rows), mode=mode, since_version=since_version)
    if height is None:
        assert job.wait()["row_count"] == 2
    else:
        with pytest.raises(BuildError, match=r'lacks column "size\.height".* key 1'):
            job.wait()


def test_upsert_may_omit_a_column_where_a_request_may(table, write_source):
    table.add([{"id": 1, "title": "hat"}, {"id": 2, "title": None}])
    job = table.import_parquet(write_source(pa.table({"id": [2, 3]})), mode="upsert")
    assert job.wait()["row_count"] == 2
    with pytest.raises(BuildError, match=r'lacks column "title".* key 1'):
        table.import_parquet(write_source(pa.table({"id": [1]})), mode="upsert").wait()


def test_command_reports_the_discarded_rows(cluster, table, write_source):
    since_version = table.add(create_rows((1, "a", 9)))["version"]
    source = write_source(create_rows((1, "x", 1), (2, "y", 1)))
    flags = ["--mode=replace", "--if-greater=revision", f"--since-version={since_version}"]
    output = cluster.run_command("import", table.name, source, *flags)
    assert "discarded 1 row of the source" in output
    flags[2] = f"--since-version={table.describe()['version']}"
    output = cluster.run_command("import", table.name, source, *flags, "--json")
    assert json.loads(output)["discarded_row_count"] == 1
