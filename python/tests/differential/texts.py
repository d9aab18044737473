"""Text columns, and their BM25 scores by NumPy."""

import itertools
import re
import unicodedata
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.random import Generator

from .sampling import choose_count, choose_indices, choose_item, choose_null_mask

TOKENIZERS = ["default", "default", "default", "whitespace", "ngram3"]
SPECIAL_WORDS = [
    *["Red", "RED", "red,", "it's", "a-b", "x_y", "3.14", "...", "😀", "caf\u00e9", "cafe\u0301"],
    *["Straße", "Привет", "हिन्दी", "한국어", "日本語", "abc日かなdef", "a\u00a0b", "w1\tw0\n"],
    *["STRASSE", "\uff35\uff33\uff22", "usb", "⚠\ufe0fWarning", "warning", "warn\u00ading", "red™"],
    *[
        "red\u200bw1",
        "o\ufb03ce",
        "office",
        "İstanbul",
        "istanbul",
        "ΟΔΟΣ",
        "οδοσ",
        "ｶﾞｲﾄﾞ",
        "ガイド",
    ],
    *["한국", "한국어를", "국", "usb를", "كَتَبَ", "كتب", "x" * 300 + "red", "\u0301red"],
    *["seven77", "eight888", "fifteen_letters", "sixteen0letters0", "sixteen0letters01"],
    *["y" * 255, "y" * 256, "é" * 128],
]
WORDS = ["w0", "w1", "w2", *SPECIAL_WORDS, *(f"w{index}" for index in range(3, 50_000))]
WORD_ARRAY = pa.array(WORDS)
MAX_TOKEN_BYTES = 255
# The characters of SPECIAL_WORDS that are default-ignorable, or optional Arabic vowels.
REMOVED_CHARACTERS = re.compile("[\u00ad\ufe0f\u064b-\u0652]")
K1, B = 1.2, 0.75
# The lengths that tantivy's one-byte encoding represents.
ENCODED_LENGTHS = np.array(
    [*range(32), *(24 + (mantissa << shift) for shift in range(28) for mantissa in range(8, 16))]
)


