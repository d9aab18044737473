# Tokenizer version 4: product text

## The problem

Version 3 split `5.5` into `5` twice, so `drill bit 5.5 mm` was the query `drill bit 5 mm`, and the shorter
title won. `16GB` did not find `16 GB`. An n-gram phrase such as `K-44` had two words too short for an
n-gram. Emoji were no tokens, and `カメラ` matched every row with one of its three characters.

## Decisions

The alternatives were rejected by counterexample, and not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Decimals | A point or a comma between digits joins them, as in UAX #29 | Also indexing the parts: `5 mm` then scores `5.5 mm` highest, for its two occurrences. Only the point: `5,5 mm` is the same fault. The price is that `38,39` is one word. |
| Units | A row has `16` and `16gb` at one position and `gb` at the next, in either spelling. The query `16GB` is one term that takes two positions. | Splitting rows and queries at digits: `16GB` finds `8 GB, 16 inch`, `w12` matches every `w`, the phrase `27in` loses its stop word, and `16GB` cannot have a synonym. One position for both: the phrase `16 ram` matches `16 GB ram`. |
| What a unit is | A fixed list | Any short word: `2020 the` and pieces of hexadecimal ids would add terms to ordinary text. |
| Part numbers in n-grams | The joined spelling follows the text's last token, and a phrase also tries its own | Removing hyphens in place: `XK 4471` and `t shirt` stop matching. Skip terms at each hyphen: short parts need positions of their own, and highlights do not follow skips. The price is that the joined spelling is not adjacent to its neighbors. |
| Emoji | One token for each grapheme cluster, without skin tone or variation selector | One for each code point: the flag of Spain matches that of Sweden. `®` as an emoji would break the phrase `acme tools` in `Acme® tools`. |
| Katakana | The query is the word; a row has each substring of up to 8 characters | Whole words, as in UAX #29: `カメラ` misses `デジタルカメラ`. Bigrams: it finds `カメ`. A word of 7 characters now has 28 tokens instead of 7. |

A test compares the words of 256 pairs of emoji, numbers and words with ICU4X's word segmenter.

## Throughput

The fast path splits 64 bytes at a time, and had one mask. It now also masks digits, and only if there are any,
points and commas. It takes the words before the first one that starts with a digit or ends at such a mark, parses that
one alone, and starts the next chunk after it. So a word without digits pays nothing. The highlighter splits
whole texts without it, and a seeded test compares the terms and positions of both.

These are microseconds of one thread's CPU time for the whole build of a row, from
`cargo bench -p stagedex-text`, old and new alternately, three runs each, on a heavily loaded machine.

| Rows | Tokenizer | Version 3 | Version 4 | Stored bytes |
| --- | --- | --- | --- | --- |
| The main job's: 68 generated words | `default` | 2.71 to 3.23 | 2.56 to 3.04 | 151, 151 |
| Debian's package summaries | `default` | 0.50 to 0.56 | 0.51 to 0.55 | 15, 15 |
| Generated product titles, most with a size | `default` | 0.47 to 0.50 | 0.64 to 0.70 | 17, 19 |
| The same | `english` | 4.0 to 4.4 | 4.9 to 5.1 | 17, 18 |
| The same | `ngram3` | 2.1 to 2.3 | 2.9 to 3.4 | 51, 57 |

On the product titles, parsing numbers and adding their terms take 16% of the time, and the further tokens the rest of the
difference.

## What the tests found

Two oracles failed because their alphabets had the unit `a`, as in `3.14 a`: the rule also applies to prose. It
then adds one term, and changes no match of a word that was found before.
