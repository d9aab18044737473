"""Collapsing, boosts and alternatives choose among the rows of one ranking."""

import itertools
import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from harness.data import create_vectors
from stagedex import TextIndex, VectorIndex


def list_values(query, column="title"):
    return [row[column] for row in query.select(column).to_list()]


def create_titles(table, titles, **options):
    table.add([{"id": key, "title": title} for key, title in enumerate(titles)])
    table.create_index(TextIndex("title", **options)).wait()


def create_families(table, families):
    """Both rankings of the returned hybrid query are in the order of the keys."""
    keys = np.arange(len(families))
    vectors = pa.FixedSizeListArray.from_arrays(np.repeat(keys, 2).astype("f4"), 2)
    columns = {"id": keys, "family": families, "title": ["hat"] * len(keys), "embedding": vectors}
    table.add(pa.table(columns))
    return table.search([0.0, 0.0]).text("hat").collapse("family")


@pytest.mark.parametrize(("limit", "variant_count"), [(12, 10), (5, 30), (7, 150)])
def test_collapsed_hybrid_pages_have_the_ranks_of_all_rows(table, limit, variant_count):
    query = create_families(table, np.arange(30 * variant_count) // variant_count).limit(limit)
    rows = [row for offset in range(0, 30, limit) for row in query.offset(offset).to_list()]
    keys = range(0, 30 * variant_count, variant_count)
    assert [row["id"] for row in rows] == list(keys)
    assert [row["_score"] for row in rows] == pytest.approx([2 / (61 + key) for key in keys])


def test_collapsed_hybrid_page_reaches_values_behind_a_dominant_one(table):
    query = create_families(table, np.maximum(np.arange(20_003) - 19_999, 0))
    rows = query.to_list()
    assert [row["id"] for row in rows] == [0, 20_000, 20_001, 20_002]
    assert rows[1]["_score"] < 2 / 6400


def test_large_boost_that_every_row_passes_changes_no_hit(table):
    generator, probabilities = np.random.default_rng(1), 1 / np.arange(3, 503)
    columns = {"id": np.arange(20_000)}
    for name, length in {"title": 10, "summary": 40, "body": 120}.items():
        rows = generator.choice(500, (20_000, length), p=probabilities / probabilities.sum())
        columns[name] = [" ".join(f"w{word}" for word in row) for row in rows.tolist()]
    table.add(pa.table(columns))
    table.create_index(TextIndex(["title", "summary", "body"])).wait()
    for _ in range(10):
        query = boosted = table.search(" ".join(f"w{it}" for it in generator.choice(30, 5, False)))
        for _ in range(4):
            boosted = boosted.boost_where("id >= 0", weight=1_000_000)
        # The last hits may tie after rounding.
        assert set(list_values(query, "id")[:8]) <= set(list_values(boosted, "id"))


@pytest.mark.parametrize("bound", ["1000.000000000000000000001", '"1000.000000000000000000001"'])
def test_facet_bound_keeps_all_digits(node, bound):
    prices = pa.array(["1000", "1000.000000000000000000001"]).cast(pa.decimal128(30, 21))
    node.create_table(pa.table({"id": [1, 2], "price": prices}))
    body = f'{{"facets": [{{"column": "price", "bounds": [0.5, {bound}]}}]}}'.encode()
    response = node.send_post("query", body, headers={"Content-Type": "application/json"})
    assert [it["count"] for it in response.require_success()["facets"][0]] == [0, 1, 1]
    assert json.dumps(response.body["facets"][0][0]["to"]) == "0.5"


@pytest.mark.parametrize("combine", ["sum", "max"])
def test_misspelling_in_another_column_does_not_outrank_the_word(table, combine):
    titles = ["red jacket"] * 100 + ["red kettle"] * 400
    brands = ["Acme"] * 499 + ["Jackel"]
    table.add(pa.table({"id": range(500), "title": titles, "brand": brands}))
    table.create_index(TextIndex(["title", "brand"])).wait()
    query = table.search().text("jacket", max_edits=1, combine=combine).limit(200)
    assert list_values(query, "id") == [*range(100), 499]


@pytest.mark.parametrize(
    ("text", "options", "expected"),
    [
        ("steel s", {"prefix": True}, ["steel spoon"]),
        ("steal s", {"prefix": True, "max_edits": 1}, ["steel spoon"]),
        ("black block", {"max_edits": 1}, ["black block"]),
        ("blick bluck", {"max_edits": 1}, ["black block"]),
        ("car seat car", {"prefix": True}, ["car seat"]),
    ],
)
def test_each_required_word_needs_its_own_token(table, text, options, expected):
    titles = [
        "steel pan",
        "steel spoon",
        "black sofa",
        "black block",
        "cart seat carrier",
        "car seat",
    ]
    create_titles(table, titles)
    query = table.search().text(text, operator="and", **options)
    assert list_values(query) == expected
    assert query.count().execute().match_count == len(expected)


def test_word_of_the_query_is_no_completion_of_another(table):
    create_titles(table, ["steel pan", "steel spoon"])
    assert list_values(table.search().text("steel s", prefix=True)) == ["steel spoon", "steel pan"]


@pytest.mark.parametrize(
    ("language", "titles", "text", "options"),
    [
        ("english", ["steel fork", "case for phone"], "fork", {"max_edits": 1}),
        ("french", ["tenue de danse", "lampe dans salle"], "danse", {"prefix": True}),
    ],
)
def test_stop_word_is_no_alternative(table, language, titles, text, options):
    create_titles(table, titles, tokenizer=f"{language}+ascii_folding")
    assert list_values(table.search().text(text, **options)) == titles[:1]


def test_totals_do_not_change_the_rows_of_a_vector_page(table):
    generator = np.random.default_rng(0)
    centers = generator.normal(size=(200, 64))
    vectors = centers[generator.integers(0, 200, 100_600)] + 0.7 * generator.normal(
        size=(100_600, 64)
    )
    embeddings = pa.FixedSizeListArray.from_arrays(vectors[600:].astype("f4").ravel(), 64)
    table.add(pa.table({"id": np.arange(100_000), "embedding": embeddings}))
    table.create_index(VectorIndex("embedding")).wait()
    for vector in vectors[:600]:
        for offset in (0, 10, 24):
            query = table.search(vector).limit(24).offset(offset)
            result = query.count().execute()
            assert (result.rows["id"], result.match_count) == (query.to_arrow()["id"], 100)


def test_highlight_after_an_elongation_inside_a_composed_letter(table):
    table.add(
        [{"id": 1, "title": "\u0130\u0640\u0307 red shoes for running on long mountain trails"}]
    )
    assert table.search("red").highlight("title").execute().highlights == [{"title": [[4, 7]]}]


def test_facet_bound_of_the_command_line_keeps_all_digits(cluster, table):
    prices = pa.array(["1000", "1000.000000000000000000001"]).cast(pa.decimal128(30, 21))
    table.add(pa.table({"id": [1, 2], "price": prices}))
    flags = ["--facets=price=1000.000000000000000000001", "--json"]
    result = json.loads(cluster.run_command("query", table.name, *flags))
    assert [it["count"] for it in result["facets"][0]] == [1, 1]


@pytest.mark.parametrize(
    ("text", "title"), [("pipe 1/2i", "pipe 1/2in"), ("lead .5c", "lead .5cm")]
)
def test_prefix_inside_the_unit_of_a_fraction(table, text, title):
    create_titles(table, ["pipe 1/2in", "lead .5cm", "pipe 3/4in"])
    assert list_values(table.search().text(text, operator="and", prefix=True)) == [title]


def test_prefix_finds_selected_rows_behind_more_frequent_completions(table):
    words = ["mer" + "".join(letters) for letters in itertools.product("abcdefgh", repeat=2)]
    rows = [{"id": key, "title": word, "shop": "large"} for key, word in enumerate(words * 2)]
    table.add([*rows, {"id": 999, "title": "plush mermaid", "shop": "small"}])
    table.create_index(TextIndex("title")).wait()
    filtered = table.search().text("mer", prefix=True).where("shop = 'small'")
    assert list_values(filtered) == ["plush mermaid"]
    conjunction = table.search().text("plush mer", operator="and", prefix=True)
    assert list_values(conjunction) == ["plush mermaid"]


def test_boost_by_date_accepts_dates_that_were_inferred_as_text(table):
    dates = ["2025-06-01", "", "2026-01-30", None, "2026-01-29"]
    table.add([{"id": key, "title": "cap", "created": date} for key, date in enumerate(dates)])
    query = table.search().boost("created", origin="2026-01-31", half_life=86400)
    scores = {row["id"]: row["_score"] for row in query.consistency("strong").to_list()}
    assert scores == {0: 1, 1: 1, 2: 1.5, 3: 1, 4: 1.25}


def test_sorted_hybrid_query_collapses_over_a_million_matches(node):
    keys = pa.array(range(1_100_000))
    embeddings = create_vectors(len(keys), 2)
    columns = {"id": keys, "title": pa.repeat("shoe", len(keys)), "embedding": embeddings}
    table = node.create_table(pa.table(columns | {"category": pc.divide(keys, 150_000)}))
    table.create_index(TextIndex("title")).wait()
    fields = {"text": "shoe", "vector": [1, 1], "order_by": [{"column": "id"}]}
    response = node.send_query(
        **fields, collapse="category", consistency="strong", timeout_ms=45_000
    )
    assert response.status == 200, response.body
    assert [row["id"] for row in response.body["rows"]] == list(range(0, len(keys), 150_000))


def test_text_index_decides_among_the_oldest_indexes_of_text_match(node):
    indexes = [
        TextIndex("title", name="words"),
        TextIndex("title", name="parts", tokenizer="ngram3"),
    ]
    node.create_table([{"id": 1, "title": "kid"}, {"id": 2, "title": "kids"}], *indexes)
    for name, expected in [("words", [1]), ("parts", [1, 2])]:
        fields = {"text_index": name, "consistency": "strong"}
        response = node.send_query(filter="text_match(title, 'kid')", **fields)
        assert response.status == 200, response.body
        assert [row["id"] for row in response.body["rows"]] == expected
        response = node.send_query(boosts=[{"filter": "text_match(title, 'kid')"}], **fields)
        assert [row["id"] for row in response.body["rows"] if row["_score"] == 2] == expected
