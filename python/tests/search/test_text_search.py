"""The matches and scores of text queries."""

import random
import shutil

import pyarrow as pa
import pytest
from harness import REPOSITORY, wait_for
from stagedex import InvalidInputError, ScalarIndex, TextIndex


def create_rows(row_count):
    generator = random.Random(1)
    titles = ["red shoes" if key < 5 else "blue hat" for key in range(row_count)]
    notes = [generator.randbytes(1000) for _ in titles]
    return pa.table(
        {"id": range(row_count), "title": titles, "stock": [0] * row_count, "note": notes}
    )


def get_best_score(table, text):
    return table.search(text).consistency("strong").limit(1).to_list()[0]["_score"]


def index_titles(table, titles, tokenizer="default"):
    table.add([{"id": key, "title": title} for key, title in enumerate(titles)])
    table.create_index(TextIndex("title", tokenizer=tokenizer)).wait()


def list_keys(query):
    return sorted(row["id"] for row in query.to_list())


def test_score_ignores_rows_that_an_upsert_replaced_within_itself(node):
    scores = []
    for repeat_count in (1, 1000):
        table = node.create_table(create_rows(100).select(["id", "title"]), name=f"t{repeat_count}")
        table.upsert([{"id": 1000, "title": "red coat"}] * repeat_count)
        scores.append(get_best_score(table, "red"))
    assert scores[1] == pytest.approx(scores[0])


def test_score_after_overlapping_updates_equals_that_after_serial_ones(testbed):
    node = testbed.start_cluster(store_proxy=True)
    first_rows = [{"id": key, "stock": 1} for key in range(5, 1000)]
    second_rows = [{"id": key, "stock": 2} for key in range(5, 2000)]
    reference = node.create_table(create_rows(2000), name="reference")
    reference.update(first_rows)
    reference.update(second_rows)
    table = node.create_table(create_rows(2000))
    with node.store_proxy.hold_first_response("PUT", "delet") as has_arrived:
        second_update = testbed.start_thread(table.update, second_rows)
        wait_for("the upload of a deletion file", has_arrived.is_set)
        testbed.coordinator.send_post("update", first_rows).require_success()
    second_update.result()
    assert get_best_score(table, "red") == pytest.approx(get_best_score(reference, "red"))


def test_drop_of_a_rebuilt_text_index_keeps_the_scores(table):
    table.add(create_rows(5000))
    table.create_index(TextIndex("title"), ScalarIndex("stock")).wait()
    table.delete("id BETWEEN 1 AND 4")
    table.create_index(TextIndex("title")).wait()
    indexed_score = get_best_score(table, "red")
    table.drop_index("title_text")
    assert get_best_score(table, "red") == pytest.approx(indexed_score)


def test_delete_does_not_tokenize_unindexed_rows_again(node):
    table = node.create_table(create_rows(100).select(["id", "title"]), auto_index=False)

    def list_step_names():
        body = node.send_query(text="red", consistency="strong", profile=True).require_success()
        return [step["name"] for step in body["profile"]["steps"]]

    assert "text_scan" in list_step_names()
    table.delete("id = 1")
    assert "text_scan" not in list_step_names()


@pytest.mark.parametrize(
    ("shard_count", "cache_size"), [(None, "1GiB"), (1, "1GiB"), (4, "1GiB"), (2, "16KiB")]
)
def test_scores_after_each_delete_equal_those_of_a_table_of_the_live_rows(
    testbed, shard_count, cache_size
):
    node = testbed.start_cluster(cache_size=cache_size)
    generator = random.Random(1)

    def generate_text(max_length):
        length = generator.randrange(max_length)
        return " ".join(f"w{int(50 ** generator.random())}" for _ in range(length))

    def list_scores(table, version):
        queries = [table.search("w1 w7 w49"), table.search().phrase("w1 w2")]
        results = [query.version(version).limit(50).to_list() for query in queries]
        return [[(row["id"], row["_score"]) for row in rows] for rows in results]

    # The norms of long values are inexact, and the last delete leaves `tag` without a token.
    rows = [
        {"id": key, "title": generate_text(200), "tag": generate_text(9) if key < 1500 else ""}
        for key in range(2000)
    ]
    table = node.create_table(pa.Table.from_pylist(rows[:500]), auto_index=False)
    for first_key in (500, 1100, 1700):
        table.add(rows[first_key : first_key + 600])
    if shard_count:
        table.create_index(TextIndex(["title", "tag"]), shard_count=shard_count).wait()
    expected_scores = {}
    for first_key in (1, 300, 1500):
        version = table.delete(f"id < {first_key}")["version"]
        reference = node.create_table(pa.Table.from_pylist(rows[-1:]), name=f"t{first_key}")
        reference_version = reference.add(rows[first_key:-1])["version"]
        expected_scores[version] = list_scores(reference, reference_version)
        assert all(expected_scores[version])
        for version, expected in expected_scores.items():
            assert list_scores(table, version) == expected


