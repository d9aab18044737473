# A34: A Lao phrase lost a symbol at its start or end

Found by an independent test by a model, as a regression of [the fix for Lao digraphs](a13-text-matches.md). No release has it.

**Symptom.** The phrase `ນົມ™` also matched `ຂ້າວຫນົມ`, which has no `™`.

**Cause.** The completions of a digraph were made from the phrase without its outer punctuation and symbols. But normalization turns `™`, `№` or `㎏` into a word.

**Fix.** A character is trimmed only if its normalized form yields no token.

**Test.** `test_lao_phrase_keeps_a_symbol_at_its_start_or_end`.

**Cost.** One normalization for each outer character of a phrase. Not measured.

**Ignored letters.** A further independent test by a model tried 1,179 characters before a phrase. After three of them (U+1F173, U+1F15A, U+FF9E), `ມໍ້` missed `ໝໍ້`, because the first fix kept every letter, but the tokenizer drops these. The tokenizer now decides. Test: `test_lao_phrase_after_an_ignored_letter_matches_both_spellings`.

**Detached marks.** Another such test found that `ຂ້າວຫ`, a space and U+FF9E missed `ຂ້າວຫນົມ`, because a trailing mark was kept even after a separator. Now only the marks that directly follow the last run are kept. Test: `test_lao_phrase_before_a_detached_mark_matches_both_spellings`.
