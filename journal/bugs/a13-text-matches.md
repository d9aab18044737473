# A13: text search matched or missed wrongly

Found by an independent test by a model. The fixes are tokenizer version 3, with [A18](a18-chinese-word-in-sentence.md) and [A19](a19-korean-letters.md). As with [version 2](../tokenizer-version-2.md), an index keeps its version until it is rebuilt.

| Symptom | Cause | Fix | Rejected |
| --- | --- | --- | --- |
| With `ngram3`, the phrase `the end` matched `Southend`. | The distance between words, 2, was also that of every second n-gram of one word. | The distance is 2 inside a word and 3 between words. | A boundary token changes lengths and scores. Distances 2 and 1 let `pro x roo` match `proo`. |
| With `spanish+ascii_folding`, `té verde` missed `te verde`. | The row dropped the stop word that the query looked up. | Under folding, a row keeps each stop word as a term that equals no stem. | Dropping `té` from the query matches `limón verde`. Keeping stems lets `comer` match the stop word `como`. |
| `whitespace` did not split at U+000B. | `is_ascii_whitespace` excludes it. | `is_whitespace` | |
| `footnote` missed `footnote¹`, and likewise with `①` and `₨`. | NFKC joined the symbol to the word, and only a few symbols were listed as separate. | Symbols are recognized by category. A row has the joined word, and at the same position the word without the symbols at its ends. | Always separating them: `h2o` would miss `H₂O`. |
| The phrase `กินข` missed `กินข้าว`. | Tokens were whole clusters. | Positions count characters, a row also has every character, and a phrase uses characters for the clusters at its ends. | Characters alone make every term of a phrase a frequent one. |

**Tests.** In `tokenizers.rs`: `ngram_phrase_matches_word_boundaries_exactly`, `accented_query_finds_the_unaccented_stop_word`, `whitespace_tokenizer_splits_at_a_vertical_tab`, `word_is_found_with_and_without_its_attached_symbol`, `phrase_matches_exactly_the_rows_with_its_characters`, and `index_of_version_2_keeps_its_tokens`, which shows each bug in version 2. The same cases run against processes in `test_text_search.py`.

**Cost.** Not measured. An n-gram build holds up to twice the token slots. A folded language index has its stop words, which also count in row lengths. Thai, Lao, Khmer and Myanmar rows have a further token for each character of a cluster with marks. Release 0.3.0 refuses to search an index of version 3.

## A regression of the first fix

A further independent test by a model found that the phrase `table 2` matched `table CO₂ emissions`. The first fix gave every part of the word its position, so each part was adjacent to both neighbors. Now only the word without its outer symbols is added, so `2` does not find `CO₂`, as in version 2. Consecutive positions for the parts were rejected: `table co2 emissions` would then miss that row, which version 2 finds.

Tests: `phrase_does_not_match_a_symbol_or_an_inner_part_as_a_word`, `test_phrase_does_not_match_the_symbol_of_another_word`.

## Lao digraphs

That test also found that `ນົມ` missed `ຂ້າວຫນົມ`, because normalization joins `ຫນ` to `ໜ`, the spelling of the Lao dictionary. A phrase that may start or end inside a digraph now also searches for its completions, so no index changes. That costs up to six phrases instead of one. Indexing both letters at the digraph's position was rejected: `ວນ` would match `ວຫນ`.

Tests: `phrase_matches_exactly_the_rows_with_its_characters`, `test_lao_phrase_that_starts_inside_a_digraph_is_found`.

## N-grams across a symbol

That test also found that with n-grams, `footnote here` missed `footnote¹ here`, because the symbol adds an n-gram. A word cannot have two lengths in one sequence of positions.

**Tried and failed.** Such a value was indexed a second time without its symbols, like another element of a list. That [changed rankings](a44-symbol-changes-ngram-ranking.md), [exceeded a worker's memory limit](m19-memory-of-ngram-rows.md), and still missed a phrase with the symbols of only some words. It was undone before any release.

Rejected: a second copy of the word's n-grams, aligned with its end, still misses `see footnote here`. Giving the symbol no position makes `footnote1 here` miss instead. An optional gap in the phrase matches `footnotes here`.

Also rejected: a copy for each combination of symbols doubles with each such word. Also searching for the phrase without its symbols matches `alpha² beta gamma`. Letting a symbol's n-grams share their neighbor's position, in rows and in phrases, makes `footnote1 here` miss, because a phrase does not show which digit stands for a symbol.

**Fix.** The n-grams keep their positions, and two [skip terms](../../docs/format/text.md#positions) record those that a word's outer symbols add. If a batch of rows has either, the matcher follows the phrase term by term, and may skip those n-grams between two words. A word that is too short for an n-gram without its symbols moves from offset 0 to 1; otherwise `a12 b` would take its skip and match `a¹²³ b`. A longer word also matches with the symbols of only one end.

**Tests.** `phrase_matches_and_scores_equal_those_of_a_string_search` compares the rows, frequencies and lengths of 1,500 seeded phrases with a search of strings, for five tokenizers, loaded and not. Also `ngram_phrase_matches_across_attached_symbols`, `test_ngram_phrase_matches_across_an_attached_symbol` and `test_phrase_matches_with_the_symbols_of_only_some_words`.

**Cost.** Up to four positions for each such word, which no score counts. An n-gram phrase looks up two more terms in each part. In a batch with a skip, it reads positions in the phrase's order instead of the rarest first, and a partial match takes 8 bytes instead of 4. Not measured.

## Intended

`5 kg` misses `5㎏`: NFKC makes it equal to `5kg`, which `5 kg` misses too.