def test_index_restore_counts_each_row_once(node):
    table = node.create_table()
    # A purge does not merge the second file, of 50 MB, with the first.
    for keys, title, size in [(range(100), "apple", 1), (range(100, 200), "pear", 500_000)]:
        notes = [random.Random(key).randbytes(size) for key in keys]
        table.add(pa.table({"id": keys, "title": [title] * 100, "note": notes}))
    built_version = table.create_index(TextIndex("title"), shard_count=1).wait()[
        "committed_version"
    ]
    deleted_version = table.delete("id < 100")["version"]
    table.restore(built_version)
    table.delete("id = 99")
    table.rebuild_indexes(purge=True).wait()
    expected_score = get_best_score(table, "apple")
    table.restore(deleted_version, indexes_only=True)
    assert get_best_score(table, "apple") == pytest.approx(expected_score)


def test_score_after_a_delete_is_independent_of_the_shard_count(node):
    titles = ["apple"] * 5 + ["plum"] * 2995 + ["apple"] * 1000
    rows, scores = pa.table({"id": range(4000), "title": titles}), []
    for shard_count in (1, 4):
        table = node.create_table(name=f"t{shard_count}", auto_index=False)
        for first_key in range(0, 4000, 1000):
            table.add(rows.slice(first_key, 1000))
        table.create_index(TextIndex("title"), shard_count=shard_count).wait()
        table.delete("id >= 3000")
        scores.append(get_best_score(table, "apple"))
    assert scores[1] == pytest.approx(scores[0])


def test_scores_of_a_large_part_with_deleted_rows_need_no_store(testbed, node):
    def create_products(keys):
        titles = [f"w{key % 997} v{key % 2} " + "x " * (key % 59) for key in keys]
        return pa.table({"id": keys, "title": titles, "stock": [key % 7 for key in keys]})

    text, keys = "w5 v1 x", range(80_000)
    live_rows = create_products([key for key in keys if key % 7 >= 3])
    reference = node.create_table(live_rows, name="reference")
    expected_rows = reference.search(text).limit(10).to_list()
    node.create_table(create_products(keys), TextIndex("title")).delete("stock < 3")
    # A restarted node is ready once it has loaded its share, and has run no text query.
    node.restart()
    node.send_query(limit=1, consistency="strong").require_success()
    testbed.store.pause()
    try:
        response = node.send_query(text=text, limit=10, columns=["id"], timeout_ms=5_000)
    finally:
        testbed.store.resume()
    assert response.status == 200, response
    assert response.body["rows"] == [
        {"id": row["id"], "_score": pytest.approx(row["_score"])} for row in expected_rows
    ]


def test_ngram_phrase_of_two_words_does_not_match_one_word(table):
    index_titles(table, ["the end", "Southend"], "ngram3")
    assert list_keys(table.search().phrase("the end")) == [0]


def test_folded_phrase_matches_a_row_whose_unaccented_word_is_a_stop_word(table):
    index_titles(table, ["té verde", "te verde"], "spanish+ascii_folding")
    assert list_keys(table.search().phrase("té verde")) == [0, 1]


@pytest.mark.parametrize("pair_count", [1, 3, 4, 400])
def test_folded_phrase_matches_a_row_that_mixes_both_kinds_of_stem(table, pair_count):
    titles = ["premiere détaillé ", "première détaillée ", "premiere édition "]
    index_titles(table, [title * pair_count for title in titles], "french+ascii_folding")
    assert list_keys(table.search().phrase("première détaillée " * pair_count)) == [0, 1]


def test_whitespace_tokenizer_splits_at_a_vertical_tab(table):
    index_titles(table, ["red\x0bshoes"], "whitespace")
    assert list_keys(table.search("shoes")) == [0]


def test_word_before_a_symbol_is_found(table):
    index_titles(table, ["footnote¹", "step①", "price₨"])
    assert list_keys(table.search("footnote step price")) == [0, 1, 2]


def test_phrase_does_not_match_the_symbol_of_another_word(table):
    index_titles(table, ["table 2", "table CO₂ emissions"])
    assert list_keys(table.search().phrase("table 2")) == [0]


def test_chinese_name_does_not_match_another_with_the_same_start(table):
    index_titles(table, ["李小龙的电影", "李小福是主任"], "chinese")
    assert list_keys(table.search("李小福")) == [1]


