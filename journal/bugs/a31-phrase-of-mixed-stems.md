# A31: a folded phrase missed a row with mixed stems

Found by an independent test by a model.

**Symptom.** With `french+ascii_folding`, the phrase `première détaillée` missed `premiere détaillé`, although each word matched.

**Cause.** An accented word can have two stems. A query had one phrase of all first stems and one of all second stems, and that row needs one of each.

**Fix.** A query has a phrase for each combination. Indexes are unchanged.

Combinations double with each such word, so there are at most 64, with at most 2,048 tokens in all. The first fix let all further words share one choice, and still missed rows. Now each further word accepts either stem: it is left out of the intersection and the bounds, and is checked in the positions of each candidate.

**Test.** `test_folded_phrase_matches_a_row_that_mixes_both_kinds_of_stem`, with up to 800 words, and `long_folded_phrase_needs_one_stem_of_each_word`.

**Cost.** A phrase with k words of two stems has up to 2^k clauses instead of 2, and reads the same lists; not measured. Clauses add up, so a row with the phrase's own accents gains more over an unaccented one than before. Positions of the further words that are not in memory are read for one candidate at a time.
