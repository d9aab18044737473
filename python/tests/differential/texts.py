"""Text columns, and their BM25 scores by NumPy."""

import re
import unicodedata
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.random import Generator

from .sampling import choose_count, choose_indices, choose_item, choose_null_mask

TOKENIZERS = ["default", "default", "default", "whitespace", "ngram3"]
# None starts with a unit, which would form a quantity with the preceding word.
SPECIAL_WORDS = [
    *[
        "Red",
        "RED",
        "red,",
        "it's",
        "xk-4471",
        "x_y",
        "3.14",
        "...",
        "😀",
        "caf\u00e9",
        "cafe\u0301",
    ],
    *["Straße", "Привет", "हिन्दी", "한국어", "日本語", "abc日かなdef", "c\u00a0b", "w1\tw0\n"],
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
    *["xk4471", "j-44", "14", "😀😀red", "ガイ", "ツアーガイドブック"],
    *["y" * 255, "y" * 256, "é" * 128],
]
WORDS = ["w0", "w1", "w2", *SPECIAL_WORDS, *(f"w{index}" for index in range(3, 50_000))]
WORD_ARRAY = pa.array(WORDS)
MAX_TOKEN_BYTES = 255
MAX_KATAKANA_LENGTH = 8
# The characters of SPECIAL_WORDS that are default-ignorable, or optional Arabic vowels.
REMOVED_CHARACTERS = re.compile("[\u00ad\ufe0f\u064b-\u0652]")
HYPHEN = re.compile(r"(?<=\w)-(?=\w)")
K1, B = 1.2, 0.75
# The lengths that tantivy's one-byte encoding represents.
ENCODED_LENGTHS = np.array(
    [*range(32), *(24 + (mantissa << shift) for shift in range(28) for mantissa in range(8, 16))]
)

Role = Literal["document", "text", "phrase"]
# The tokens at each position.
Positions = list[list[str]]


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


def classify_character(text: str, index: int) -> str:
    """Return a letter for the kind of token that the character belongs to, or a space."""
    name, category = unicodedata.name(text[index], ""), unicodedata.category(text[index])[0]
    kinds = {"CJK": "s", "HIRAGANA": "s", "KATAKANA": "k", "HANGUL": "h"}
    if kind := kinds.get(re.split("[ -]", name)[0]):
        return kind
    if text[index] in "😀⚠":
        return "s"
    if category in "LN" or re.fullmatch(r"\d\.\d", text[max(index - 1, 0) : index + 2]):
        return "w"
    return "m" if category == "M" else " "


def list_substrings(word: str, lengths: range) -> Positions:
    return [
        [word[start : start + length] for length in lengths if start + length <= len(word)]
        for start in range(len(word))
    ]


def tokenize_word(word: str, kind: str, tokenizer: str, role: Role) -> Positions:
    if kind == "w" and tokenizer == "ngram3":
        ngrams = [word[start : start + 3] for start in range(max(1, len(word) - 2))]
        return [*(tokens for ngram in ngrams for tokens in ([ngram], [])), []]
    if kind == "w":
        return [[word] if len(word.encode()) <= MAX_TOKEN_BYTES else []]
    katakana_length = 1 if role == "phrase" else MAX_KATAKANA_LENGTH
    length = min(len(word), {"s": 1, "h": 2, "k": katakana_length}[kind])
    return list_substrings(word, range(1 if role == "document" else length, length + 1))


def tokenize_text(text: str, tokenizer: str, role: Role) -> Positions:
    if tokenizer == "whitespace":
        words = [(word, "w") for word in unicodedata.normalize("NFC", text).split()]
    else:
        text = normalize_text(text)
        kinds = "".join(classify_character(text, index) for index in range(len(text)))
        runs = re.finditer("w[wm]*|k+|h+|s", kinds)
        words = [(text[run.start() : run.end()], run[0][0]) for run in runs]
    return [tokens for word, kind in words for tokens in tokenize_word(word, kind, tokenizer, role)]


def list_joined_spellings(text: str, tokenizer: str) -> list[str]:
    """Return `text` without its hyphens, if it has any and `tokenizer` also uses that spelling."""
    return [HYPHEN.sub("", text)] if tokenizer == "ngram3" and HYPHEN.search(text) else []


def list_query_phrases(text: str, tokenizer: str, role: Role) -> list[list[str | None]]:
    """Return the phrases whose scores a query sums. None is a position without a token."""
    spellings = [text, *(list_joined_spellings(text, tokenizer) if role == "phrase" else [])]
    phrases = [
        [tokens[0] if tokens else None for tokens in tokenize_text(spelling, tokenizer, role)]
        for spelling in spellings
    ]
    return phrases if role == "phrase" else [[token] for token in dict.fromkeys(phrases[0])]


class TokenizedColumn:
    """All tokens of a column in order, with the row and the position of each."""

    def __init__(self, column: pa.Array, tokenizer: str) -> None:
        word_lists = pc.ascii_split_whitespace(column.fill_null(""))
        words = word_lists.flatten().dictionary_encode()
        word_rows = pc.list_parent_indices(word_lists).to_numpy()
        self.token_ids: dict[str, int] = {}
        dictionary = words.dictionary.to_pylist()
        # The joined spellings follow all other tokens, each after an unused position.
        word_positions = [tokenize_text(word, tokenizer, "document") for word in dictionary] + [
            [
                tokens
                for spelling in list_joined_spellings(word, tokenizer)
                for tokens in ([], *tokenize_text(spelling, tokenizer, "document"))
            ]
            for word in dictionary
        ]
        indices = words.indices.to_numpy()
        position_lists = self.encode_tokens(word_positions).take(
            np.concatenate([indices, indices + len(dictionary)])
        )
        token_lists = position_lists.flatten()
        self.tokens = token_lists.flatten().to_numpy()
        self.positions = pc.list_parent_indices(token_lists).to_numpy()
        position_rows = np.tile(word_rows, 2)[pc.list_parent_indices(position_lists).to_numpy()]
        self.rows = position_rows[self.positions]
        self.lengths = np.bincount(self.rows, minlength=len(column))

    def encode_tokens(self, words: list[Positions]) -> pa.Array:
        ids = self.token_ids
        id_lists = [
            [[ids.setdefault(token, len(ids)) for token in tokens] for tokens in positions]
            for positions in words
        ]
        return pa.array(id_lists, pa.list_(pa.list_(pa.int32())))

    def count_occurrences(self, phrase: list[str | None]) -> np.ndarray:
        """Return the frequency of `phrase` in each row. None matches any token."""
        starts = None
        for offset, token in enumerate(phrase):
            if token:
                is_token = self.tokens == self.token_ids.get(token, -1)
                # The row and the position at which the phrase would start.
                keys = (self.rows[is_token] << 32) + self.positions[is_token] + len(phrase) - offset
                starts = keys if starts is None else np.intersect1d(starts, keys, True)
        assert starts is not None
        return np.bincount(starts >> 32, minlength=len(self.lengths))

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