def test_ngram_phrase_matches_across_an_attached_symbol(table):
    index_titles(table, ["see footnote¹ here"], "ngram3")
    assert list_keys(table.search().phrase("footnote here")) == [0]


@pytest.mark.parametrize("tokenizer", ["default", "ngram3"])
def test_phrase_matches_with_the_symbols_of_only_some_words(table, tokenizer):
    index_titles(table, ["alpha¹ beta² gamma"], tokenizer)
    assert list_keys(table.search().phrase("alpha¹ beta gamma")) == [0]


def test_lao_phrase_that_starts_inside_a_digraph_is_found(table):
    index_titles(table, ["ຂ້າວຫນົມ"])
    assert list_keys(table.search().phrase("ນົມ")) == [0]


def test_thai_phrase_that_ends_before_a_mark_is_found(table):
    index_titles(table, ["กินข้าว"])
    assert list_keys(table.search().phrase("กินข")) == [0]


@pytest.mark.parametrize("phrase", ["สีดำ", "ชาดำ", "ສີດຳ"])
def test_phrase_that_ends_in_a_grapheme_of_two_letters_is_found(table, phrase):
    index_titles(table, [phrase, f"iPhone {phrase}", phrase[:-1], phrase * 2])
    assert list_keys(table.search().phrase(phrase)) == [0, 1, 3]
    assert list_keys(table.search().phrase(phrase[:-1])) == [0, 1, 2, 3]


@pytest.mark.parametrize(
    ("tokenizer", "titles"),
    [("greek", ["ιστός", "όταν"]), ("turkish", ["leri", "ev"]), ("tamil", ["உங்கள்", "வீடு"])],
)
def test_word_without_a_stem_finds_only_its_row(table, tokenizer, titles):
    index_titles(table, titles, tokenizer)
    for prefix in (False, True):
        assert list_keys(table.search().text(titles[0], prefix=prefix)) == [0]


def test_lao_phrase_keeps_a_symbol_at_its_start_or_end(table):
    index_titles(table, ["ນົມ™", "ຂ້າວຫນົມ", "ໝໍ້", "№ ມໍ້", "ຂ້າວຫນົມ™"])
    assert list_keys(table.search().phrase("ນົມ™")) == [0, 4]
    assert list_keys(table.search().phrase("№ ມໍ້")) == [3]
    assert list_keys(table.search().phrase("«ນົມ»")) == [0, 1, 4]


def test_lao_phrase_after_an_ignored_letter_matches_both_spellings(table):
    index_titles(table, ["ມໍ້", "ໝໍ້"])
    assert list_keys(table.search().phrase("\U0001f173 ມໍ້")) == [0, 1]


def install_fixture(testbed, name):
    testbed.store.stop()
    shutil.rmtree(testbed.directory / "store")
    fixture = REPOSITORY / f"crates/stagedex/tests/fixtures/{name}/store"
    shutil.copytree(fixture, testbed.directory / "store")
    testbed.store.start()


def test_rebuilt_index_of_an_earlier_release_counts_only_live_rows(testbed):
    install_fixture(testbed, "format-1")
    table = testbed.start_cluster().connect().open_table("products")
    table.rebuild_indexes().wait()
    table.delete("id < 150")
    score = get_best_score(table, "red shoes")
    table.rebuild_indexes().wait()
    assert score == get_best_score(table, "red shoes")


@pytest.mark.parametrize("is_indexed", [False, True])
def test_operator_weights_and_combine_change_matches_and_order(node, is_indexed):
    texts = [("firefox", "a browser"), ("firefox locale", "firefox firefox"), ("web", "browser")]
    rows = [{"id": key, "title": title, "body": body} for key, (title, body) in enumerate(texts)]
    table = node.create_table(pa.Table.from_pylist(rows))
    if is_indexed:
        table.create_index(TextIndex(["title", "body"])).wait()
    query = table.search()

    def list_ranked_keys(query):
        return [row["id"] for row in query.to_list()]

    assert list_keys(query.text("firefox browser")) == [0, 1, 2]
    assert list_keys(query.text("firefox browser", operator="and")) == [0]
    assert list_ranked_keys(query.text("firefox", weights={"title": 3})) == [1, 0]
    assert list_ranked_keys(query.text("firefox", weights={"title": 3}, combine="max")) == [0, 1]
    assert list_ranked_keys(query.phrase("firefox", weights={"body": 0.01})) == [0, 1]
    for weights in [{"title": -1}, {"name": 2}, {"title": "high"}, ["title"]]:
        with pytest.raises(InvalidInputError, match="weights"):
            query.text("firefox", weights=weights).to_list()