def generate_text_column(random: Generator, row_count: int) -> pa.Array:
    max_length = choose_item(random, [1, 3, 10, 10, 60, 300])
    lengths = random.integers(min(max_length, 1 + 400_000 // row_count) + 1, size=row_count)
    if random.random() < 0.2:
        lengths[random.integers(row_count)] = choose_count(random, 70_000)
    mask = choose_null_mask(random, row_count)
    offsets = np.concatenate([[0], np.cumsum(lengths * ~mask)])
    word_count = choose_item(random, [2, 3, 100, 1000, len(WORDS)])
    words = WORD_ARRAY.take(choose_indices(random, word_count, offsets[-1]))
    return pc.binary_join(pa.ListArray.from_arrays(offsets, words, mask=pa.array(mask)), " ")


def generate_query_text(random: Generator, column: pa.Array) -> str:
    """Return consecutive words of a row of `column`, or random words."""
    word_count = choose_item(random, [1, 1, 2, 2, 3, 5, 12])
    words = (column[random.integers(len(column))].as_py() or "").split(" ")
    if random.random() < 0.4:
        words = [WORDS[choose_count(random, 200) - 1] for _ in range(word_count)]
    start = random.integers(len(words))
    return " ".join(words[start : start + word_count])[:900]


def normalize_text(text: str) -> str:
    text = REMOVED_CHARACTERS.sub("", text).replace("\u200b", " ").replace("™", " ™ ")
    folded = unicodedata.normalize("NFKC", text).casefold()
    return unicodedata.normalize("NFKC", folded).replace("i\u0307", "i")


def is_hangul(text: str) -> bool:
    return unicodedata.name(text[0], "").startswith("HANGUL")


def classify_characters(text: str) -> Iterator[tuple[int | None, str]]:
    """Pair each character with a value that is equal within a token, or None for a separator."""
    group_id = None
    for index, character in enumerate(text):
        category = unicodedata.category(character)[0]
        if unicodedata.name(character, "").startswith(("CJK", "HIRAGANA", "KATAKANA", "HANGUL")):
            group_id = index
        elif category != "M":
            group_id = -1 if category in "LN" else None
        yield group_id, character


def tokenize_text(text: str, tokenizer: str) -> list[str | None]:
    """Return the shortest token at each position of a document. A removed token is None."""
    if tokenizer == "whitespace":
        tokens = unicodedata.normalize("NFC", text).split()
    else:
        characters = classify_characters(normalize_text(text))
        tokens = [
            "".join(character for _, character in group)
            for group_id, group in itertools.groupby(characters, lambda pair: pair[0])
            if group_id is not None
        ]
    if tokenizer == "ngram3":
        return [ngram for token in tokens for ngram in list_ngrams(token)]
    return [token if len(token.encode()) <= MAX_TOKEN_BYTES else None for token in tokens]


def list_ngrams(token: str) -> list[str | None]:
    """Return the trigrams of `token`, with the gaps of a word of a script with spaces."""
    ngrams = [token[start : start + 3] for start in range(max(1, len(token) - 2))]
    if next(classify_characters(token))[0] != -1:
        return [*ngrams]
    return [*(item for ngram in ngrams for item in (ngram, None)), None]


def tokenize_query(text: str, tokenizer: str) -> list[str | None]:
    """Like `tokenize_text`, but a Korean word of several syllables gives their bigrams."""
    if tokenizer == "whitespace":
        return tokenize_text(text, tokenizer)
    tokens: list[str | None] = []
    for index, piece in enumerate(re.split("([가-힣]{2,})", text)):
        bigrams = [left + right for left, right in itertools.pairwise(piece)]
        tokens += [*bigrams, None] if index % 2 else tokenize_text(piece, tokenizer)
    return tokens


class TokenizedColumn:
    """All tokens of a column in order, with the row of each."""

    def __init__(self, column: pa.Array, tokenizer: str) -> None:
        word_lists = pc.ascii_split_whitespace(column.fill_null(""))
        words = word_lists.flatten().dictionary_encode()
        self.token_ids: dict[str | None, int] = {None: 0}
        token_lists, query_token_lists = (
            self.encode_tokens(
                [tokenize(word, tokenizer) for word in words.dictionary.to_pylist()]
            ).take(words.indices)
            for tokenize in (tokenize_text, tokenize_query)
        )
        word_rows = pc.list_parent_indices(word_lists).to_numpy()
        self.tokens = token_lists.flatten().to_numpy()
        # A position has a second token where a Korean bigram starts.
        query_tokens = query_token_lists.flatten().to_numpy()
        self.bigrams = np.where(query_tokens == self.tokens, 0, query_tokens)
        self.rows = word_rows[pc.list_parent_indices(token_lists).to_numpy()]
        token_rows = np.concatenate([self.rows[self.tokens != 0], self.rows[self.bigrams != 0]])
        self.lengths = np.bincount(token_rows, minlength=len(column))

    def encode_tokens(self, token_lists: list[list[str | None]]) -> pa.Array:
        id_lists = [
            [self.token_ids.setdefault(token, len(self.token_ids)) for token in tokens]
            for tokens in token_lists
        ]
        return pa.array(id_lists, pa.list_(pa.int32()))

    def count_occurrences(self, phrase: list[str | None]) -> np.ndarray:
        """Return the frequency of `phrase` in each row. None matches any token."""
        (first_offset, first_id), *other_tokens = [
            (offset, self.token_ids.get(token, -1)) for offset, token in enumerate(phrase) if token
        ]
        starts = np.flatnonzero((self.tokens == first_id) | (self.bigrams == first_id))
        for offset, token_id in other_tokens:
            starts = starts[starts + offset - first_offset < len(self.tokens)]
            ends = starts + offset - first_offset
            has_token = (self.tokens[ends] == token_id) | (self.bigrams[ends] == token_id)
            starts = starts[has_token & (self.rows[ends] == self.rows[starts])]
        return np.bincount(self.rows[starts], minlength=len(self.lengths))

    def compute_scores(self, phrase: list[str | None], is_live: np.ndarray) -> np.ndarray:
        """Return each row's score for `phrase`, by the statistics of the live rows with tokens."""
        if not any(phrase) or not self.lengths[is_live].any():
            return np.zeros(len(is_live))
        row_counts = {
            token: np.count_nonzero(self.count_occurrences([token])[is_live])
            for token in set(phrase) - {None}
        }
        counts = np.array([row_counts[token] for token in phrase if token])
        is_counted = is_live & (self.lengths > 0)
        weight = np.log1p((is_counted.sum() - counts + 0.5) / (counts + 0.5)).sum()
        lengths = ENCODED_LENGTHS[np.searchsorted(ENCODED_LENGTHS, self.lengths, "right") - 1]
        norms = K1 * (1 - B + B * lengths / self.lengths[is_counted].mean())
        frequencies = self.count_occurrences(phrase)
        return weight * (K1 + 1) * frequencies / (frequencies + norms)
