"""The indexes of a query that names none, and drops that would change them."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from differential import texts
from stagedex import ConflictError, InvalidInputError, ScalarIndex, TextIndex, VectorIndex


@pytest.fixture
def shop(table):
    vectors = pa.array([[1.0, 0.5], [0.5, 1.0]], pa.list_(pa.float32(), 2))
    columns = {"id": [1, 2], "title": ["red shoes", "shower"], "brand": ["acme", "zenith"]}
    table.add(pa.table({**columns, "old": vectors, "new": vectors[::-1]}))
    return table


def build_in_turn(table, *indexes):
    for index in indexes:
        table.create_index(index).wait()


def define_titles(**tokenizers):
    return [TextIndex("title", name=name, tokenizer=value) for name, value in tokenizers.items()]


def list_defaults(table):
    return [index["name"] for index in table.describe()["indexes"] if index["is_default"]]


def list_ids(query):
    return sorted(row["id"] for row in query.to_list())


def test_indexes_of_one_build_search_their_columns_with_their_tokenizers(shop):
    indexes = [TextIndex("title", tokenizer="english"), TextIndex("brand", tokenizer="ngram3")]
    shop.create_index(*indexes).wait()
    assert list_defaults(shop) == ["brand_text", "title_text"]
    assert list_ids(shop.search("shoe")) == [1]
    assert list_ids(shop.search("shoe zeni")) == [1, 2]
    assert list_ids(shop.search().text("shoe zeni", columns=["title", "brand"])) == [1, 2]
    assert list_ids(shop.search().phrase("red shoe")) == [1]
    hybrid = shop.search("shoe").vector([0.5, 1.0], column="old")
    assert list_ids(hybrid.limit(1)) == [1]


def test_column_without_an_index_does_not_change_the_tokenizer_of_another(shop):
    build_in_turn(shop, *define_titles(a="english"))
    assert list_ids(shop.search().text("shoe zenith", columns=["title", "brand"])) == [1, 2]


def test_different_indexes_of_equal_age_need_a_name(shop):
    indexes = [VectorIndex("old"), VectorIndex("new"), *define_titles(a="english", b="ngram3")]
    shop.create_index(*indexes).wait()
    with pytest.raises(InvalidInputError, match=r'text_index is required.*"a" and "b"'):
        shop.search("shoes").to_list()
    with pytest.raises(InvalidInputError, match="vector_index is required"):
        shop.search([1.0, 0.5]).to_list()
    assert list_ids(shop.search().text("shoes", index="b")) == [1, 2]
    assert list_ids(shop.search().vector([1.0, 0.5], column="new").limit(1)) == [2]


def test_successor_inherits_the_age_through_rebuilds_until_a_restore(shop):
    build_in_turn(shop, *define_titles(a="english", b="ngram3", c="english"))
    version = shop.describe()["version"]
    with pytest.raises(ConflictError, match=r'"b", which has another tokenizer.*next_default'):
        shop.drop_index("a", idempotency_key="drop")
    for _ in range(2):
        assert shop.drop_index("a", next_default="c", idempotency_key="drop") == version + 1
    shop.rebuild_indexes().wait()
    assert (list_defaults(shop), list_ids(shop.search("shoes"))) == (["c"], [1])
    shop.restore(version, indexes_only=True)
    assert list_defaults(shop) == ["a"]
    shop.restore(version + 1)
    assert list_defaults(shop) == ["c"]


@pytest.mark.parametrize(
    ("indexes", "difference"),
    [
        ([VectorIndex("old", name="a"), VectorIndex("new", name="b")], "column"),
        ([VectorIndex("old", name="a"), VectorIndex("old", name="b", metric="dot")], "metric"),
        ([TextIndex("title", name="a"), TextIndex(["title", "brand"], name="b")], "column"),
        ([TextIndex("brand"), *define_titles(a="english", b="ngram3")], "tokenizer"),
    ],
)
def test_drop_that_moves_queries_needs_a_successor(cluster, shop, indexes, difference):
    build_in_turn(shop, *indexes, ScalarIndex("id", name="scalar"))
    with pytest.raises(ConflictError, match=f"another {difference}"):
        shop.drop_index("a")
    with pytest.raises(ConflictError, match="another type"):
        shop.create_index(ScalarIndex("id", name="a"))
    for name in ["a", "absent", "scalar"]:
        with pytest.raises(InvalidInputError, match=r'next_default is .*\["b"'):
            shop.drop_index("a", next_default=name)
    assert "Dropped" in cluster.run_command(
        "table", "drop-index", shop.name, "a", "--next-default=b"
    )


def test_drop_that_moves_no_query_needs_no_successor(shop):
    scalar_indexes = [ScalarIndex("id", name="d"), ScalarIndex("brand", name="e")]
    build_in_turn(shop, *define_titles(a=None, b="ngram3", c="default"), *scalar_indexes)
    for name in "bacde":
        shop.drop_index(name)
    assert shop.describe()["indexes"] == []


@pytest.mark.parametrize("step", [1, -1], ids=["older", "younger"])
def test_drop_that_splits_text_columns_among_other_tokenizers_needs_a_successor(shop, step):
    both = TextIndex(["title", "brand"], name="both", tokenizer="english")
    build_in_turn(shop, TextIndex("brand", name="brand", tokenizer="english"))
    build_in_turn(shop, *[both, *define_titles(title="default")][::step])
    query = shop.search().text("shoe", columns=["title", "brand"])
    with pytest.raises(ConflictError, match='"title", which has another tokenizer'):
        shop.drop_index("both")
    assert list_ids(query) == [1]
    shop.drop_index("both", next_default="title")
    assert list_ids(query) == []


def test_drop_that_splits_text_columns_among_equal_tokenizers_needs_no_successor(shop):
    both = TextIndex(["title", "brand"], name="both", tokenizer="english")
    build_in_turn(shop, *define_titles(a="english", b="ngram3"), both)
    shop.drop_index("both")
    assert list_ids(shop.search().text("shoe", columns=["title", "brand"])) == [1]


def test_concurrent_drops_leave_an_equivalent_index(shop):
    def try_drop(name):
        with contextlib.suppress(ConflictError):
            shop.drop_index(name)

    build_in_turn(shop, *define_titles(a="english", b="english", c="ngram3"))
    version = shop.describe()["version"]
    with ThreadPoolExecutor() as executor:
        for _ in range(10):
            list(executor.map(try_drop, "ab"))
            assert len(shop.describe()["indexes"]) == 2
            assert list_ids(shop.search("shoes")) == [1]
            shop.restore(version)


@pytest.mark.parametrize("seed", range(4))
def test_sum_over_indexes_equals_that_of_the_oracle(table, seed):
    random, ids = np.random.default_rng(seed), np.arange(4000)
    tokenizers = {"a": "default", "b": "ngram3", "c": "whitespace"}
    columns = {name: texts.generate_text_column(random, len(ids)) for name in tokenizers}
    rows = pa.table({"id": ids, **columns})
    for start in range(0, 3000, 1000):
        table.add(rows.slice(start, 1000))
    indexes = [TextIndex(name, tokenizer=value) for name, value in tokenizers.items()]
    table.create_index(*indexes, shard_count=1 + seed % 3).wait()
    table.upsert(rows.slice(2500))
    table.delete("id >= 900 AND id < 1200")
    is_live = (ids < 900) | (ids >= 1200)
    oracles = {
        value: texts.TokenizedColumn(columns[name], value) for name, value in tokenizers.items()
    }
    for name, limit in zip("abc" * 10, [1, 10, 10, 50, 5000] * 6, strict=True):
        text, scores = texts.generate_query_text(random, columns[name]), np.zeros(len(ids))
        for tokenizer, oracle in oracles.items():
            for phrase in texts.list_query_phrases(text, tokenizer, "text"):
                scores += oracle.compute_scores(phrase, is_live) * is_live
        hits = table.search(text).limit(limit).to_list()
        actual = [hit["_score"] for hit in hits]
        assert actual == pytest.approx(sorted(scores[scores > 0], reverse=True)[:limit], rel=1e-4)
        assert actual == pytest.approx([scores[hit["id"]] for hit in hits], rel=1e-4)
