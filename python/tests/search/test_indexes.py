"""Rebuilding indexes as they are defined, and dropping them, through Python and the commands."""

import json

import pytest
import stagedex
from harness import pause_processes
from stagedex import TextIndex, VectorIndex


@pytest.fixture
def indexed(products):
    products.create_index(
        VectorIndex("embedding", metric="cosine"),
        TextIndex("title", tokenizer="english", positions=False),
    ).wait()
    return products


def list_build_ids(table):
    return {index["name"]: index["build_id"] for index in table.describe()["indexes"]}


@pytest.mark.parametrize(
    "rebuild",
    [
        lambda _, table: table.create_index(VectorIndex("embedding"), TextIndex("title")).wait(),
        lambda _, table: table.rebuild_indexes().wait(),
        lambda cluster, table: cluster.run_command("build", table.name),
        lambda cluster, table: cluster.run_command(
            "build", table.name, "--vector=embedding", "--text=title"
        ),
    ],
    ids=["create_index", "rebuild_indexes", "command", "command_with_columns"],
)
def test_rebuild_keeps_omitted_options(cluster, indexed, rebuild):
    old_build_ids = list_build_ids(indexed)
    rebuild(cluster, indexed)
    new_build_ids = list_build_ids(indexed)
    assert new_build_ids.keys() == old_build_ids.keys()
    assert set(new_build_ids.values()).isdisjoint(old_build_ids.values())
    assert indexed.search([100, 100]).limit(1).to_list()[0]["id"] == 1
    assert len(indexed.search("shoe").to_list()) == 10
    assert indexed.describe()["indexes"][1]["positions"] is False


def test_given_options_replace_those_of_the_existing_index(cluster, indexed):
    flags = ["--vector=embedding", "--target-recall=0.99", "--text=title", "--positions"]
    cluster.run_command("build", indexed.name, *flags)
    output = cluster.run_command("table", "show", indexed.name)
    assert "embedding metric=cosine target_recall=0.99" in output
    assert "title tokenizer=english positions=true" in output


def test_repeated_build_command_with_one_key_builds_once(cluster, indexed):
    arguments = ["build", indexed.name, "--idempotency-key=night-1", "--json"]
    first, second = (json.loads(cluster.run_command(*arguments)) for _ in range(2))
    assert second["build_id"] == first["build_id"]
    assert indexed.describe()["version"] == first["committed_version"]


def test_dropped_index_ends_its_build_and_keeps_the_rows(cluster, indexed):
    with pause_processes(cluster.list_processes("worker")):
        job = indexed.rebuild_indexes()
        version = indexed.drop_index("title_text", idempotency_key="drop")
    with pytest.raises(stagedex.BuildError, match="was dropped"):
        job.wait()
    assert job.status()["state"] == "conflict"
    assert indexed.drop_index("title_text", idempotency_key="drop") == version
    with pytest.raises(stagedex.NotFoundError, match="title_text"):
        indexed.drop_index("title_text")
    assert indexed.list_versions()[-1]["operation"] == "drop_index"
    assert list(list_build_ids(indexed)) == ["embedding_vector"]
    assert len(indexed.search("hat").limit(200).to_list()) == 50


def test_command_drops_an_index_whose_name_needs_encoding(cluster, products):
    name = "a/b ?%é"
    products.create_index(TextIndex("title", name=name)).wait()
    assert "version 4" in cluster.run_command("table", "drop-index", products.name, name)
    assert list_build_ids(products) == {}
