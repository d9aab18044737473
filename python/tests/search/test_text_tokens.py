"""The effects of symbols and n-grams on rankings, phrases and the memory of a build."""

import numpy as np
import pytest
from limits.test_memory import assert_job_ends_within_memory_limit
from stagedex import TextIndex

from search.test_text_search import index_titles, list_keys


def test_attached_symbol_does_not_change_an_ngram_ranking(table):
    text = "solar panels were installed along the southern roof during spring last year"
    titles = [text, f"{text} see footnote¹", f"{text} see footnote1"]
    index_titles(table, titles + [text.replace("solar", "wooden")] * 20, "ngram3")
    scores = {row["id"]: row["_score"] for row in table.search("solar").to_list()}
    assert scores[0] > scores[1] == scores[2]


def test_lao_phrase_before_a_detached_mark_matches_both_spellings(table):
    index_titles(table, ["ຂ້າວຫ", "ຂ້າວຫນົມ"])
    for suffix in [" \uff9e", " \u0301", ".\u0301 ", "\u200b\u0301"]:
        assert list_keys(table.search().phrase(f"ຂ້າວຫ{suffix}")) == [0, 1]
    assert list_keys(table.search().phrase("ຂ້າວຫ\u0301")) == []


@pytest.mark.parametrize(
    ("tokenizer", "suffix", "limit_mib", "may_fail"),
    [("ngram3", " footnote¹", 700, False), ("ngram5", "", 600, True)],
)
def test_long_ngram_row_stays_within_the_limit(testbed, tokenizer, suffix, limit_mib, may_fail):
    testbed.start_coordinator()
    worker = testbed.start_worker(memory_limit_mib=limit_mib)
    alphabet = np.frombuffer(b"abcdefghijklmnopqrstuvwxyz0123456789", np.uint8)
    letters = np.random.default_rng(0).choice(alphabet, 26 << 20)
    letters[::40] = ord(" ")
    table = testbed.coordinator.create_table(
        [{"id": 1, "body": letters.tobytes().decode() + suffix}]
    )
    job = table.create_index(TextIndex("body", tokenizer=tokenizer))
    assert_job_ends_within_memory_limit(job, worker, may_fail=may_fail)
