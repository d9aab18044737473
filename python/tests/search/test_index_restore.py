"""The restore of an earlier version's indexes over the current rows."""

import uuid

import numpy as np
import pyarrow as pa
import pytest
import stagedex
from stagedex import ScalarIndex, TextIndex, VectorIndex

VECTORS = np.random.default_rng(1).standard_normal((700, 256), "f4")


def create_rows(keys):
    return [
        {"id": key, "embedding": VECTORS[key], "title": f"running shoes {key}", "size": key % 7}
        for key in keys
    ]


def build_indexes(table):
    text_index = TextIndex("title", tokenizer="english")
    job = table.create_index(VectorIndex("embedding"), text_index, ScalarIndex("size"))
    return job.wait()["committed_version"]


def list_keys(query):
    return sorted(query.limit(1000).to_arrow()["id"].to_pylist())


def check_indexes(table, source_version, expected_keys):
    """Check that the table has the indexes of `source_version`, and that they hold every row."""
    actual, source = (table.describe(version)["indexes"] for version in (None, source_version))
    assert [index["build_id"] for index in actual] == [index["build_id"] for index in source]
    assert {index["indexed_row_count"] for index in actual} == {len(expected_keys)}
    assert list_keys(table.search("runs")) == expected_keys
    expected_matches = [key for key in expected_keys if key % 7 == 3]
    assert list_keys(table.search().where("size = 3")) == expected_matches
    for key in expected_keys[::40]:
        assert table.search(VECTORS[key]).limit(1).to_list()[0]["id"] == key
    assert table.verify()["ok"]


def list_index_paths(table, version=None):
    return {file["path"] for file in table.list_files(version) if file["kind"] == "index"}


@pytest.fixture
def shoes(connection):
    table = connection.create_table(uuid.uuid4().hex, auto_index=False)
    table.add(create_rows(range(500)))
    return table


def test_restore_undoes_a_build_and_keeps_later_writes(cluster, shoes):
    source_version = build_indexes(shoes)
    shoes.add(create_rows(range(500, 600)))
    shoes.create_index(TextIndex("title", tokenizer="whitespace"), ScalarIndex("id")).wait()
    shoes.upsert(create_rows(range(590, 700)))
    shoes.delete("id < 10")
    assert list_keys(shoes.search("runs")) == []

    arguments = ["table", "restore", shoes.name, "--version", str(source_version)]
    output = cluster.run_command(*arguments, "--indexes-only")
    assert "Restored the indexes of version 3 as version 8" in output
    check_indexes(shoes, source_version, list(range(10, 700)))
    assert list_index_paths(shoes, source_version) < list_index_paths(shoes)


def test_rows_that_a_restore_revived_are_indexed(shoes):
    shoes.delete("id < 100")
    source_version = build_indexes(shoes)
    shoes.restore(2)
    shoes.delete("id >= 400")
    shoes.restore(source_version, indexes_only=True)
    check_indexes(shoes, source_version, list(range(400)))


def test_segments_are_kept_if_a_restore_revived_none_of_their_rows(shoes):
    deleted_version = shoes.delete("id < 100")["version"]
    source_version = build_indexes(shoes)
    shoes.restore(deleted_version)
    shoes.delete("id >= 400")
    shoes.restore(source_version, indexes_only=True)
    check_indexes(shoes, source_version, list(range(100, 400)))
    assert list_index_paths(shoes) == list_index_paths(shoes, source_version)


def test_repeats_and_missing_versions_change_nothing(shoes):
    build_indexes(shoes)
    for _ in range(2):
        assert shoes.restore(1, indexes_only=True, idempotency_key="key") == 4
    with pytest.raises(stagedex.ConflictError):
        shoes.restore(1, idempotency_key="key")
    with pytest.raises(stagedex.ExpiredError):
        shoes.restore(9, indexes_only=True)
    description = shoes.describe()
    assert (description["version"], description["row_count"], description["indexes"]) == (
        4,
        500,
        [],
    )


def test_restore_attaches_no_refine_files_of_another_dimension(table):
    def add_vectors(dimension):
        generator = np.random.default_rng(dimension)
        vectors = generator.normal(size=(5000, 24)) @ generator.normal(size=(24, dimension))
        column = pa.FixedSizeListArray.from_arrays(vectors.astype("float32").ravel(), dimension)
        table.add(pa.table({"id": range(100, 5100), "title": ["a"] * 5000, "embedding": column}))

    table.add({"id": key, "title": "a", "embedding": None} for key in range(100))
    untyped_version = table.create_index(TextIndex("title")).wait()["committed_version"]
    add_vectors(384)
    table.create_index(VectorIndex("embedding", name="vectors")).wait()
    text_only_version = table.drop_index("vectors")
    table.restore(untyped_version)
    add_vectors(320)
    table.restore(text_only_version, indexes_only=True)
    table.create_index(VectorIndex("embedding")).wait()
    assert min(row["id"] for row in table.search([0.01] * 320).to_list()) >= 100
    assert table.verify()["errors"] == []
