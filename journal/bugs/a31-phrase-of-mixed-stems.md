# A31: a folded phrase missed a row with mixed stems

Found by an independent test by a model. Partly fixed.

**Symptom.** With `french+ascii_folding`, the phrase `première détaillée` missed `premiere détaillé`, although each word matched.

**Cause.** An accented word can have two stems. A query had one phrase of all first stems and one of all second stems, and that row needs one of each.

**Fix.** A query has a phrase for each combination. Indexes are unchanged.

**What remains.** Combinations double with each such word, so there are at most 64, with at most 2,048 tokens in all. From the sixth such word on, or earlier in a phrase of over 32 tokens, the words share one choice. A complete fix needs a union of two lists at one position, whereas the search's bounds and its position matcher take a phrase as an intersection. That was not attempted.

**Test.** `test_folded_phrase_matches_a_row_that_mixes_both_kinds_of_stem`, whose case of eight words is expected to fail.

**Cost.** A phrase with k words of two stems has up to 2^k clauses instead of 2, and reads the same lists; not measured. Clauses add up, so a row with the phrase's own accents gains more over an unaccented one than before.
